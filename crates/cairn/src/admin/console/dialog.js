// Questions and small forms.

import { element } from "/common.js";

/**
 * Shows `contents` above a button for each of `choices`. Gives the choice, or "" if it is dismissed.
 * If there is an `act`, it runs first, and an error from it keeps the dialog open.
 */
export function ask(contents, choices, act = () => {}) {
  const complaint = element("p", { className: "bad", role: "alert" });
  const buttons = choices.map((value) => element("button", { value }, value));
  const close = element("button", { type: "button", onclick: () => dialog.close("") }, choices.length ? "Cancel" : "Close");
  const form = element("form", {}, ...contents, complaint, element("p", { className: "actions" }, ...buttons, close));
  const dialog = element("dialog", { className: "card" }, form);
  // Enter must not destroy anything.
  close.autofocus = !form.querySelector("input");
  form.onsubmit = async (event) => {
    event.preventDefault();
    const choice = event.submitter.value;
    form.inert = true;
    try {
      await act(choice);
      dialog.close(choice);
    } catch (error) {
      complaint.textContent = error.message;
    }
    form.inert = false;
  };
  document.body.append(dialog);
  dialog.showModal();
  return new Promise((resolve) => (dialog.onclose = () => (dialog.remove(), resolve(dialog.returnValue))));
}

export const paragraph = (...children) => element("p", {}, ...children);

export const field = (label, input) => paragraph(element("label", {}, label, " ", input));

export const action = (label, onclick) => element("button", { type: "button", className: "small", onclick }, label);

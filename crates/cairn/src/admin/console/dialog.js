// Questions and small forms.

import { element } from "/common.js";

/** A question may open under the pointer. A click that comes sooner was meant for something else. */
const READING_MS = 500;

/**
 * Shows `contents` above a button for each of `choices`. Gives the choice, or "" if it is dismissed.
 * If there is an `act`, it runs first, and an error from it keeps the dialog open. Closing the dialog
 * does not stop an act that has begun, so its outcome is still waited for, and given or shown.
 */
export async function ask(contents, choices, act = () => {}) {
  const complaint = element("p", { className: "bad", role: "alert" });
  const buttons = choices.map((value) => element("button", { value }, value));
  const close = element("button", { type: "button", onclick: () => dialog.close() }, choices.length ? "Cancel" : "Close");
  const actions = element("p", { className: "actions" }, ...buttons, close);
  const form = element("form", {}, ...contents, complaint, actions);
  const dialog = element("dialog", { className: "card" }, form);
  // Enter must not destroy anything.
  const isQuestion = !form.querySelector("input");
  close.autofocus = isQuestion;
  const disable = (disabled) => buttons.forEach((button) => (button.disabled = disabled));
  disable(isQuestion);
  setTimeout(disable, READING_MS, false);
  let [answer, acting] = ["", null];
  const carryOut = async (choice) => {
    form.inert = true;
    try {
      await act(choice);
      answer = choice;
      dialog.close();
    } catch (error) {
      complaint.textContent = error.message;
      if (!dialog.open) await ask([paragraph(`${choice} failed: ${error.message}`)], []);
    }
    form.inert = false;
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    acting = carryOut(event.submitter.value);
  };
  document.body.append(dialog);
  dialog.showModal();
  await new Promise((resolve) => (dialog.onclose = resolve));
  dialog.remove();
  await acting;
  return answer;
}

// The second half of a double click does nothing, however slow it is. The first may have put
// something else under the pointer.
addEventListener(
  "click",
  (event) => {
    if (event.detail < 2 || !event.target.closest("button, a")) return;
    event.preventDefault();
    event.stopPropagation();
  },
  { capture: true },
);

export const paragraph = (...children) => element("p", {}, ...children);

export const field = (label, input) => paragraph(element("label", {}, label, " ", input));

export const action = (label, onclick) => element("button", { type: "button", className: "small", onclick }, label);

/** An action that changes something, which a read-only token is not offered. */
export const change = (label, onclick) => Object.assign(action(label, onclick), { className: "small changes" });

export const select = (options) => element("select", {}, ...options.map(([value, text]) => element("option", { value }, text ?? value)));

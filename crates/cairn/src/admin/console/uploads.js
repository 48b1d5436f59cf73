// Uploading files, without replacing any unasked.

import { authorization, call, find, visible } from "/common.js";
import { ask, paragraph } from "/dialog.js";

/** `fetch` cannot tell how much it has sent. */
function put(name, file, mayReplace, onprogress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("PUT", `/v1/object?${new URLSearchParams(name)}`);
    request.setRequestHeader("authorization", authorization());
    if (!mayReplace) request.setRequestHeader("if-none-match", "*");
    request.upload.onprogress = onprogress;
    request.onloadend = () =>
      request.status === 200 ? resolve() : reject(new Error(request.responseText.trim() || "the connection was lost"));
    request.send(file);
  });
}

const exists = (name) =>
  call("/v1/link", name).then(
    () => true,
    (error) => (error.status === 404 ? false : Promise.reject(error)),
  );

/** Gives a sentence on how it went, which names each file that failed. */
export async function upload(files, { bucket, prefix }, tell) {
  const bar = find("#upload-bar");
  const failures = [];
  let [done, choice] = [0, ""];
  for (const [nth, file] of files.entries()) {
    const name = { bucket, key: prefix + file.name };
    tell(`Uploading ${file.name}, ${nth + 1} of ${files.length}…`);
    try {
      const isTaken = await exists(name);
      if (isTaken && choice !== "Replace all") {
        const choices = files.length > 1 ? ["Replace", "Replace all", "Skip"] : ["Replace"];
        choice = await ask([paragraph(`${visible(name.key)} exists. Replace it?`)], choices);
        if (choice === "") break;
        if (choice === "Skip") continue;
      }
      Object.assign(bar, { hidden: false, value: 0 });
      await put(name, file, isTaken, ({ loaded }) => (bar.value = loaded / (file.size || 1)));
      done += 1;
    } catch (error) {
      failures.push(`${visible(file.name)} failed: ${error.message}.`);
    }
    bar.hidden = true;
  }
  return [`Uploaded ${done} of ${files.length}.`, ...failures].join("\n");
}

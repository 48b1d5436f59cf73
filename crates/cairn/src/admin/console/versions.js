// The versions of one object, and making an old one current again.

import { bytes, call, element, visible } from "/common.js";
import { action, ask, change, paragraph } from "/dialog.js";
import { download } from "/downloads.js";

/** It adds a copy above `current`, so it destroys nothing and needs no question. */
const restore = (name, version, current) => call("/v1/restore", { ...name, version, over: current.order }, { method: "POST" });

/** Brings a deleted object back as it last was. */
export async function undelete(name) {
  let page = await call("/v1/versions", name);
  const [current] = page.versions;
  if (current && !current.is_marker) throw new Error("it is no longer deleted");
  for (;;) {
    const last = page.versions.find((it) => !it.is_marker);
    if (last) return restore(name, last.version, current);
    if (!page.next) throw new Error("no version of it is left");
    page = await call("/v1/versions", { ...name, version: page.next });
  }
}

/** `onchange` is called once the dialog has closed, if a restore was tried. */
export async function showVersions(name, onchange) {
  const [rows, notice, more] = [element("table", {}), element("p", { role: "status" }), action("Older")];
  const say = (text) => (notice.textContent = text);
  let [current, restoring] = [null, null];
  const bringBack = async (version, when) => {
    rows.inert = true;
    say("Restoring…");
    const outcome = await restore(name, version, current).then(() => `Restored the version of ${when}.`, (error) => error.message);
    if (!rows.isConnected) return ask([paragraph(`${visible(name.key)}: ${outcome}`)], []);
    await load();
    say(outcome);
    rows.inert = false;
  };
  const row = ({ version, size_bytes, modified_ms, is_marker, is_latest }) => {
    const when = new Date(modified_ms).toLocaleString();
    const contents = is_marker ? "deleted" : action(`Download ${bytes(size_bytes)}`, download({ ...name, version }, say));
    const offer = is_marker ? "" : change("Restore", () => (restoring = bringBack(version, when)));
    return element("tr", { title: version }, ...[when, contents, is_latest ? "current" : offer].map((cell) => element("td", {}, cell)));
  };
  const load = async (after) => {
    more.hidden = true;
    const page = await call("/v1/versions", { ...name, ...(after && { version: after }) }).catch((error) => void say(error.message));
    if (!page) return Object.assign(more, { hidden: !after });
    if (!after) {
      [current] = page.versions;
      rows.replaceChildren();
    }
    rows.append(...page.versions.map(row));
    Object.assign(more, { hidden: !page.next, onclick: () => load(page.next) });
  };
  load();
  const heading = `Versions of ${visible(name.key)}`;
  await ask([element("h2", { className: "name", title: heading }, heading), notice, element("div", { className: "scrolls" }, rows, more)], []);
  await restoring?.then(onchange);
}

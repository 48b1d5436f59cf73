// One folder of a bucket: a card for each object, deleted or not, and for each folder in it.

import { bytes, call, counted, element, find, visible } from "/common.js";
import { action, ask, change, paragraph } from "/dialog.js";
import { download, freshLink } from "/downloads.js";
import { face, here, label, link, tell } from "/place.js";
import { showVersions, undelete } from "/versions.js";

/** Not SVG, which can hold script. The server never calls anything by its claimed type either. */
const PICTURE = /\.(png|jpe?g|gif|webp|avif|bmp)$/i;
const PREVIEW_BYTES = 16 << 20;

export async function showFolder(folder, after) {
  const { bucket, prefix, search, deleted } = folder;
  find("#more").hidden = true;
  const query = { bucket, prefix: prefix + search, deleted, ...(after && { after }) };
  const page = await call("/v1/objects", query).catch((error) => ({ error }));
  if (folder !== here) return;
  if (page.error?.status === 404) {
    find("#upload").hidden = find("#search").hidden = true;
    return find("#entries").replaceChildren(paragraph("There is no such bucket."));
  }
  find("#unlisted").textContent = page.error ? `The folder cannot be listed: ${page.error.message}` : "";
  if (page.error) return Object.assign(find("#more"), { hidden: false, onclick: () => showFolder(folder, after) });
  const hasVersions = page.versioning !== "off";
  find("#show-deleted").hidden = !hasVersions;
  const folders = page.folders.map((inner) => {
    const isDeleted = page.deleted_folders.includes(inner);
    const shown = link({ bucket, prefix: inner, deleted }, face(isDeleted ? "deleted folder" : "folder"), shortName(folder, inner));
    return Object.assign(shown, { className: isDeleted ? "deleted" : "" });
  });
  find("#entries").append(...folders, ...page.objects.map((object) => card(folder, object, hasVersions)));
  Object.assign(find("#more"), { hidden: !page.next, onclick: () => showFolder(folder, page.next) });
  sayIfEmpty(hasVersions);
  if (hasVersions && !after) showCount(folder);
}

/** The figure in the list of buckets has old versions in it. */
async function showCount(folder) {
  const { bucket, prefix } = folder;
  const count = await call("/v1/count", { bucket, prefix }).catch(() => null);
  if (folder !== here) return;
  const where = prefix ? "this folder and those in it" : "this bucket";
  find("#count").textContent = count ? `${count.has_more ? "Over " : ""}${counted(count.objects, "current object")} in ${where}.` : "";
}

const shortName = ({ prefix }, key) => (key === prefix ? element("em", {}, "this folder's marker") : label(visible(key.slice(prefix.length))));

const toDeleted = (folder) => link({ ...folder, deleted: true }, "Show deleted objects");

function sayIfEmpty(hasVersions) {
  if (find("#entries").hasChildNodes() || !find("#more").hidden) return;
  const nothing = here.search ? "No name begins so. " : "There is nothing here. ";
  find("#entries").append(paragraph(nothing, hasVersions && !here.deleted ? toDeleted(here) : ""));
}

function preview(name, { size_bytes, link: href }) {
  if (!PICTURE.test(name.key) || size_bytes > PREVIEW_BYTES) return face("file");
  const picture = element("img", { className: "face", loading: "lazy", alt: "", src: href });
  const retry = () => freshLink(name).then((src) => (picture.src = src), () => picture.replaceWith(face("file")));
  picture.addEventListener("error", retry, { once: true });
  return picture;
}

function card(folder, object, hasVersions) {
  const name = { bucket: folder.bucket, key: object.key };
  const day = new Date(object.modified_ms).toLocaleDateString();
  const facts = element("p", { className: "quiet" }, object.link ? `${bytes(object.size_bytes)}, ${day}` : `deleted ${day}`);
  const shown = element("div", { className: object.link ? "" : "deleted" });
  const renew = () => renewCard(folder, name, shown);
  if (object.link) {
    const opener = { href: object.link, title: "Download", onclick: download(name, tell) };
    shown.append(element("a", opener, preview(name, object), shortName(folder, name.key), facts), change("Delete", () => remove(folder, name, shown)));
  } else {
    shown.append(face("deleted"), shortName(folder, name.key), facts, change("Restore", ({ target }) => restore(name, target, renew)));
  }
  if (hasVersions) shown.append(action("Versions", () => showVersions(name, renew)));
  return shown;
}

/** Shows one object as it is now. The rest of the folder stays, with the pages that were added to it. */
async function renewCard(folder, { bucket, key }, shown) {
  const page = await call("/v1/objects", { bucket, prefix: key, deleted: true }).catch(() => null);
  if (!page || !shown.isConnected) return;
  const object = page.objects.find((it) => it.key === key && (it.link || folder.deleted));
  if (!object) return dropCard(folder, shown, true);
  const fresh = card(folder, object, true);
  shown.replaceWith(fresh);
  if (document.activeElement === document.body) fresh.lastChild.focus({ preventScroll: true });
  showCount(folder);
}

function dropCard(folder, shown, hasVersions) {
  if (!shown.isConnected) return;
  (shown.nextSibling ?? shown.previousSibling)?.querySelector("a")?.focus({ preventScroll: true });
  shown.remove();
  sayIfEmpty(hasVersions);
  if (hasVersions) showCount(folder);
}

async function restore(name, button, renew) {
  button.disabled = true;
  tell(`Restoring ${visible(name.key)}…`);
  const outcome = await undelete(name).then(() => `Restored ${visible(name.key)}.`, (error) => `${visible(name.key)}: ${error.message}`);
  tell(here.bucket === name.bucket ? "" : `In ${name.bucket}: `, outcome);
  button.disabled = false;
  await renew();
}

/** Versioning may change while the question is open, so the node is told what was promised. */
async function remove(folder, name, shown) {
  const page = await call("/v1/objects", { bucket: name.bucket, prefix: name.key }).catch((error) => void tell(`${name.key}: ${error.message}`));
  if (!page || find("dialog")) return;
  const keep_versions = page.versioning === "enabled";
  const outcome = keep_versions ? "Its versions are kept." : "This cannot be undone.";
  const act = () => call("/v1/object", { ...name, keep_versions }, { method: "DELETE" });
  const what = name.key.endsWith("/") ? `the marker of ${visible(name.key)}, and nothing in that folder` : visible(name.key);
  if (!(await ask([paragraph(`Delete ${what}? ${outcome}`)], ["Delete"], act))) return;
  tell(`Deleted ${what}. `, keep_versions && !folder.deleted ? toDeleted(folder) : "");
  if (folder.deleted) await renewCard(folder, name, shown);
  else dropCard(folder, shown, page.versioning !== "off");
}

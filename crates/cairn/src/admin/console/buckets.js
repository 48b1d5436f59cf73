// The bucket browser. Its place is in the address, so a reload and the back button keep it.

import { bytes, call, command, element, find, visible } from "/common.js";
import { action, ask, field, paragraph } from "/dialog.js";
import { upload } from "/uploads.js";

/** Not SVG, which can hold script. The server never calls anything by its claimed type either. */
const PICTURE = /\.(png|jpe?g|gif|webp|avif|bmp)$/i;
const PREVIEW_BYTES = 16 << 20;
const USAGE_MS = 10000;
/** By grouping depth. */
const DEPTHS = ["None", "Like ann/", "Like users/ann/", "Like users/ann/2024/"];
const GROUPING = "Listing such a folder asks 48 disks at most, and any other listing asks them all. This cannot be changed.";
const UNDELETING =
  "Deleted objects may have old versions: `aws s3api list-object-versions` shows them, and " +
  "`aws s3api delete-object --version-id` of a delete marker brings its object back.";

let cluster = { buckets: [], public_buckets: [] };
/** The folder on show. A listing that comes back after it has changed is dropped. */
let here = {};

const address = (place) => `#buckets?${new URLSearchParams(place)}`;
const link = (place, ...children) => element("a", { href: address(place) }, ...children);
const face = (word) => element("div", { className: "face" }, word);
const tell = (text) => (find("#notice").textContent = text);
const mark = (bucket) => (cluster.public_buckets.includes(bucket) ? element("span", { className: "warn" }, " public") : "");

export function knowBuckets({ buckets, public_buckets }) {
  const isNews = JSON.stringify(cluster) !== JSON.stringify({ buckets, public_buckets });
  cluster = { buckets, public_buckets };
  if (isNews && !here.bucket) showBuckets();
}

export function showBuckets() {
  const { bucket, prefix = "", search = "" } = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  here = { bucket, prefix, search };
  const crumbs = [link({}, "Buckets")];
  if (bucket) {
    crumbs.push(" / ", link({ bucket }, bucket), mark(bucket));
    const folders = prefix.split("/").slice(0, -1);
    folders.forEach((name, nth) => crumbs.push(" / ", link({ bucket, prefix: `${folders.slice(0, nth + 1).join("/")}/` }, visible(name) || "(no name)")));
  }
  find("#crumbs").replaceChildren(...crumbs);
  find("#upload").hidden = find("#search").hidden = !bucket;
  find("#new-bucket").hidden = Boolean(bucket);
  find("#search input").value = search;
  find("#more").hidden = true;
  find("#unlisted").textContent = "";
  const names = bucket ? [] : cluster.buckets;
  const figures = new Map(names.map((name) => [name, element("p", {})]));
  find("#entries").replaceChildren(...names.map((name) => link({ bucket: name }, face("bucket"), name, mark(name), figures.get(name))));
  tell(bucket || names.length ? "" : "There are no buckets yet.");
  if (bucket) list(here);
  else keepShowingUsage(here, figures);
}

/** Each count asks every node, so it is made only while this list of buckets is on show. */
async function keepShowingUsage(place, figures) {
  if (place !== here || find("#buckets").hidden) return;
  const usage = await call("/v1/usage").catch(() => null);
  if (!usage) figures.forEach((figure) => (figure.textContent = "size unknown"));
  for (const { name, objects, bytes: held, quota_bytes, quota_reached } of usage?.buckets ?? []) {
    const count = `${usage.uncounted_partitions ? "at least " : ""}${objects.toLocaleString()} object${objects === 1 ? "" : "s"}`;
    const quota = quota_bytes === null ? "" : ` of ${bytes(quota_bytes)}${quota_reached ? ": quota reached" : ""}`;
    const textContent = `${count}, ${bytes(held)}${quota}${objects ? " (with any old versions and parts)" : ""}`;
    Object.assign(figures.get(name) ?? {}, { className: quota_reached ? "warn" : "quiet", textContent });
  }
  setTimeout(keepShowingUsage, USAGE_MS, place, figures);
}

async function list(folder, after) {
  const { bucket, prefix, search } = folder;
  find("#more").hidden = true;
  const query = { bucket, prefix: prefix + search, ...(after && { after }) };
  const page = await call("/v1/objects", query).catch((error) => ({ error }));
  if (folder !== here) return;
  find("#unlisted").textContent = page.error ? `The folder cannot be listed: ${page.error.message}` : "";
  if (page.error) return Object.assign(find("#more"), { hidden: false, onclick: () => list(folder, after) });
  const short = (key) => visible(key.slice(prefix.length)) || element("em", {}, "this folder's marker");
  const folders = page.folders.map((inner) => link({ bucket, prefix: inner }, face("folder"), short(inner)));
  find("#entries").append(...folders, ...page.objects.map((object) => card(bucket, object, short(object.key), page.versioning)));
  Object.assign(find("#more"), { hidden: !page.next, onclick: () => list(folder, page.next) });
  sayIfEmpty(page.versioning);
}

function sayIfEmpty(versioning) {
  if (find("#entries").hasChildNodes() || !find("#more").hidden) return;
  const nothing = here.search ? "No name begins so." : "There is nothing here.";
  find("#entries").append(paragraph(nothing, versioning === "off" ? "" : ` ${UNDELETING}`));
}

/** A signed link runs out, so each use gets a new one. */
const freshLink = (name) => call("/v1/link", name);

const download = (name, complain) => (event) => {
  event.preventDefault();
  freshLink(name).then(
    (href) => element("a", { href, download: "" }).click(),
    (error) => complain(`${name.key}: ${error.message}`),
  );
};

function card(bucket, { key, size_bytes, modified_ms, link: href }, label, versioning) {
  const name = { bucket, key };
  let front = face("file");
  if (PICTURE.test(key) && size_bytes <= PREVIEW_BYTES) {
    front = element("img", { className: "face", loading: "lazy", alt: "", src: href });
    const retry = () => freshLink(name).then((src) => (front.src = src), () => front.replaceWith(face("file")));
    front.addEventListener("error", retry, { once: true });
  }
  const facts = element("p", { className: "quiet" }, `${bytes(size_bytes)}, ${new Date(modified_ms).toLocaleDateString()}`);
  const shown = element(
    "div",
    {},
    element("a", { href, title: "Download", onclick: download(name, tell) }, front, label, facts),
    action("Delete", () => remove(name, shown)),
    versioning === "off" ? "" : action("Versions", () => showVersions(name)),
  );
  return shown;
}

/** Versioning may change while the question is open, so the node is told what was promised. */
async function remove(name, shown) {
  const page = await call("/v1/objects", { bucket: name.bucket, prefix: name.key }).catch((error) => void tell(`${name.key}: ${error.message}`));
  if (!page || find("dialog")) return;
  const keep_versions = page.versioning === "enabled";
  const outcome = keep_versions ? "Its versions are kept." : "This cannot be undone.";
  const act = () => call("/v1/object", { ...name, keep_versions }, { method: "DELETE" });
  const what = name.key.endsWith("/") ? `the marker of ${visible(name.key)}, and nothing in that folder` : visible(name.key);
  if (!(await ask([paragraph(`Delete ${what}? ${outcome}`)], ["Delete"], act))) return;
  tell(`Deleted ${what}.`);
  if (!shown.isConnected) return;
  (shown.nextSibling ?? shown.previousSibling)?.querySelector("a")?.focus({ preventScroll: true });
  shown.remove();
  sayIfEmpty(page.versioning);
}

function showVersions(name) {
  const [rows, notice, more] = [element("table", {}), paragraph(), action("Older")];
  const complain = (text) => (notice.textContent = text);
  const row = ({ version, size_bytes, modified_ms, is_marker, is_latest }) => {
    const contents = is_marker ? "deleted" : action(`Download ${bytes(size_bytes)}`, download({ ...name, version }, complain));
    const cells = [new Date(modified_ms).toLocaleString(), contents, is_latest ? "current" : ""];
    return element("tr", { title: version }, ...cells.map((cell) => element("td", {}, cell)));
  };
  const load = async (query) => {
    more.hidden = true;
    const page = await call("/v1/versions", query).catch((error) => void complain(error.message));
    rows.append(...(page?.versions ?? []).map(row));
    Object.assign(more, { hidden: !page?.next, onclick: () => load({ ...name, version: page.next }) });
  };
  load(name);
  ask([element("h2", {}, `Versions of ${visible(name.key)}`), rows, more, notice], []);
}

find("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = address({ ...here, search: find("#search input").value });
});

find("#new-bucket").addEventListener("click", async () => {
  const name = element("input", { required: true });
  const depth = element("select", {}, ...DEPTHS.map((text, value) => element("option", { value }, text)));
  const act = () => command("create-bucket", { name: name.value, grouping_depth: Number(depth.value) });
  const fields = [field("Name", name), field("Folders that are listed often", depth), element("p", {}, GROUPING)];
  if (await ask(fields, ["Create"], act)) location.hash = address({ bucket: name.value });
});

find("#upload button").addEventListener("click", () => find("#upload input").click());

find("#upload input").addEventListener("change", async ({ target }) => {
  const files = [...target.files];
  target.value = "";
  const outcome = await upload(files, here, tell);
  showBuckets();
  tell(outcome);
});

// The list of buckets, and the bar above it and above each folder.

import { bytes, call, command, counted, element, find, session, visible } from "/common.js";
import { ask, field, paragraph } from "/dialog.js";
import { showFolder } from "/folder.js";
import { address, face, here, label, link, readAddress, tell } from "/place.js";
import { upload } from "/uploads.js";

const USAGE_MS = 10000;
/** By grouping depth. */
const DEPTHS = ["None", "Like ann/", "Like users/ann/", "Like users/ann/2024/"];
const GROUPING = "Listing such a folder asks 48 disks at most, and any other listing asks them all. This cannot be changed.";
/** Of a deeper folder, only the last so many names are shown. */
const MOST_CRUMBS = 6;

let cluster = { buckets: [], public_buckets: [] };

const mark = (bucket) => (cluster.public_buckets.includes(bucket) ? element("span", { className: "warn" }, " public") : "");

export function knowBuckets({ buckets, public_buckets }) {
  const isNews = JSON.stringify(cluster) !== JSON.stringify({ buckets, public_buckets });
  cluster = { buckets, public_buckets };
  if (isNews && !here.bucket) showBuckets();
}

function crumbs({ bucket, prefix, deleted }) {
  if (!bucket) return [];
  const names = prefix.split("/").slice(0, -1);
  const folders = names.map((name, nth) => {
    const place = { bucket, prefix: `${names.slice(0, nth + 1).join("/")}/`, deleted };
    return [" / ", link(place, label(visible(name) || "(no name)"))];
  });
  const gap = folders.length > MOST_CRUMBS ? " / …" : "";
  return [" / ", link({ bucket, deleted }, label(bucket)), mark(bucket), gap, ...folders.slice(-MOST_CRUMBS).flat()];
}

export function showBuckets() {
  readAddress();
  const { bucket, search, deleted } = here;
  find("#crumbs").replaceChildren(link({}, "Buckets"), ...crumbs(here));
  find("#upload").hidden = find("#search").hidden = !bucket || session.isReadOnly;
  find("#new-bucket").hidden = Boolean(bucket);
  find("#search input").value = search;
  find("#show-deleted input").checked = deleted;
  find("#more").hidden = find("#show-deleted").hidden = true;
  find("#unlisted").textContent = find("#count").textContent = "";
  const names = bucket ? [] : cluster.buckets;
  const figures = new Map(names.map((name) => [name, element("p", {})]));
  find("#entries").replaceChildren(...names.map((name) => link({ bucket: name }, face("bucket"), name, mark(name), figures.get(name))));
  tell(bucket || names.length ? "" : "There are no buckets yet.");
  if (!bucket) keepShowingUsage(here, figures);
  else if (session.isReadOnly) find("#entries").append(paragraph("A read-only token cannot list or read objects."));
  else showFolder(here);
}

/** Each count asks every node, so it is made only while this list of buckets is on show. */
async function keepShowingUsage(place, figures) {
  if (place !== here || find("#buckets").hidden) return;
  const usage = await call("/v1/usage").catch(() => null);
  if (!usage) figures.forEach((figure) => (figure.textContent = "size unknown"));
  for (const { name, objects, bytes: held, quota_bytes, quota_reached } of usage?.buckets ?? []) {
    const count = `${usage.uncounted_partitions ? "at least " : ""}${counted(objects, "object")}`;
    const quota = quota_bytes === null ? "" : ` of ${bytes(quota_bytes)}${quota_reached ? ": quota reached" : ""}`;
    const textContent = `${count}, ${bytes(held)}${quota}${objects ? " (with any old versions and parts)" : ""}`;
    Object.assign(figures.get(name) ?? {}, { className: quota_reached ? "warn" : "quiet", textContent });
  }
  setTimeout(keepShowingUsage, USAGE_MS, place, figures);
}

find("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = address({ ...here, search: find("#search input").value });
});

find("#show-deleted input").addEventListener("change", ({ target }) => (location.hash = address({ ...here, deleted: target.checked })));

find("#new-bucket").addEventListener("click", async () => {
  const name = element("input", { required: true });
  const depth = element("select", {}, ...DEPTHS.map((text, value) => element("option", { value }, text)));
  const act = () => command("create-bucket", { name: name.value, grouping_depth: Number(depth.value) });
  const fields = [field("Name", name), field("Folders that are listed often", depth), element("p", {}, GROUPING)];
  if (await ask(fields, ["Create"], act)) location.hash = address({ bucket: name.value });
});

find("#upload button").addEventListener("click", () => find("#upload input").click());

find("#upload input").addEventListener("change", async ({ target }) => {
  const [files, { bucket, prefix }] = [[...target.files], here];
  target.value = "";
  const isStillOpen = () => here.bucket === bucket && here.prefix === prefix;
  const report = (text) => tell(...(isStillOpen() ? [] : ["In ", link({ bucket, prefix }, visible(`${bucket}/${prefix}`)), ": "]), text);
  const outcome = await upload(files, { bucket, prefix }, report);
  if (isStillOpen()) showBuckets();
  report(outcome);
});

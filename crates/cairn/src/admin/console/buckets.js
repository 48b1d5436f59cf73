// The bucket browser.

import { bytes, call, element, find } from "/common.js";

/** Not SVG, which can hold script. The server never calls anything by its claimed type either. */
const PICTURE = /\.(png|jpe?g|gif|webp|avif|bmp)$/i;
const PREVIEW_BYTES = 16 << 20;

let bucketNames = () => [];
/** The folder on show. A listing that comes back after it has changed is dropped. */
let here = {};

export function showBuckets(names) {
  bucketNames = names;
  go(here.bucket, here.prefix);
}

const link = (onclick, ...children) =>
  element("a", { href: "#buckets", onclick: (event) => (event.preventDefault(), onclick()) }, ...children);
const face = (word) => element("div", { className: "face" }, word);
const tell = (text) => (find("#notice").textContent = text);

function go(bucket, prefix = "") {
  here = { bucket, prefix };
  const crumbs = [link(() => go(), "Buckets")];
  if (bucket) {
    crumbs.push(" / ", link(() => go(bucket), bucket));
    const folders = prefix.split("/").slice(0, -1);
    folders.forEach((name, nth) => crumbs.push(" / ", link(() => go(bucket, `${folders.slice(0, nth + 1).join("/")}/`), name)));
  }
  find("#crumbs").replaceChildren(...crumbs);
  find("#upload").hidden = !bucket;
  find("#more").hidden = true;
  const names = bucket ? [] : bucketNames();
  find("#entries").replaceChildren(...names.map((name) => link(() => go(name), face("bucket"), name)));
  tell(bucket || names.length ? "" : "There are no buckets yet.");
  if (bucket) list(here);
}

async function list(folder, after) {
  const page = await call("/v1/objects", { ...folder, ...(after && { after }) }).catch((error) => void tell(error.message));
  if (!page || folder !== here) return;
  const short = (key) => key.slice(folder.prefix.length);
  const folders = page.folders.map((prefix) => link(() => go(folder.bucket, prefix), face("folder"), short(prefix)));
  const objects = page.objects.map(({ key, size_bytes, modified_ms, link: href }) => {
    const pictured = PICTURE.test(key) && size_bytes <= PREVIEW_BYTES;
    const front = pictured ? element("img", { className: "face", loading: "lazy", alt: "", src: href }) : face("file");
    const facts = element("p", { className: "quiet" }, `${bytes(size_bytes)}, ${new Date(modified_ms).toLocaleDateString()}`);
    return element("a", { href, title: "Download" }, front, short(key), facts);
  });
  find("#entries").append(...folders, ...objects);
  Object.assign(find("#more"), { hidden: !page.next, onclick: () => list(folder, page.next) });
}

find("#upload input").addEventListener("change", async ({ target }) => {
  const { bucket, prefix } = here;
  try {
    for (const file of [...target.files]) {
      tell(`Uploading ${file.name}…`);
      await call("/v1/object", { bucket, key: prefix + file.name }, { method: "PUT", body: file });
    }
    go(bucket, prefix);
  } catch (error) {
    tell(`The upload failed: ${error.message}`);
  }
  target.value = "";
});

// The access keys.

import { call, command, element, find, update } from "/common.js";
import { ask, field, paragraph } from "/dialog.js";

let buckets = [];
let isConfirming = false;

/** The status has the keys of one node's map, which other nodes may not go by. */
async function confirmKeys() {
  if (isConfirming || find("#keys").hidden) return;
  isConfirming = true;
  find("#keys-doubt").textContent = await call("/v1/keys").then(() => "", (error) => `This list may be wrong: ${error.message}`);
  isConfirming = false;
}

export function showKeys(status) {
  buckets = status.buckets;
  const rows = status.keys.map(({ id, name, creates_buckets, rights, prefixes, expires }) => {
    const part = (bucket) => (Object.hasOwn(prefixes, bucket) ? ` under ${prefixes[bucket].join(" and ")}` : "");
    const may = Object.entries(rights).map(([bucket, right]) => `${right} on ${bucket}${part(bucket)}`);
    if (creates_buckets) may.push("creates buckets");
    if (expires) may.push(`until ${expires}`);
    return element("tr", {}, ...[name, id, may.join(", ") || "none"].map((text) => element("td", {}, text)));
  });
  update(find("#keys tbody"), rows);
  confirmKeys();
}

const select = (options) => element("select", {}, ...options.map(([value, text]) => element("option", { value }, text ?? value)));

find("#new-key").addEventListener("click", async () => {
  const name = element("input", { required: true });
  const bucket = select([["", "no bucket yet"], ...buckets.map((it) => [it]), ["*", "every bucket"]]);
  const right = select([["read"], ["write"], ["owner"]]);
  let key;
  await ask([field("Name", name), field("Right", right), field("On", bucket)], ["Create"], async () => {
    key ??= (await command("create-key", { name: name.value })).key;
    if (bucket.value) await command("grant", { id: key.id, right: right.value, bucket: bucket.value });
  });
  if (!key) return;
  const shown = (value) => element("input", { value, readOnly: true, size: 44 });
  await ask([paragraph("The secret is not shown again."), field("Id", shown(key.id)), field("Secret", shown(key.secret))], []);
});

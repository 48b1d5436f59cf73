// The access keys: making, changing and revoking them.

import { call, command, element, find, update, visible } from "/common.js";
import { ask, change, field, paragraph, select } from "/dialog.js";

const EVERY_BUCKET = ["*", "every bucket"];
const RIGHTS = [["read"], ["write"], ["owner"]];

let buckets = [];
let isConfirming = false;

/** The status has the keys of one node's map, which other nodes may not go by. */
async function confirmKeys() {
  if (isConfirming || find("#keys").hidden) return;
  isConfirming = true;
  find("#keys-doubt").textContent = await call("/v1/keys").then(() => "", (error) => `This list may be wrong: ${error.message}`);
  isConfirming = false;
}

const partOf = (key, bucket) => (Object.hasOwn(key.prefixes, bucket) ? key.prefixes[bucket] : []);

function powers(key) {
  const part = (bucket) => (partOf(key, bucket).length ? ` under ${partOf(key, bucket).map(visible).join(" and ")}` : "");
  const may = Object.entries(key.rights).map(([bucket, right]) => `${right} on ${bucket}${part(bucket)}`);
  if (key.creates_buckets) may.push("creates buckets");
  if (key.policy) may.push("as its policy allows and forbids");
  if (key.expires) may.push(`until ${key.expires}`);
  return may.join(", ") || "none";
}

export function showKeys(status) {
  buckets = status.buckets;
  const rows = status.keys.map((key) => {
    const controls = element("td", { className: "controls" }, change("Change", () => changeKey(key)), change("Revoke", () => revoke(key)));
    return element("tr", {}, ...[key.name, key.id, powers(key)].map((text) => element("td", {}, text)), controls);
  });
  update(find("#keys tbody"), rows);
  confirmKeys();
}

/** The node's own words say what a change leaves in force. */
const tell = (done) => (find("#keys-notice").textContent = done.message);

function revoke({ id, name }) {
  const question = `Revoke the key ${id} of ${name}? Its clients are refused at once. This cannot be undone.`;
  ask([paragraph(question)], ["Revoke"], () => command("revoke-key", { id }).then(tell));
}

/** Sets its right on one bucket, and whether it may create buckets. Only what was changed is sent. */
function changeKey(key) {
  const { id } = key;
  const bucket = select([...buckets.map((it) => [it]), EVERY_BUCKET]);
  const right = select([["", "none"], ...RIGHTS]);
  const prefixes = element("textarea", { rows: 2, placeholder: "such as users/7/" });
  const creates = element("input", { type: "checkbox", checked: key.creates_buckets });
  const held = () => [Object.hasOwn(key.rights, bucket.value) ? key.rights[bucket.value] : "", partOf(key, bucket.value)];
  let shownPrefixes;
  bucket.onchange = () => {
    [right.value, prefixes.value] = [held()[0], held()[1].join("\n")];
    shownPrefixes = prefixes.value;
  };
  bucket.value = Object.keys(key.rights).find((it) => it === "*" || buckets.includes(it)) ?? bucket.value;
  bucket.onchange();
  const save = async () => {
    const isRetyped = prefixes.value !== shownPrefixes;
    const target = { id, bucket: bucket.value };
    // A prefix may have a line break in it, so the text stands for them only once it is edited.
    const prefix = isRetyped ? prefixes.value.split("\n").filter(Boolean) : held()[1];
    const messages = [];
    if (right.value !== held()[0] || (right.value && isRetyped)) {
      const done = right.value ? command("grant", { ...target, right: right.value, prefix }) : command("withdraw", target);
      messages.push((await done).message);
    }
    if (creates.checked !== key.creates_buckets) messages.push((await command("may-create-buckets", { id, allowed: creates.checked })).message);
    tell({ message: messages.join(" ") || "Nothing was changed." });
  };
  const fields = [field("On", bucket), field("Right", right), field("Only names that begin so, one a line", prefixes), field("May create buckets", creates)];
  ask([element("h2", {}, `The key ${id} of ${key.name}`), paragraph(`Now: ${powers(key)}`), ...fields], ["Save"], save);
}

find("#new-key").addEventListener("click", async () => {
  const name = element("input", { required: true });
  const bucket = select([["", "no bucket yet"], ...buckets.map((it) => [it]), EVERY_BUCKET]);
  const right = select(RIGHTS);
  let key;
  let hasRight = false;
  await ask([field("Name", name), field("Right", right), field("On", bucket)], ["Create"], async () => {
    key ??= (await command("create-key", { name: name.value })).key;
    if (bucket.value) await command("grant", { id: key.id, right: right.value, bucket: bucket.value });
    hasRight = true;
  });
  if (!key) return;
  const shown = (value) => element("input", { value, readOnly: true, size: 44 });
  const doubt = hasRight ? "" : " The key was made, but may lack its right: use Change.";
  await ask([paragraph(`The secret is not shown again.${doubt}`), field("Id", shown(key.id)), field("Secret", shown(key.secret))], []);
});

// Everything on the page is made by `element`, from text nodes. No name is ever parsed as markup.

export const find = (selector) => document.querySelector(selector);

export const session = { isReadOnly: false };

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/**
 * Makes the children of `parent` like `fresh`. What is there already is changed in place, so that the
 * focus, a selection and a click that has begun outlast a refresh. Of handlers, only `onclick` is taken over.
 */
export function update(parent, fresh) {
  const shown = [...parent.childNodes];
  shown.slice(fresh.length).forEach((node) => node.remove());
  fresh.forEach((node, nth) => {
    const old = shown[nth];
    if (!old) return parent.append(node);
    if (old.nodeName !== node.nodeName) return old.replaceWith(node);
    if (!node.attributes) return old.isEqualNode(node) || old.replaceWith(node);
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
    old.onclick = node.onclick;
    update(old, [...node.childNodes]);
  });
}

/** Spells out what cannot be seen in an object's name, so that it is not taken for another. */
export function visible(name) {
  const spell = (character) => `⟨U+${character.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}⟩`;
  const spelled = name.replace(/(?! )[\p{C}\p{Z}\p{Default_Ignorable_Code_Point}␣⟨]/gu, spell);
  return (name === name.normalize() ? spelled : spelled.replace(/\p{M}/gu, spell)).replace(/(?<=^|[ /]) | (?=$|[ /])/g, "␣");
}

/** A header cannot hold every character. No token has such a one, so it is sent as a wrong token. */
export const authorization = () => `Bearer ${/^[!-~]+$/.test(sessionStorage.token ?? "") ? sessionStorage.token : ""}`;

/** An error has the answer's `status`, if there was an answer. */
export async function call(path, query = {}, options = {}) {
  const headers = { authorization: authorization(), ...options.headers };
  const unanswered = () => {
    throw new Error(`no answer came from the node${options.method ? ", so this may or may not have been done" : ""}`);
  };
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, { ...options, headers }).catch(unanswered);
  const text = await response.text().catch(unanswered);
  if (!response.ok) throw Object.assign(new Error(text.trim()), { status: response.status });
  return text && JSON.parse(text);
}

export function command(name, fields) {
  const body = JSON.stringify({ command: name, ...fields });
  return call("/v1/commands", {}, { method: "POST", headers: { "content-type": "application/json" }, body });
}

export function bytes(count) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(1, count)) / 10));
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  return `${(count / 1024 ** power).toFixed(power ? 1 : 0)} ${units[power]}`;
}

export function duration(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(seconds < 0.01 ? 1 : 0)} ms`;
  if (seconds < 120) return `${seconds.toFixed(0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export const counted = (count, noun) => `${count.toLocaleString()} ${noun}${count === 1 ? "" : "s"}`;

export const sum = (numbers) => numbers.reduce((total, number) => total + (number ?? 0), 0);

export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);

/** Clears a canvas, and gives its context and its size in CSS pixels. */
export function easel(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  return { context, width, height };
}

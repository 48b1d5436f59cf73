// Everything on the page is made by `element`, from text nodes. No name is ever parsed as markup.

export const find = (selector) => document.querySelector(selector);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** A header cannot hold every character. No token has such a one, so it is sent as a wrong token. */
export const authorization = () => `Bearer ${/^[!-~]+$/.test(sessionStorage.token ?? "") ? sessionStorage.token : ""}`;

/** An error has the answer's `status`, if there was an answer. */
export async function call(path, query = {}, options = {}) {
  const headers = { authorization: authorization(), ...options.headers };
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, { ...options, headers });
  const text = await response.text();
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

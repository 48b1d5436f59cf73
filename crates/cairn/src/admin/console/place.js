// Where the bucket browser is. That is in the address, so a reload and the back button keep it.

import { element, find } from "/common.js";

/** The place on show. It is a new object after each move, and an answer for an older one is dropped. */
export let here = {};

export function readAddress() {
  const { bucket, prefix = "", search = "", deleted } = Object.fromEntries(new URLSearchParams(location.hash.split("?")[1]));
  here = { bucket, prefix, search, deleted: deleted === "true" };
}

export const address = (place) => `#buckets?${new URLSearchParams(Object.entries(place).filter(([, value]) => value))}`;

export const link = (place, ...children) => element("a", { href: address(place) }, ...children);

export const face = (word) => element("div", { className: "face" }, word);

/** A long name is cut short, and the whole of it shows under the pointer. */
export const label = (text) => element("span", { className: "name", title: text }, text);

export const tell = (...words) => find("#notice").replaceChildren(...words);

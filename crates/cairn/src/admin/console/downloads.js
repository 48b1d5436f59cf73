// Downloading an object, or one of its versions.

import { call, element } from "/common.js";

/** A signed link runs out, so each use gets a new one. */
export const freshLink = (name) => call("/v1/link", name);

/** Gives the handler of a click. */
export const download = (name, complain) => (event) => {
  event.preventDefault();
  freshLink(name).then(
    (href) => element("a", { href, download: "" }).click(),
    (error) => complain(`${name.key}: ${error.message}`),
  );
};

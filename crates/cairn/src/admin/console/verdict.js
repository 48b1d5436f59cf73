// The banner that says in a line how the cluster stands.

import { element, find, update } from "/common.js";

const MOST_LINKS = 12;
const MOST_TROUBLES = 6;

export function verdict(mood, headline, reasons = [], outlook = []) {
  const list = (some) => element("ul", {}, ...some.map((reason) => element("li", {}, reason)));
  const rest = reasons.slice(MOST_TROUBLES);
  const state = { hidden: !rest.length, open: find("#verdict details")?.open };
  const more = element("details", state, element("summary", {}, rest.length ? `and ${rest.length} more` : ""), list(rest));
  Object.assign(find("#verdict"), { className: mood, hidden: false });
  find("main").className = "";
  update(find("#verdict"), [element("strong", {}, headline), element("p", {}, outlook.join(" ")), list(reasons.slice(0, MOST_TROUBLES)), more]);
}

/** They outlast the tab, as a node that hangs at the next sign-in cannot name them. */
export function rememberConsoles(nodes) {
  const known = new Map(JSON.parse(localStorage.consoles ?? "[]"));
  const all = nodes.map((node) => [node.name, node.console ?? known.get(node.name)]);
  localStorage.consoles = JSON.stringify(all.filter(([, url]) => /^https?:/.test(url) && url !== location.origin).slice(0, MOST_LINKS));
}

/** What the page shows is out of date, so it points to the other nodes' consoles. */
export function showSilence(why) {
  const links = JSON.parse(localStorage.consoles ?? "[]").map(([name, href]) => element("a", { href }, name));
  const advice = element("span", {}, "Try another node: ", ...(links.length ? links : ["cluster.json has their admin addresses."]));
  verdict("warn", "This node does not answer, so nothing is known.", [why, advice]);
  find("main").className = "stale";
}

export function showVerdict(status, verification) {
  if (verification?.violations > 0) {
    verdict("bad", "cairn verify has seen a wrong answer.", [verification.first_violation]);
  } else if (status.doubted > 0) {
    verdict("bad", "Some data is in doubt, and needs an operator.", [...status.troubles, ...status.warnings]);
  } else if (status.outages.length > 0) {
    verdict("bad", "Some requests fail.", [...status.outages, ...status.troubles, ...status.warnings]);
  } else if (status.troubles.length > 0) {
    verdict("warn", "Not whole: some data may have fewer than three good copies.", [...status.troubles, ...status.warnings], status.outlook);
  } else {
    verdict(status.warnings.length ? "warn" : "good", "Your data is safe: everything has three good copies.", status.warnings);
  }
}

// Signing in, the verdict, and the loop that keeps the page fresh.

import { knowBuckets, showBuckets } from "/buckets.js";
import { bytes, call, duration, element, find, sum, update } from "/common.js";
import { showNodes } from "/disks.js";
import { showKeys } from "/keys.js";
import { showTraffic } from "/plots.js";

const REFRESH_MS = 2000;
/** A node that takes longer than this to say whether it is ready is taken to hang. */
const SILENCE_MS = 4000;
/** The status waits for other nodes, which may hang. */
const STATUS_MS = 30000;
const MOST_LINKS = 12;
const MOST_TROUBLES = 6;
/** A verifier that has said nothing for this long has stopped. */
const VERIFY_SILENCE_S = 15;

/** The most partitions that were to move, and when that was. */
let rebuild = null;

function verdict(mood, headline, reasons = []) {
  const list = (some) => element("ul", {}, ...some.map((reason) => element("li", {}, reason)));
  const rest = reasons.slice(MOST_TROUBLES);
  const state = { hidden: !rest.length, open: find("#verdict details")?.open };
  const more = element("details", state, element("summary", {}, rest.length ? `and ${rest.length} more` : ""), list(rest));
  Object.assign(find("#verdict"), { className: mood, hidden: false });
  find("main").className = "";
  update(find("#verdict"), [element("strong", {}, headline), list(reasons.slice(0, MOST_TROUBLES)), more]);
}

/** They outlast the tab, as a node that hangs at the next sign-in cannot name them. */
function rememberConsoles(nodes) {
  const known = new Map(JSON.parse(localStorage.consoles ?? "[]"));
  const all = nodes.map((node) => [node.name, node.console ?? known.get(node.name)]);
  localStorage.consoles = JSON.stringify(all.filter(([, url]) => /^https?:/.test(url) && url !== location.origin).slice(0, MOST_LINKS));
}

/** What the page shows is out of date, so it points to the other nodes' consoles. */
function showSilence(why) {
  const links = JSON.parse(localStorage.consoles ?? "[]").map(([name, href]) => element("a", { href }, name));
  const advice = element("span", {}, "Try another node: ", ...(links.length ? links : ["cluster.json has their admin addresses."]));
  verdict("warn", "This node does not answer, so nothing is known.", [why, advice]);
  find("main").className = "stale";
}

function showStatus(status, verification) {
  if (verification?.violations > 0) {
    verdict("bad", "cairn verify has seen a wrong answer.", [verification.first_violation]);
  } else if (status.doubted > 0) {
    verdict("bad", "Some data is in doubt, and needs an operator.", [...status.troubles, ...status.warnings]);
  } else if (status.outages.length > 0) {
    verdict("bad", "Some requests fail.", [...status.outages, ...status.troubles, ...status.warnings]);
  } else if (status.troubles.length > 0) {
    verdict("warn", "Not whole: some data may have fewer than three good copies.", [...status.troubles, ...status.warnings]);
  } else {
    verdict(status.warnings.length ? "warn" : "good", "Your data is safe: everything has three good copies.", status.warnings);
  }

  const disks = status.nodes.flatMap((node) => node.disks);
  const { used_bytes: used, capacity_bytes: capacity } = status.room;
  const unknown = disks.filter((disk) => disk.partitions > 0 && ["silent", "given-up", "lost"].includes(disk.state)).length;
  const counted = unknown ? `without ${unknown} disk${unknown === 1 ? "" : "s"} out of service` : "all copies";
  find("#stored").textContent = `${bytes(used)} of ${bytes(capacity)}, ${counted}`;
  find("#stored-bar").value = used / (capacity || 1);

  // A disk that a partition moves to is catching up in it too, so the two counts overlap.
  const left = Math.max(status.to_move, sum(disks.filter((disk) => disk.state === "catching-up").map((disk) => disk.to_catch_up)));
  if (left === 0 || left > (rebuild?.total ?? 0)) rebuild = left ? { total: left, since: Date.now() } : null;
  const done = rebuild ? rebuild.total - left : 0;
  const estimate = done ? `, about ${duration(((Date.now() - rebuild.since) / 1000 / done) * left)}` : "";
  const idle = unknown ? "Waiting for disks to return" : "Nothing to rebuild";
  find("#rebuild").textContent = left ? `${left} partitions to go${estimate}` : idle;
  Object.assign(find("#rebuild-bar"), { hidden: !left, value: left && done / rebuild.total });

  const scrubs = disks.map((disk) => disk.scrubbed_percent).filter((percent) => percent !== null);
  const slowest = Math.min(100, ...scrubs);
  find("#scrub").textContent = scrubs.length ? `${scrubs.length} disks, the slowest at ${slowest}%` : "Not running";
  Object.assign(find("#scrub-bar"), { hidden: !scrubs.length, value: slowest });
}

/** Shows the latest that any node has heard from a verifier, and returns it. */
function showVerification(vitals) {
  const heard = Object.values(vitals).map((node) => node.verification).filter(Boolean);
  const [age, latest] = heard.sort((a, b) => a[0] - b[0])[0] ?? [];
  const when = age > VERIFY_SILENCE_S ? `Stopped ${duration(age)} ago` : "Running";
  find("#verify").className = latest?.violations ? "bad" : "";
  find("#verify").textContent = latest
    ? `${when}: ${latest.checked.toLocaleString()} answers checked, ${latest.violations} wrong, ${latest.failed} failed`
    : "Not running";
  return latest;
}

function signedIn(yes) {
  find("#login").hidden = yes;
  find("main").hidden = find("nav").hidden = find("#verdict").hidden = !yes;
}

function route() {
  const page = /^#(buckets|keys)\b/.exec(location.hash)?.[0] ?? "#cluster";
  for (const link of document.querySelectorAll("nav a")) {
    link.toggleAttribute("aria-current", link.hash === page);
    find(link.hash).hidden = link.hash !== page;
  }
  if (page === "#buckets") showBuckets();
}

async function refresh() {
  try {
    const signal = AbortSignal.timeout(STATUS_MS);
    const [status, vitals] = await Promise.all(["/v1/status", "/v1/vitals"].map((path) => call(path, {}, { signal })));
    const first = find("main").hidden;
    rememberConsoles(status.nodes);
    knowBuckets(status);
    showKeys(status);
    signedIn(true);
    if (first) route();
    showStatus(status, showVerification(vitals));
    showTraffic(vitals);
    await showNodes(status.nodes);
  } catch (error) {
    if (error.status === 401) {
      signedIn(false);
      if (sessionStorage.token) find("#login-hint").textContent = "Wrong token: that is not this cluster's admin token.";
      return;
    }
    showSilence(error.message);
  }
  setTimeout(refresh, REFRESH_MS);
}

async function listen() {
  await fetch("/health/ready", { signal: AbortSignal.timeout(SILENCE_MS) }).then(
    () => (find("#verdict").hidden ||= !find("#login").hidden),
    () => showSilence("It is down, hangs, or is out of reach."),
  );
  setTimeout(listen, REFRESH_MS);
}

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = find("#token").value.trim();
  find("#login").hidden = true;
  verdict("", "Signing in…");
  refresh();
});
addEventListener("hashchange", route);
refresh();
listen();

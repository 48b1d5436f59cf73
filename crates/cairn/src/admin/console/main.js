// Signing in, the verdict, and the loop that keeps the page fresh.

import { knowBuckets, showBuckets } from "/buckets.js";
import { bytes, call, duration, element, find } from "/common.js";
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

let nodes = [];
/** The most partitions that were to move, and when that was. */
let rebuild = null;

function verdict(mood, headline, reasons = []) {
  const shown = reasons.slice(0, MOST_TROUBLES);
  if (reasons.length > shown.length) shown.push(`and ${reasons.length - shown.length} more`);
  find("#verdict").className = mood;
  find("main").className = "";
  find("#verdict strong").textContent = headline;
  find("#verdict ul").replaceChildren(...shown.map((reason) => element("li", {}, reason)));
}

/** What the page shows is out of date, so it points to the other nodes' consoles. */
function showSilence(why) {
  const others = nodes.filter(({ console: url }) => /^https?:/.test(url) && url !== location.origin).slice(0, MOST_LINKS);
  const links = others.map((node) => element("a", { href: node.console }, node.name));
  const advice = links.length ? [element("span", {}, "Try another node: ", ...links)] : [];
  verdict("warn", "This node does not answer, so nothing is known.", [why, ...advice]);
  find("main").className = "stale";
}

function showStatus(status, verification) {
  if (verification?.violations > 0) {
    verdict("bad", "cairn verify has seen a wrong answer.", [verification.first_violation]);
  } else if (status.doubted > 0) {
    verdict("bad", "Some data has lost two of its three copies, and needs an operator.", [...status.troubles, ...status.warnings]);
  } else if (status.outages.length > 0) {
    verdict("bad", "Some requests fail.", [...status.outages, ...status.troubles]);
  } else if (status.troubles.length > 0) {
    verdict("warn", "Not whole: some data may have fewer than three good copies.", [...status.troubles, ...status.warnings]);
  } else {
    verdict(status.warnings.length ? "warn" : "good", "Your data is safe: everything has three good copies.", status.warnings);
  }

  const disks = status.nodes.flatMap((node) => node.disks);
  const { used_bytes: used, capacity_bytes: capacity } = status.room;
  find("#stored").textContent = `${bytes(used)} of ${bytes(capacity)}, all copies`;
  find("#stored-bar").value = used / (capacity || 1);

  const left = status.to_move;
  if (left === 0 || left > (rebuild?.total ?? 0)) rebuild = left ? { total: left, since: Date.now() } : null;
  const done = rebuild ? rebuild.total - left : 0;
  const estimate = done ? `, about ${duration(((Date.now() - rebuild.since) / 1000 / done) * left)}` : "";
  find("#rebuild").textContent = left ? `${left} partitions to go${estimate}` : "Nothing to rebuild";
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
  find("main").hidden = find("nav").hidden = !yes;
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
    nodes = status.nodes;
    knowBuckets(status);
    showKeys(status);
    signedIn(true);
    if (first) route();
    showStatus(status, showVerification(vitals));
    showTraffic(vitals);
    await showNodes(status.nodes);
  } catch (error) {
    signedIn(error.status !== 401);
    if (error.status === 401) {
      if (sessionStorage.token) find("#login-hint").textContent = "Wrong token: that is not this cluster's admin token.";
      return;
    }
    showSilence(error.message);
  }
  setTimeout(refresh, REFRESH_MS);
}

async function listen() {
  await fetch("/health/ready", { signal: AbortSignal.timeout(SILENCE_MS) }).catch(() => showSilence("It is down, hangs, or is out of reach."));
  setTimeout(listen, REFRESH_MS);
}

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = find("#token").value.trim();
  find("#login").hidden = true;
  refresh();
});
addEventListener("hashchange", route);
refresh();
listen();

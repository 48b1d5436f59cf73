// Signing in, the verdict, and the loop that keeps the page fresh.

import { showBuckets } from "/buckets.js";
import { Unauthorized, bytes, call, duration, element, find, sum } from "/common.js";
import { showNodes } from "/disks.js";
import { showTraffic } from "/plots.js";

const REFRESH_MS = 2000;
const MOST_TROUBLES = 6;
/** A verifier that has said nothing for this long has stopped. */
const VERIFY_SILENCE_S = 15;

let buckets = [];
/** The most partitions that were to move, and when that was. */
let rebuild = null;

function verdict(mood, headline, reasons = []) {
  const shown = reasons.slice(0, MOST_TROUBLES);
  if (reasons.length > shown.length) shown.push(`and ${reasons.length - shown.length} more`);
  find("#verdict").className = mood;
  find("#verdict strong").textContent = headline;
  find("#verdict ul").replaceChildren(...shown.map((reason) => element("li", {}, reason)));
}

function showStatus(status, verification) {
  if (verification?.violations > 0) {
    verdict("bad", "cairn verify has seen a wrong answer.", [verification.first_violation]);
  } else if (status.doubted > 0) {
    verdict("bad", "Some data has lost two of its three copies, and needs an operator.", [...status.troubles, ...status.warnings]);
  } else if (status.troubles.length > 0) {
    verdict("warn", "Not whole: some data may have fewer than three good copies.", status.troubles);
  } else {
    verdict("good", "Your data is safe: everything has three good copies.", status.warnings);
  }

  const disks = status.nodes.flatMap((node) => node.disks);
  const [used, capacity] = ["used_bytes", "capacity_bytes"].map((field) => sum(disks.map((disk) => disk[field])));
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
  const page = location.hash === "#buckets" ? "#buckets" : "#cluster";
  for (const link of document.querySelectorAll("nav a")) {
    link.toggleAttribute("aria-current", link.hash === page);
    find(link.hash).hidden = link.hash !== page;
  }
  if (page === "#buckets") showBuckets(() => buckets);
}

async function refresh() {
  try {
    const [status, vitals] = await Promise.all([call("/v1/status"), call("/v1/vitals")]);
    const first = find("main").hidden;
    buckets = status.buckets;
    signedIn(true);
    if (first) route();
    showStatus(status, showVerification(vitals));
    showTraffic(vitals);
    await showNodes(status.nodes);
  } catch (error) {
    signedIn(!(error instanceof Unauthorized));
    if (error instanceof Unauthorized) {
      if (sessionStorage.token) find("#login-hint").textContent = "That is not this cluster's admin token.";
      return;
    }
    verdict("", "This node does not answer, so nothing is known.", [error.message]);
  }
  setTimeout(refresh, REFRESH_MS);
}

find("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = find("#token").value.trim();
  find("#login").hidden = true;
  refresh();
});
addEventListener("hashchange", route);
refresh();

// Signing in and out, and the loop that keeps the page fresh.

import { knowBuckets, showBuckets } from "/buckets.js";
import { call, find, session } from "/common.js";
import { showNodes } from "/disks.js";
import { showKeys } from "/keys.js";
import { showTraffic } from "/plots.js";
import { showSummary, showVerification } from "/summary.js";
import { rememberConsoles, showSilence, showVerdict, verdict } from "/verdict.js";

const REFRESH_MS = 2000;
/** A node that takes longer than this to say whether it is ready is taken to hang. */
const SILENCE_MS = 4000;
/** The status waits for other nodes, which may hang. */
const STATUS_MS = 30000;

function signedIn(yes) {
  find("#login").hidden = yes;
  find("main").hidden = find("nav").hidden = find("#session").hidden = find("#verdict").hidden = !yes;
}

/** The node refuses whatever a read-only token may not do. The page only spares its holder the attempt. */
function showSession({ name, read_only }) {
  session.isReadOnly = read_only;
  document.body.classList.toggle("read-only", read_only);
  find("#session span").textContent = `Token: ${name}${read_only ? ", read-only" : ""}`;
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
    const [status, vitals, token] = await Promise.all(["/v1/status", "/v1/vitals", "/v1/token"].map((path) => call(path, {}, { signal })));
    const first = find("main").hidden;
    showSession(token);
    rememberConsoles(status.nodes);
    knowBuckets(status);
    showKeys(status);
    signedIn(true);
    if (first) route();
    showVerdict(status, showVerification(vitals));
    showSummary(status);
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
// A new page has nothing left of what the token has shown.
find("#session button").addEventListener("click", () => {
  sessionStorage.clear();
  location.replace("/");
});
addEventListener("hashchange", route);
refresh();
listen();

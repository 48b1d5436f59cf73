// The cards that sum up the cluster: room, rebuild, scrub and verification.

import { bytes, counted, duration, find, sum } from "/common.js";

/** A verifier that has said nothing for this long has stopped. */
const VERIFY_SILENCE_S = 15;
/** A rebuild is at a standstill after this long, if that is also far longer than its steps have taken. */
const STANDSTILL_S = 15;
const STANDSTILL_STEPS = 4;

/** The most partitions that were to move and when that was, and the fewest since and when. */
let rebuild = null;

export function showSummary(status) {
  const disks = status.nodes.flatMap((node) => node.disks);
  const { used_bytes: used, capacity_bytes: capacity } = status.room;
  const unknown = disks.filter((disk) => disk.partitions > 0 && ["silent", "given-up", "lost"].includes(disk.state)).length;
  const scope = unknown ? `without ${counted(unknown, "disk")} out of service` : "all copies";
  const about = disks.some((disk) => disk.state === "draining") ? "About " : "";
  find("#stored").textContent = `${about}${bytes(used)} of ${bytes(capacity)}, ${scope}`;
  find("#stored-bar").value = used / (capacity || 1);

  // A disk that a partition moves to is catching up in it too, so the two counts overlap.
  const left = Math.max(status.to_move, sum(disks.filter((disk) => disk.state === "catching-up").map((disk) => disk.to_catch_up)));
  const estimate = followRebuild(left, Date.now() / 1000);
  const idle = unknown ? "Waiting for disks to return" : "Nothing to rebuild";
  find("#rebuild").textContent = left ? `${counted(left, "partition")} to go${estimate}` : idle;
  Object.assign(find("#rebuild-bar"), { hidden: !left, value: left && 1 - left / rebuild.total });

  const scrubs = disks.map((disk) => disk.scrubbed_percent).filter((percent) => percent !== null);
  const slowest = Math.min(100, ...scrubs);
  find("#scrub").textContent = scrubs.length ? `${counted(scrubs.length, "disk")}, the slowest at ${slowest}%` : "Not running";
  Object.assign(find("#scrub-bar"), { hidden: !scrubs.length, value: slowest });
}

/** Gives the words on how long it will take, or for how long it has stood still. */
function followRebuild(left, now) {
  if (left === 0 || left > (rebuild?.total ?? 0)) rebuild = left ? { total: left, since: now, fewest: left, movedAt: now, steps: 0 } : null;
  if (!rebuild) return "";
  if (left < rebuild.fewest) Object.assign(rebuild, { fewest: left, movedAt: now, steps: rebuild.steps + 1 });
  const { total, since, movedAt, steps } = rebuild;
  const step = (movedAt - since) / (steps || 1);
  if (now - movedAt > Math.max(STANDSTILL_S, STANDSTILL_STEPS * step)) return `, none done in the last ${duration(now - movedAt)}`;
  return left < total ? `, about ${duration(Math.max(1, ((now - since) / (total - left)) * left))}` : "";
}

/** Shows the latest that any node has heard from a verifier, and returns it. */
export function showVerification(vitals) {
  const heard = Object.values(vitals).map((node) => node.verification).filter(Boolean);
  const [age, latest] = heard.sort((a, b) => a[0] - b[0])[0] ?? [];
  const when = age > VERIFY_SILENCE_S ? `Stopped ${duration(age)} ago` : "Running";
  find("#verify").className = latest?.violations ? "bad" : "";
  find("#verify").textContent = latest
    ? `${when}: ${latest.checked.toLocaleString()} answers checked, ${latest.violations} wrong, ${latest.failed} failed`
    : "Not running";
  return latest;
}

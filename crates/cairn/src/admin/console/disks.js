// The nodes, and a picture of each disk's extents.

import { bytes, call, colour, command, easel, element, find, sum, update } from "/common.js";
import { action, ask, paragraph } from "/dialog.js";

/** In a larger cluster, a node's disks are shown when it is clicked or in trouble. */
const OPEN_NODES = 12;
const ROWS = 4;
const MOODS = { up: "good", "catching-up": "warn", draining: "warn", drained: "quiet", unused: "quiet" };

const clicked = new Map();

export async function showNodes(nodes) {
  if (find("#cluster").hidden) return;
  const cards = await Promise.all(nodes.map((node, nth) => card(node, nth)));
  update(find("#nodes"), cards.map(({ details }) => details));
  const canvases = document.querySelectorAll("#nodes canvas:not([hidden])");
  cards.flatMap(({ pictures }) => pictures).forEach((cells, nth) => paint(canvases[nth], cells));
}

async function card(node, nth) {
  const troubled = !node.answers || node.disks.some((disk) => !(disk.state in MOODS));
  const open = clicked.get(node.name) ?? (nth < OPEN_NODES || troubled);
  const path = `/v1/nodes/${encodeURIComponent(node.name)}/extents`;
  const extents = open && node.answers ? await call(path).catch(() => ({})) : {};

  const pictures = [];
  const disks = node.disks.map((disk) => {
    const serves = disk.used_bytes !== null;
    const canvas = element("canvas", { hidden: !serves });
    if (serves) pictures.push(extents[disk.path] ?? []);
    const state = element("span", { className: MOODS[disk.state] ?? "bad" }, disk.state.replace("-", " "));
    const number = disk.id === null ? "" : `disk ${disk.id}: `;
    const name = element("span", { title: disk.path }, number, disk.path.split("/").pop(), " ", state);
    const fill = serves ? `${bytes(disk.used_bytes)} of ${bytes(disk.capacity_bytes)}, ` : "";
    const behind = disk.state === "catching-up" ? `, ${disk.to_catch_up} to go` : "";
    const facts = element("span", { className: "quiet" }, `${fill}${disk.partitions} partitions${behind}`);
    const problem = element("p", { className: "quiet" }, disk.problem ?? "");
    return element("div", {}, element("p", { className: "bar" }, name, facts), canvas, problem, drainButton(node, [disk], disk.id));
  });

  const summary = element(
    "summary",
    { onclick: ({ target, currentTarget }) => clicked.set(node.name, target.matches("button") || !currentTarget.parentNode.open) },
    element("strong", {}, node.name),
    element("span", { className: "bad" }, node.answers ? "" : " does not answer"),
    element("span", { className: "warn" }, node.maintenance_until ? " in maintenance" : ""),
    element("span", { className: "warn" }, drainProgress(node.disks)),
    element("span", { className: "quiet" }, ` ${[node.zone, node.address, held(node.disks)].filter(Boolean).join(" · ")} `),
    drainButton(node, node.disks),
  );
  const details = element("details", { className: "card", open }, summary, element("div", { className: "disks" }, ...disks));
  return { details, pictures };
}

function held(disks) {
  const used = sum(disks.map((disk) => disk.used_bytes));
  if (!disks.some((disk) => disk.partitions > 0 && disk.used_bytes === null)) return bytes(used);
  return used ? `at least ${bytes(used)}` : "size unknown";
}

function drainProgress(disks) {
  const draining = disks.filter((disk) => disk.state === "draining");
  const left = sum(draining.map((disk) => disk.partitions));
  if (draining.length) return left ? ` draining, ${left} partitions to go` : " draining, and handing over its keys";
  return disks.length && disks.every((disk) => disk.state === "drained") ? " drained" : "";
}

/** For one of a node's disks, or with no `number` for all. */
function drainButton(node, disks, number) {
  const has = (...states) => disks.some((disk) => states.includes(disk.state));
  const target = { node: node.name, disk: number?.toString() };
  const what = number === undefined ? `the disks of ${node.name}` : `disk ${number} on ${node.name}`;
  const offer = (label, name, question) => action(label, () => ask([paragraph(question)], [label], () => command(name, target)));
  if (has("up", "catching-up")) return offer("Drain", "drain", `Move everything off ${what}? Three copies are kept all the while.`);
  return has("draining", "drained") ? offer("Undrain", "undrain", `Let ${what} fill again?`) : "";
}

/** Each cell is a few extents, filled from the bottom. */
function paint(canvas, cells) {
  const { context, width, height } = easel(canvas);
  const columns = Math.ceil(cells.length / ROWS);
  const [across, down] = [width / columns, height / ROWS];
  const colours = ["live", "index", "dead", "free"].map(colour);
  cells.forEach(({ live, index, free }, nth) => {
    let bottom = (Math.floor(nth / columns) + 1) * down;
    [live, index, 100 - live - index - free, free].forEach((percent, kind) => {
      const tall = ((down - 1) * percent) / 100;
      context.fillStyle = colours[kind];
      context.fillRect((nth % columns) * across, (bottom -= tall), across - 0.7, tall);
    });
  });
}

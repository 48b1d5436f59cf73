// The nodes, and a picture of each disk's extents.

import { bytes, call, colour, command, counted, easel, element, find, sum, update } from "/common.js";
import { ask, change, paragraph } from "/dialog.js";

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
    const handing = disk.to_hand_over ? `, ${disk.to_hand_over} to hand over` : "";
    const facts = element("span", { className: "quiet" }, `${fill}${counted(disk.partitions, "partition")}${behind}${handing}`);
    const problem = element("p", { className: "quiet" }, disk.problem ?? "");
    return element("div", {}, element("p", { className: "bar" }, name, facts), canvas, problem, drainButton(node, [disk], disk.id));
  });

  const summary = element(
    "summary",
    { onclick: ({ target, currentTarget }) => clicked.set(node.name, target.matches("button") || !currentTarget.parentNode.open) },
    element("strong", {}, node.name),
    element("span", { className: "bad" }, node.answers ? "" : " does not answer"),
    element("span", { className: "warn" }, node.maintenance_until ? " in maintenance" : ""),
    element("span", { className: "warn" }, drainProgress(node)),
    element("span", { className: "quiet" }, ` ${[node.zone, node.address, held(node.disks)].filter(Boolean).join(" · ")} `),
    drainButton(node, node.disks),
    forgetButton(node),
  );
  const details = element("details", { className: "card", open }, summary, element("div", { className: "disks" }, ...disks));
  return { details, pictures };
}

function held(disks) {
  const used = sum(disks.map((disk) => disk.used_bytes));
  if (!disks.some((disk) => disk.partitions > 0 && disk.used_bytes === null)) return bytes(used);
  return used ? `at least ${bytes(used)}` : "size unknown";
}

const has = (disks, ...states) => disks.some((disk) => states.includes(disk.state));

/** Counted as the rebuild's card counts. A disk that has failed holds up the drain only until it is rebuilt. */
const toGo = (disks) => sum(disks.map((disk) => disk.partitions + disk.to_hand_over));

const isDrained = (disks) => has(disks, "drained") && !has(disks, "up", "catching-up", "draining") && toGo(disks) === 0;

function drainProgress({ disks, answers }) {
  if (isDrained(disks)) return answers ? " drained: forget it, and then stop it" : ", and is drained: forget it";
  const isLeaving = has(disks, "drained", "draining") && !has(disks, "up", "catching-up");
  const leaving = isLeaving ? disks : disks.filter((disk) => disk.state === "draining");
  return leaving.length ? ` draining, ${counted(toGo(leaving), "partition")} to go` : "";
}

function forgetButton({ name, disks }) {
  const question = `Take ${name} out of the cluster? Stop it afterwards. It joins anew if it is started again.`;
  const forget = async () => {
    let done;
    await ask([paragraph(question)], ["Forget"], async () => (done = await command("forget", { node: name })));
    if (done) await ask([paragraph(done.message)], []);
  };
  return isDrained(disks) ? change("Forget", forget) : "";
}

/** For one of a node's disks, or with no `number` for all. */
function drainButton(node, disks, number) {
  const target = { node: node.name, disk: number?.toString() };
  const what = number === undefined ? `the disks of ${node.name}` : `disk ${number} on ${node.name}`;
  const offer = (label, name, question) => change(label, () => ask([paragraph(question)], [label], () => command(name, target)));
  if (has(disks, "up", "catching-up")) return offer("Drain", "drain", `Move everything off ${what}? Three copies are kept all the while.`);
  return has(disks, "draining", "drained") ? offer("Undrain", "undrain", `Let ${what} fill again?`) : "";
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

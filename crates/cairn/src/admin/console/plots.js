// The last two minutes of traffic, from the growth of each node's counters.

import { bytes, colour, duration, easel, element, find, sum } from "/common.js";

const SAMPLES = 60;
const count = (number) => Math.round(number).toLocaleString();

const rate = (pattern) => (growth, seconds) =>
  sum([...growth].filter(([name]) => pattern.test(name)).map(([, grown]) => grown)) / seconds;

/** The upper bound of the histogram's bucket that holds the quantile. */
const quantile = (operation, share) => (growth) => {
  const buckets = [...growth]
    .filter(([name]) => name.startsWith("request_duration_seconds_bucket") && name.includes(`"${operation}"`))
    .map(([name, grown]) => [parseFloat(/le="([^"]+)"/.exec(name)[1]) || Infinity, grown])
    .sort((a, b) => a[0] - b[0]);
  const total = buckets.at(-1)?.[1];
  return total ? Math.min(60, buckets.find(([, grown]) => grown >= share * total)[0]) : 0;
};

/** For each plot: how its values are written, and its lines' names, colours and sources. */
const PLOTS = [
  ["#requests", count, [
    ["gets", "live", rate(/^requests_total.*"(Get|Head)Object"/)],
    ["puts", "dead", rate(/^requests_total.*"(PutObject|UploadPart)"/)],
    ["deletes", "index", rate(/^requests_total.*"DeleteObjects?"/)],
    ["failed", "failed", rate(/^requests_total.*"5xx"/)],
  ]],
  ["#throughput", bytes, [
    ["sent", "live", rate(/^sent_bytes_total/)],
    ["received", "dead", rate(/^received_bytes_total/)],
  ]],
  ["#latency", duration, [
    ["get p50", "index", quantile("GetObject", 0.5)],
    ["get p99", "live", quantile("GetObject", 0.99)],
    ["put p99", "dead", quantile("PutObject", 0.99)],
  ]],
].map(([selector, format, lines]) => ({
  selector,
  format,
  lines: lines.map(([name, tint, measure]) => ({ name, tint, measure, values: [] })),
}));

let previous = null;

export function showTraffic(vitals) {
  const now = performance.now();
  const growth = new Map();
  for (const [node, { series }] of Object.entries(vitals)) {
    const before = previous?.vitals[node]?.series;
    for (const [name, value] of Object.entries(before ? series : {})) {
      growth.set(name, (growth.get(name) ?? 0) + Math.max(0, value - (before[name] ?? 0)));
    }
  }
  for (const plot of PLOTS) {
    for (const line of previous ? plot.lines : []) {
      line.values = [...line.values, line.measure(growth, (now - previous.now) / 1000)].slice(-SAMPLES);
    }
    draw(plot);
  }
  previous = { vitals, now };
}

function draw({ selector, format, lines }) {
  const { context, width, height } = easel(find(`${selector} canvas`));
  const top = Math.max(0, ...lines.flatMap((line) => line.values));
  const steps = Math.max(10, lines[0].values.length - 1);
  context.lineWidth = 1.5;
  for (const { tint, values } of lines) {
    context.strokeStyle = colour(tint);
    context.beginPath();
    values.forEach((value, nth) => context.lineTo((nth * width) / steps, height - 1 - (value / (top || 1)) * (height - 16)));
    context.stroke();
  }
  context.fillStyle = getComputedStyle(find(`${selector} .legend`)).color;
  context.fillText(format(top), 0, 9);
  const legend = ({ name, tint, values }) => element("span", { className: tint }, `${name} ${format(values.at(-1) ?? 0)}`);
  find(`${selector} .legend`).replaceChildren(...lines.map(legend));
}

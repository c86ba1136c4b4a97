// The distributions of dropout and publication latency over the fleet, in one interval.

import { createAxis, getColor, renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { computeDropoutPercent, DROPOUT_LIMIT_PERCENT, NEAR_LIMIT_PERCENT } from "./totals.js";

/** Each bin is one percent wide, except that the last has no upper bound. */
const BIN_COUNT = 16;

/** @param {Total[]} totals */
export function renderDropout(totals) {
  /** @type {number[]} */
  const counts = new Array(BIN_COUNT).fill(0);
  for (const percent of totals.map(computeDropoutPercent)) {
    // A total exactly at the limit is published, so it belongs left of the line.
    if (percent !== null)
      counts[percent === DROPOUT_LIMIT_PERCENT ? percent - 1 : Math.min(Math.floor(percent), BIN_COUNT - 1)]++;
  }
  const bands = [
    { color: "published", from: 0, to: NEAR_LIMIT_PERCENT },
    { color: "near-limit", from: NEAR_LIMIT_PERCENT, to: DROPOUT_LIMIT_PERCENT },
    { color: "withheld", from: DROPOUT_LIMIT_PERCENT, to: BIN_COUNT },
  ];
  const maximum = Math.max(10, 2 * totals.length);
  renderChart(getElement("dropout-chart"), {
    data: [
      counts.map((_, bin) => bin + 0.5),
      ...bands.map(({ from, to }) => counts.map((count, bin) => (count > 0 && from <= bin && bin < to ? count : null))),
    ],
    series: bands.map(({ color }) => ({
      fill: getColor(color),
      width: 0,
      paths: uPlot.paths.bars?.({ size: [0.82] }),
    })),
    // On a logarithmic scale, one neighborhood stays visible beside thousands.
    scales: { x: { time: false, range: [0, BIN_COUNT] }, y: { distr: 3, range: () => [0.5, maximum] } },
    xAxis: { ...createAxis((percent) => (percent === BIN_COUNT - 1 ? "≥ " : "") + formatPercent(percent)), incrs: [5] },
    yAxis: {
      ...createAxis(formatCount),
      size: 46,
      splits: [1, 10, 100, 1e3, 1e4].filter((tick) => tick <= maximum),
      filter: (_, ticks) => ticks,
    },
    thresholds: [
      { axis: "x", value: DROPOUT_LIMIT_PERCENT, label: `${DROPOUT_LIMIT_PERCENT}% limit`, color: "withheld" },
    ],
    describePoint: (bin) =>
      `${bin}% ${bin === BIN_COUNT - 1 ? "or more" : `to ${bin + 1}%`} missing\nNeighborhoods: ${formatCount(counts[bin])}`,
  });
}

/**
 * @param {Total[]} totals
 * @returns {number[]} the seconds from the close to each publication, ascending
 */
export function listLatencies(totals) {
  return totals
    .filter((total) => total.status === "published")
    .map((total) => Math.max(0, Date.parse(total.settled_at ?? "") - Date.parse(total.interval_end)) / 1000)
    .sort((first, second) => first - second);
}

/**
 * @param {Info} info
 * @param {Total[]} totals
 */
export function renderLatency(info, totals) {
  const latencies = listLatencies(totals);
  const end = 1.05 * Math.max(info.deadline_ms / 1000, latencies.at(-1) ?? 0);
  const countByLatency = new Map([[0, 0]]);
  for (const [index, latency] of latencies.entries()) countByLatency.set(latency, index + 1);
  countByLatency.set(end, latencies.length);
  const [seconds, counts] = [[...countByLatency.keys()], [...countByLatency.values()]];
  renderChart(getElement("latency-chart"), {
    data: [seconds, counts.map((count) => (100 * count) / Math.max(1, totals.length))],
    series: [
      {
        stroke: getColor("accent"),
        fill: `${getColor("accent")}1f`,
        width: 2,
        paths: uPlot.paths.stepped?.({ align: 1 }),
      },
    ],
    scales: { x: { time: false, range: [0, end] }, y: { range: [0, 114] } },
    xAxis: createAxis(formatDuration),
    yAxis: { ...createAxis(formatPercent), size: 46 },
    thresholds: [
      { axis: "x", value: info.cutoff_ms / 1000, label: "cutoff", color: "muted" },
      { axis: "x", value: info.deadline_ms / 1000, label: "deadline", color: "withheld" },
    ],
    describePoint: (index) =>
      `${formatDuration(seconds[index])} after the close\n${formatCount(counts[index])} of ${formatCount(totals.length)} published`,
  });
}

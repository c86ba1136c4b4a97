// The distributions of dropout and publication latency over the fleet, in one interval.

import { createAxis, getColor, renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { formatCount, formatDuration, formatPercent } from "./format.js";
import { STATE_TITLES } from "./totals.js";

/** Each bin is one percent wide and includes its upper bound, as a limit does. The last has no upper bound. */
const BIN_COUNT = 16;
/** The parts of a bar, from its top. */
const BAR_STATES = /** @type {const} */ (["published", "near-limit", "provisional", "withheld"]);
/** The latency axis ends at this multiple of the highest deadline, because a late total can take days. */
const MAX_DEADLINE_MULTIPLE = 2;

/**
 * @param {number[]} values of the neighborhoods' own setting
 * @param {string} name
 * @param {(value: number) => string} formatValue
 * @param {string} color
 * @returns {import("./chart.js").Threshold[]} one line if the values are equal, and otherwise one at each extreme
 */
function markExtremes(values, name, formatValue, color) {
  const distinct = [...new Set(values)].sort((first, second) => first - second);
  const extremes = distinct.length > 1 ? [distinct[0], distinct[distinct.length - 1]] : distinct;
  return extremes.map((value, index) => {
    const prefix = extremes.length > 1 ? ["min ", "max "][index] : "";
    return { value, color, label: `${prefix}${name} ${formatValue(value)}` };
  });
}

/**
 * Draws a chart, and names its thresholds for a screen reader.
 * @param {string} id
 * @param {import("./chart.js").Chart} chart
 */
function renderDistribution(id, chart) {
  renderChart(getElement(id), chart);
  getElement(id).ariaDescription = (chart.thresholds ?? []).map(({ label }) => label).join(", ");
}

/** @param {AssessedTotal[]} totals */
export function renderDropout(totals) {
  const bins = Array.from({ length: BIN_COUNT }, () => BAR_STATES.map(() => 0));
  for (const { dropoutPercent, state } of totals) {
    if (dropoutPercent === null || state === "pending" || state === "overdue") continue;
    bins[Math.max(0, Math.min(Math.ceil(dropoutPercent), BIN_COUNT) - 1)][BAR_STATES.indexOf(state)]++;
  }
  const sumCounts = (/** @type {number[]} */ counts) => counts.reduce((sum, count) => sum + count, 0);
  const maximum = Math.max(10, 2 * totals.length);
  const limits = totals.flatMap((total) => (total.limits ? [total.limits.max_missing_permille / 10] : []));
  renderDistribution("dropout-chart", {
    data: [
      bins.map((_, bin) => bin + 0.5),
      ...BAR_STATES.map((_, part) => bins.map((counts) => (counts[part] > 0 ? sumCounts(counts.slice(part)) : null))),
    ],
    series: BAR_STATES.map((state) => ({
      fill: getColor(state),
      width: 0,
      paths: uPlot.paths.bars?.({ size: [0.82] }),
    })),
    // On a logarithmic scale, one neighborhood stays visible beside thousands.
    scales: { x: { time: false, range: [0, BIN_COUNT] }, y: { distr: 3, range: () => [0.5, maximum] } },
    xAxis: { ...createAxis((percent) => (percent === BIN_COUNT - 1 ? "> " : "") + formatPercent(percent)), incrs: [5] },
    yAxis: {
      ...createAxis(formatCount),
      size: 46,
      splits: [1, 10, 100, 1e3, 1e4].filter((tick) => tick <= maximum),
      filter: (_, ticks) => ticks,
    },
    thresholds: markExtremes(limits, "limit", formatPercent, "withheld"),
    describePoint: (bin) =>
      [
        `${bin === 0 ? "" : "Over "}${bin}%${bin === BIN_COUNT - 1 ? "" : ` to ${bin + 1}%`} missing`,
        `Neighborhoods: ${formatCount(sumCounts(bins[bin]))}`,
        ...bins[bin].flatMap((count, part) =>
          count ? `${STATE_TITLES[BAR_STATES[part]]}: ${formatCount(count)}` : [],
        ),
      ].join("\n"),
  });
}

/**
 * @param {AssessedTotal[]} totals
 * @returns {number[]} the seconds from the close to each publication, ascending
 */
export function listLatencies(totals) {
  return totals.flatMap((total) => total.latencySeconds ?? []).sort((first, second) => first - second);
}

/**
 * @param {Info} info
 * @param {AssessedTotal[]} totals
 */
export function renderLatency(info, totals) {
  const cutoffs = totals.map((total) => total.thresholds.cutoff_ms / 1000);
  const deadlines = totals.map((total) => total.thresholds.deadline_ms / 1000);
  const highestDeadline = Math.max(0, ...new Set(deadlines)) || info.deadline_ms / 1000;
  const latencies = listLatencies(totals).filter((latency) => latency <= MAX_DEADLINE_MULTIPLE * highestDeadline);
  const end = 1.05 * Math.max(highestDeadline, latencies.at(-1) ?? 0);
  const countByLatency = new Map([[0, 0]]);
  for (const [index, latency] of latencies.entries()) countByLatency.set(latency, index + 1);
  countByLatency.set(end, latencies.length);
  const [seconds, counts] = [[...countByLatency.keys()], [...countByLatency.values()]];
  renderDistribution("latency-chart", {
    data: [seconds, counts.map((count) => (100 * count) / Math.max(1, totals.length))],
    series: [
      {
        stroke: getColor("accent"),
        fill: `${getColor("accent")}1f`,
        width: 2,
        paths: uPlot.paths.stepped?.({ align: 1 }),
      },
    ],
    scales: { x: { time: false, range: [0, end] }, y: { range: [0, 128] } },
    xAxis: createAxis(formatDuration),
    yAxis: { ...createAxis(formatPercent), size: 46, splits: [0, 25, 50, 75, 100] },
    thresholds: [
      ...markExtremes(cutoffs, "cutoff", formatDuration, "muted"),
      ...markExtremes(deadlines, "deadline", formatDuration, "withheld"),
    ],
    describePoint: (index) =>
      `${formatDuration(seconds[index])} after the close\n${formatCount(counts[index])} of ${formatCount(totals.length)} published`,
  });
}

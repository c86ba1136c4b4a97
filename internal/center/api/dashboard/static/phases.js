// The load of each phase of a neighborhood, a feeder or a substation, and their imbalance.

import { fetchRows, ignoreNotFound } from "./api.js";
import { createAxis, getColor, renderChart } from "./chart.js";
import { getElement } from "./dom.js";
import { computeLoad, formatEnergy, formatInterval, formatLoad, formatPercent, formatQuantity } from "./format.js";
import { parseInterval } from "./totals.js";

/** @typedef {import("./snapshot.js").Snapshot} Snapshot */

/**
 * @typedef {object} PhaseStep
 * @property {Map<string, number>} wattHours by phase
 * @property {number} unsplitCount the published totals that have no subtotals by phase
 */

const PHASES = ["A", "B", "C"];

/**
 * @param {Group} group
 * @param {Record<string, string>} range
 * @returns {Promise<PhaseRollup[] | null>} null for a neighborhood, whose totals have its phases, and for the fleet
 */
export async function fetchPhases({ kind, name }, range) {
  if (kind !== "feeder" && kind !== "substation") return null;
  const query = { ...range, [kind]: name, group_by: kind, subtotals: "phase", missing: "false" };
  return fetchRows("rollups", query).catch(ignoreNotFound);
}

/** @type {(snapshot: Snapshot) => Map<number, PhaseStep>} */
function indexPhaseSteps({ info, view, history, phases }) {
  /** @type {Map<number, PhaseStep>} */
  const steps = new Map();
  /** @type {(start: string, label: string, wattHours: number | null, unsplitCount: number) => void} */
  const addValue = (start, label, wattHours, unsplitCount) => {
    const interval = parseInterval(info, start);
    const step = steps.get(interval) ?? { wattHours: new Map(), unsplitCount: 0 };
    if (label && wattHours !== null) step.wattHours.set(label, wattHours);
    steps.set(interval, { ...step, unsplitCount: Math.max(step.unsplitCount, unsplitCount) });
  };
  for (const row of phases ?? []) addValue(row.period_start, row.label, row.published_wh, row.unsplit_count);
  for (const row of view.group.kind === "neighborhood" ? /** @type {Total[]} */ (history ?? []) : []) {
    for (const { label, total_wh } of (row.subtotals_by === "phase" && row.subtotals) || [])
      addValue(row.interval_start, label, total_wh, row.subtotals_reason ? 1 : 0);
  }
  return steps;
}

/**
 * Returns the largest distance of a phase from the mean, as a percentage of the mean magnitude. That stays finite
 * where one phase exports what another imports.
 * @param {PhaseStep | undefined} step
 * @returns {number | null}
 */
function computeImbalance(step) {
  const values = [...(step?.wattHours.values() ?? [])];
  const computeMean = (/** @type {number[]} */ list) => list.reduce((sum, value) => sum + value, 0) / list.length;
  const [mean, magnitude] = [computeMean(values), computeMean(values.map(Math.abs))];
  return magnitude > 0 ? (100 * Math.max(...values.map((value) => Math.abs(value - mean)))) / magnitude : null;
}

/** @type {(info: Info, step: PhaseStep | undefined) => string} */
function describePhases(info, step) {
  if (!step?.wattHours.size)
    return step?.unsplitCount ? "No phases: a total was published without them." : "No phases are published.";
  const lines = [...step.wattHours].map(([phase, wattHours]) => `Phase ${phase}: ${formatEnergy(info, wattHours)}`);
  lines.push(`Imbalance: ${formatPercent(computeImbalance(step))}`);
  if (step.unsplitCount > 0) lines.push(`Not included: ${formatQuantity(step.unsplitCount, "total")} without phases`);
  return lines.join("\n");
}

/**
 * Draws the phases under the load curve, or hides them if the range has none.
 * @param {Snapshot} snapshot
 * @param {number[]} intervals those of the load curve
 * @param {Omit<import("./chart.js").Chart, "series" | "scales" | "yAxis" | "describePoint">} frame its times, axis
 *   and interactions, with two points for each interval
 * @param {number | undefined} selectedInterval
 */
export function renderPhases(snapshot, intervals, frame, selectedInterval) {
  const { info } = snapshot;
  const steps = indexPhaseSteps(snapshot);
  const phases = PHASES.filter((phase) => [...steps.values()].some((step) => step.wattHours.has(phase)));
  getElement("phases").hidden = phases.length === 0;
  if (phases.length === 0) return;
  const listPoints = (/** @type {(step: PhaseStep | undefined) => number | null} */ getValue) =>
    intervals.flatMap((interval) => Array(2).fill(getValue(steps.get(interval))));
  const describePoint = (/** @type {number} */ index) => {
    const interval = intervals[Math.floor(index / 2)];
    return `${formatInterval(info, interval)}\n${describePhases(info, steps.get(interval))}`;
  };
  const [times] = frame.data;
  renderChart(getElement("phase-chart"), {
    ...frame,
    describePoint,
    data: [
      times,
      ...phases.map((phase) => listPoints((step) => computeLoad(info, step?.wattHours.get(phase) ?? null))),
    ],
    series: phases.map((phase) => ({ stroke: getColor(`phase-${phase.toLowerCase()}`), width: 1.5 })),
    scales: { y: { range: (_, minimum, maximum) => [Math.min(0, 1.1 * minimum), Math.max(1, 1.1 * maximum)] } },
    xAxis: { ...frame.xAxis, ...createAxis(() => ""), size: 0 },
    yAxis: createAxis((load) => formatLoad(info, load)),
  });
  renderChart(getElement("imbalance-chart"), {
    ...frame,
    describePoint,
    data: [times, listPoints(computeImbalance)],
    series: [{ stroke: getColor("muted"), fill: `${getColor("muted")}33`, width: 1 }],
    scales: { y: { range: (_, _minimum, maximum) => [0, Math.max(1, 1.15 * maximum)] } },
    yAxis: { ...createAxis(formatPercent), space: 18 },
  });
  getElement("phase-readout").textContent = describePhases(info, steps.get(selectedInterval ?? Number.NaN));
}

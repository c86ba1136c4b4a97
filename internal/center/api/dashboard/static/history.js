// The load and dropout curves of a neighborhood, a feeder, a substation or the fleet.

import { fetchRows, RequestError, sendRequest } from "./api.js";
import { createAxis, getColor, renderChart } from "./chart.js";
import { createElement, getElement, linkGroup, updateChildren } from "./dom.js";
import { formatCount, formatInterval, formatLoad, formatPercent } from "./format.js";
import {
  computeDropoutPercent,
  computeLoad,
  computePercent,
  DROPOUT_LIMIT_PERCENT,
  describeTotal,
  parseInterval,
} from "./totals.js";

/**
 * One interval of a curve.
 * @typedef {object} Step
 * @property {number} interval
 * @property {number | null} load of the published totals
 * @property {Total["status"]} status published only if every total is
 * @property {number | null} dropoutPercent
 * @property {string} description
 * @property {Site} [site] of a neighborhood
 */

/**
 * @param {Group} group
 * @param {Record<string, string>} parameters
 * @returns {[path: string, parameters: Record<string, string>]}
 */
function buildQuery({ kind, name }, parameters) {
  if (kind === "neighborhood") return ["totals", { ...parameters, neighborhood: name }];
  return ["rollups", { ...parameters, group_by: kind, ...(kind === "fleet" ? {} : { [kind]: name }) }];
}

/**
 * @param {Info} info
 * @param {Group} group
 * @param {Record<string, string>} range
 * @returns {Promise<Step[] | null>} null if group does not exist
 */
export async function fetchHistory(info, group, range) {
  try {
    /** @type {(Total | Rollup)[]} */
    const rows = await fetchRows(
      ...buildQuery(group, group.kind === "neighborhood" ? range : { ...range, missing: "false" }),
    );
    return rows.map((row) => ("status" in row ? convertTotal(info, row) : convertRollup(info, row)));
  } catch (error) {
    if (error instanceof RequestError && error.status === 404) return null;
    throw error;
  }
}

/** @type {(info: Info, total: Total) => Step} */
function convertTotal(info, total) {
  return {
    interval: parseInterval(info, total.interval_start),
    load: computeLoad(info, total.total_wh),
    status: total.status,
    dropoutPercent: computeDropoutPercent(total),
    description: describeTotal(info, total),
    site: total,
  };
}

/** @type {(info: Info, rollup: Rollup) => Step} */
function convertRollup(info, rollup) {
  const load = computeLoad(info, rollup.published_wh);
  const gapStatus = rollup.withheld_count > 0 ? "withheld" : "pending";
  const gaps = `Lacks ${formatCount(rollup.withheld_count)} withheld and ${formatCount(rollup.pending_count)} pending of`;
  return {
    interval: parseInterval(info, rollup.period_start),
    load,
    status: rollup.complete ? "published" : gapStatus,
    dropoutPercent: computePercent(rollup.enrolled_count - rollup.included_count, rollup.enrolled_count),
    description: [
      `${formatLoad(info, load)}, from ${formatPercent(rollup.coverage_percent)} of the meters`,
      `${rollup.complete ? "Sum of all" : gaps} ${formatCount(rollup.expected_count)} totals`,
    ].join("\n"),
  };
}

/**
 * @param {Group} group
 * @param {Record<string, string>} range
 */
export async function downloadHistory(group, range) {
  const response = await sendRequest(...buildQuery(group, { ...range, format: "csv" }));
  const link = createElement("a", "");
  link.href = URL.createObjectURL(await response.blob());
  link.download = `${group.name || group.kind}.csv`;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * @param {Group} group
 * @param {Site | undefined} site that of group, if it is a neighborhood
 */
function renderTitle(group, site) {
  const title = createElement("span", "", "Net load: ");
  const appendLink = (/** @type {Group["kind"]} */ kind, name = "") =>
    title.append(linkGroup(createElement("button", "", `${kind} ${name}`.trim()), { kind, name }), " › ");
  if (group.kind !== "fleet") appendLink("fleet");
  if (site?.substation) appendLink("substation", site.substation);
  if (site?.feeder) appendLink("feeder", site.feeder);
  title.append(`${group.kind} ${site?.name ?? group.name}`.trim());
  updateChildren(getElement("history-title"), [title]);
}

/**
 * @param {Info} info
 * @param {Group} group
 * @param {Step[] | null} fetchedSteps null if group does not exist
 * @param {(time: number) => void} selectTime
 */
export function renderHistory(info, group, fetchedSteps, selectTime) {
  const steps = fetchedSteps ?? [];
  renderTitle(group, steps.at(-1)?.site);
  const intervalSeconds = info.interval_ms / 1000;
  // Two points for each interval give it its full width, also between two gaps.
  const times = steps.flatMap(({ interval }) => [interval * intervalSeconds, (interval + 0.999) * intervalSeconds]);
  const listPoints = (/** @type {(step: Step) => number | null} */ getValue) =>
    steps.flatMap((step) => [getValue(step), getValue(step)]);
  const getStep = (/** @type {number} */ pointIndex) => steps[Math.floor(pointIndex / 2)];
  const xAxis = { ...createTimeAxis(steps.length * intervalSeconds), space: 90 };
  const accent = getColor("accent");
  /** @type {Pick<import("./chart.js").Chart, "describePoint" | "selectPoint" | "pointsPerValue">} */
  const interactions = {
    describePoint: (index) => `${formatInterval(info, getStep(index).interval)}\n${getStep(index).description}`,
    selectPoint: (index) => selectTime(Math.ceil(getStep(index).interval * info.interval_ms)),
    pointsPerValue: 2,
  };
  renderChart(getElement("load-chart"), {
    ...interactions,
    data: [
      times,
      listPoints((step) => step.load),
      listPoints((step) => (step.status === "published" ? step.load : null)),
    ],
    series: [
      { stroke: accent, width: 1, dash: [3, 3] },
      { stroke: accent, width: 2, fill: `${accent}1f` },
    ],
    scales: { y: { range: (_, minimum, maximum) => [Math.min(0, 1.1 * minimum), Math.max(1, 1.1 * maximum)] } },
    xAxis: { ...xAxis, ...createAxis(() => ""), size: 0 },
    yAxis: createAxis((load) => formatLoad(info, load)),
    drawBackground: (plot) => drawGaps(plot, steps, intervalSeconds),
  });
  renderChart(getElement("missing-chart"), {
    ...interactions,
    data: [times, listPoints((step) => step.dropoutPercent)],
    series: [{ stroke: getColor("muted"), fill: `${getColor("muted")}33`, width: 1 }],
    scales: { y: { range: (_, _minimum, maximum) => [0, Math.max(1.3 * DROPOUT_LIMIT_PERCENT, 1.05 * maximum)] } },
    xAxis,
    yAxis: { ...createAxis(formatPercent), space: 18 },
    thresholds: [
      {
        axis: "y",
        value: DROPOUT_LIMIT_PERCENT,
        label: `missing meters${group.kind === "neighborhood" ? "" : " in published totals"}: ${DROPOUT_LIMIT_PERCENT}% limit`,
        color: "withheld",
      },
    ],
  });
  getElement("history-note").textContent = fetchedSteps
    ? describeSteps(steps)
    : `No ${group.kind} is named “${group.name}”. Search for a part of its name.`;
}

/** @type {(steps: Step[]) => string} */
function describeSteps(steps) {
  if (steps.length === 0) return "No meter was enrolled in this range. Choose another time.";
  const gapCount = steps.filter((step) => step.load === null).length;
  const partialCount = steps.filter((step) => step.status !== "published").length - gapCount;
  return (
    `Of ${steps.length} intervals, ${gapCount} without a total (shaded) and ${partialCount} with a partial sum ` +
    "(dashed). Click one, or use the arrow keys and Enter, to go to that time."
  );
}

/**
 * @param {number} spanSeconds
 * @returns {import("uplot").Axis}
 */
function createTimeAxis(spanSeconds) {
  const format = new Intl.DateTimeFormat(undefined, {
    weekday: spanSeconds > 86_400 ? "short" : undefined,
    hour: "2-digit",
    minute: "2-digit",
    second: spanSeconds < 1200 ? "2-digit" : undefined,
    hourCycle: "h23",
  });
  return createAxis((seconds) => format.format(1000 * seconds));
}

/**
 * Shades each interval that has no total, and underlines each that lacks some.
 * @param {import("uplot")} plot
 * @param {Step[]} steps
 * @param {number} intervalSeconds
 */
function drawGaps(plot, steps, intervalSeconds) {
  const { ctx: context, bbox: box } = plot;
  const colors = { withheld: getColor("withheld"), pending: getColor("overdue") };
  context.save();
  for (const { interval, load, status } of steps) {
    if (status === "published") continue;
    const [left, right] = [interval, interval + 1].map((edge) =>
      Math.round(plot.valToPos(edge * intervalSeconds, "x", true)),
    );
    const height = load === null ? box.height : 4 * devicePixelRatio;
    context.fillStyle = colors[status] + (load === null ? "33" : "");
    context.fillRect(left, box.top + box.height - height, Math.max(1, right - left), height);
  }
  context.restore();
}

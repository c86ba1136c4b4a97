// The load and dropout curves of a neighborhood, a feeder, a substation or the fleet.

import { createAxis, getColor, renderChart } from "./chart.js";
import { describeLifetime, findNeighborhood } from "./directory.js";
import { createElement, getElement, linkGroup, linkTime, updateChildren } from "./dom.js";
import { formatInterval, formatLoad, formatPercent } from "./format.js";
import { renderPhases } from "./phases.js";
import { listSteps } from "./steps.js";
import { parseInterval } from "./totals.js";

/** @typedef {import("./steps.js").Step} Step */
/** @typedef {import("./snapshot.js").Snapshot} Snapshot */

/**
 * The interval that was tapped, which stays in the readout while the live view moves on.
 * @type {{ interval: number, viewKey: string } | undefined}
 */
let tapped;

/**
 * @param {Snapshot} snapshot
 * @param {(time: number) => void} selectTime
 */
export function renderHistory(snapshot, selectTime) {
  const { info, view } = snapshot;
  const steps = listSteps(snapshot);
  const viewKey = JSON.stringify(view);
  const tappedStep = tapped?.viewKey === viewKey ? steps.find((step) => step.interval === tapped?.interval) : undefined;
  const intervalSeconds = info.interval_ms / 1000;
  // Two points for each interval give it its full width, also between two gaps.
  const times = steps.flatMap(({ interval }) => [interval * intervalSeconds, (interval + 0.999) * intervalSeconds]);
  const listPoints = (/** @type {(step: Step) => number | null} */ getValue) =>
    steps.flatMap((step) => [getValue(step), getValue(step)]);
  const getStep = (/** @type {number} */ pointIndex) => steps[Math.floor(pointIndex / 2)];
  const xAxis = { ...createTimeAxis(steps.length * intervalSeconds), space: 90 };
  const accent = getColor("accent");
  /** @type {import("./chart.js").Threshold[]} */
  const markers = tappedStep
    ? [{ value: (tappedStep.interval + 0.5) * intervalSeconds, label: "", color: "text" }]
    : [];
  const createTapHandler = (/** @type {string} */ readoutID) => (/** @type {number} */ index) => {
    tapped = { interval: getStep(index).interval, viewKey };
    renderHistory(snapshot, selectTime);
    getElement(readoutID).scrollIntoView({ block: "nearest" });
  };
  /** @type {Pick<import("./chart.js").Chart, "describePoint" | "selectPoint" | "tapPoint" | "pointsPerValue">} */
  const interactions = {
    describePoint: (index) => `${formatInterval(info, getStep(index).interval)}\n${getStep(index).description}`,
    selectPoint: (index) => selectTime(Math.ceil(getStep(index).interval * info.interval_ms)),
    tapPoint: createTapHandler("history-readout"),
    pointsPerValue: 2,
  };
  renderChart(getElement("load-chart"), {
    ...interactions,
    data: [
      times,
      listPoints((step) => step.load),
      listPoints((step) => (step.state === "published" ? step.load : null)),
    ],
    series: [
      { stroke: accent, width: 1, dash: [3, 3] },
      { stroke: accent, width: 2, fill: `${accent}1f` },
    ],
    scales: { y: { range: (_, minimum, maximum) => [Math.min(0, 1.1 * minimum), Math.max(1, 1.1 * maximum)] } },
    xAxis: { ...xAxis, ...createAxis(() => ""), size: 0 },
    yAxis: createAxis((load) => formatLoad(info, load)),
    thresholds: markers,
    drawBackground: (plot) => drawGaps(plot, steps, intervalSeconds),
  });
  renderChart(getElement("missing-chart"), {
    ...interactions,
    data: [times, listPoints((step) => step.dropoutPercent), listPoints((step) => step.limitPercent)],
    series: [
      { stroke: getColor("muted"), fill: `${getColor("muted")}33`, width: 1 },
      { stroke: getColor("withheld"), width: 1, dash: [4, 3] },
    ],
    scales: { y: { range: (_, _minimum, maximum) => [0, Math.max(1, 1.15 * maximum)] } },
    xAxis,
    yAxis: { ...createAxis(formatPercent), space: 18 },
    thresholds: markers,
  });
  const selectedStep = tappedStep ?? steps.at(-1);
  const intervals = steps.map((step) => step.interval);
  renderPhases(
    snapshot,
    intervals,
    { ...interactions, tapPoint: createTapHandler("phase-readout"), data: [times], xAxis, thresholds: markers },
    selectedStep?.interval,
  );
  renderTitle(snapshot, steps);
  renderReadout(snapshot, selectedStep);
  getElement("missing-title").textContent = describeLimit(view.group, steps);
  getElement("history-note").textContent = snapshot.history
    ? describeSteps(steps)
    : `No ${view.group.kind} is named “${view.group.name}”. Search for a part of its name.`;
}

/** @type {(snapshot: Snapshot, steps: Step[]) => void} */
function renderTitle({ info, directory, view: { group } }, steps) {
  const neighborhood = findNeighborhood(directory, group);
  const site = steps.findLast((step) => step.site)?.site ?? neighborhood;
  const title = createElement("span", "", "Net load: ");
  const appendLink = (/** @type {Group["kind"]} */ kind, name = "") =>
    title.append(linkGroup(createElement("button", "", `${kind} ${name}`.trim()), { kind, name }), " › ");
  if (group.kind !== "fleet") appendLink("fleet");
  if (site?.substation) appendLink("substation", site.substation);
  if (site?.feeder) appendLink("feeder", site.feeder);
  title.append(`${group.kind} ${site?.name ?? group.name}`.trim());
  const lifetime = describeLifetime(info, neighborhood);
  if (lifetime) title.append(" ", createElement("span", "badge absent", lifetime));
  updateChildren(getElement("history-title"), [title]);
}

/**
 * Shows the exact values of step as text.
 * @param {Snapshot} snapshot
 * @param {Step | undefined} step
 */
function renderReadout({ info, directory, view, interval }, step) {
  const createButton = (/** @type {string} */ label, /** @type {number} */ target) =>
    linkTime(createElement("button", "", label), Math.ceil(target * info.interval_ms));
  const children = [];
  if (step) {
    const heading = createElement("strong", "", formatInterval(info, step.interval));
    children.push(createElement("p", "", heading, `\n${step.description}`));
  }
  const end = findNeighborhood(directory, view.group)?.last_interval_end;
  if (step && step.interval !== interval) children.push(createButton("Go to this time", step.interval));
  else if (end && parseInterval(info, end) <= interval)
    children.push(createButton("Go to its last total", parseInterval(info, end) - 1));
  updateChildren(getElement("history-readout"), children);
}

/** @type {(group: Group, steps: Step[]) => string} */
function describeLimit(group, steps) {
  if (group.kind !== "neighborhood") return "Missing meters in the published totals";
  const limit = steps.findLast((step) => step.limitPercent !== null)?.limitPercent ?? null;
  return limit === null ? "Missing meters" : `Missing meters, and the limit of ${formatPercent(limit)} (dashed)`;
}

/** @type {(allSteps: Step[]) => string} */
function describeSteps(allSteps) {
  const steps = allSteps.filter((step) => step.state !== "absent");
  if (steps.length === 0) return "No meter was enrolled in this range. Choose another time.";
  const gapCount = steps.filter((step) => step.load === null).length;
  const partialCount = steps.filter((step) => step.state !== "published").length - gapCount;
  const hint = matchMedia("(pointer: coarse)").matches
    ? "Tap one to read it."
    : "Click one, or use the arrow keys and Enter, to go to that time.";
  return `Of ${steps.length} intervals, ${gapCount} without a total (shaded) and ${partialCount} with a partial sum (dashed). ${hint}`;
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
  const colors = {
    withheld: getColor("withheld"),
    provisional: getColor("provisional"),
    pending: getColor("overdue"),
    absent: getColor("pending"),
  };
  context.save();
  for (const { interval, load, state } of steps) {
    if (state === "published") continue;
    const [left, right] = [interval, interval + 1].map((edge) =>
      Math.round(plot.valToPos(edge * intervalSeconds, "x", true)),
    );
    const fillColumn = (/** @type {string} */ color, /** @type {number} */ height) => {
      context.fillStyle = color;
      context.fillRect(left, box.top + box.height - height, Math.max(1, right - left), height);
    };
    if (load === null) fillColumn(`${colors[state]}40`, box.height);
    fillColumn(colors[state], 4 * devicePixelRatio);
  }
  context.restore();
}

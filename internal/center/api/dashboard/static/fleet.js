// One interval of the whole fleet: the summary and the grid.

import { listLatencies } from "./distributions.js";
import { createElement, getElement, renderCellGrid, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatLoad, formatPercent } from "./format.js";
import { classifyTotal, computeLoad, computePercent, describeTotal } from "./totals.js";

const GRID_HEIGHT = 270;

/**
 * @param {Info} info
 * @param {Total[]} totals
 * @param {Overdue[]} overdue of all intervals
 */
export function renderSummary(info, totals, overdue) {
  const { published = [], withheld = [], pending = [] } = Object.groupBy(totals, (total) => total.status);
  const sumField = (/** @type {"total_wh" | "included_count" | "enrolled_count"} */ field) =>
    totals.reduce((sum, total) => sum + (total[field] ?? 0), 0);
  const overdueCount = overdue.reduce((sum, entry) => sum + entry.interval_count, 0);
  const missingCount = totals.length - published.length;
  const latencies = listLatencies(totals);
  const formatQuantile = (/** @type {number} */ quantile) =>
    formatDuration(latencies[Math.ceil(quantile * latencies.length) - 1] ?? null);
  const figures = [
    [
      "Net load",
      formatLoad(info, computeLoad(info, published.length > 0 ? sumField("total_wh") : null)),
      missingCount > 0
        ? `lacks ${formatCount(missingCount)} of ${formatCount(totals.length)} totals`
        : "mean over the interval",
    ],
    [
      "Published",
      formatCount(published.length),
      `of ${formatCount(totals.length)}, with ${formatCount(pending.length)} pending`,
    ],
    ["Withheld", formatCount(withheld.length), "final, never estimated", withheld.length > 0 ? "withheld" : ""],
    ["Overdue now", formatCount(overdueCount), "totals past their deadline", overdueCount > 0 ? "overdue" : ""],
    [
      "Coverage",
      formatPercent(
        published.length > 0 ? computePercent(sumField("included_count"), sumField("enrolled_count")) : null,
      ),
      `${formatCount(sumField("included_count"))} of ${formatCount(sumField("enrolled_count"))} meters`,
    ],
    ["Publication latency, p99", formatQuantile(0.99), `median ${formatQuantile(0.5)}, max ${formatQuantile(1)}`],
  ];
  updateChildren(
    getElement("summary"),
    figures.map(([title, value, note, state = ""]) =>
      createElement(
        "div",
        "card",
        createElement("h2", "note", title),
        createElement("strong", state, value),
        createElement("p", "note", note),
      ),
    ),
  );
}

/**
 * @param {Info} info
 * @param {Total[]} totals
 * @param {Overdue[]} overdue
 * @param {Group} selected
 */
export function renderFleetGrid(info, totals, overdue, selected) {
  const overdueIDs = new Set(overdue.map((entry) => entry.neighborhood));
  const grid = getElement("fleet-grid");
  if (totals.length === 0) {
    updateChildren(grid, [createElement("p", "note", "No neighborhood is enrolled in this interval.")]);
    return;
  }
  /** @type {(total: Total) => import("./dom.js").Cell} */
  const createCell = (total) => ({
    label: total.name,
    detail: total.status === "published" ? formatLoad(info, computeLoad(info, total.total_wh)) : total.status,
    block: total.feeder,
    className:
      classifyTotal(total, overdueIDs) +
      (selected.kind !== "fleet" && total[selected.kind] === selected.name ? " selected" : ""),
    tooltip: `${total.name}${total.feeder && ` on feeder ${total.feeder}`}\n${describeTotal(info, total)}`,
    group: { kind: "neighborhood", name: total.neighborhood },
  });
  renderCellGrid(grid, totals.map(createCell), GRID_HEIGHT);
}

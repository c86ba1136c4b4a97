// One interval of the whole fleet: the summary and the grid.

import { listLatencies } from "./distributions.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { computeLoad, formatCount, formatDuration, formatLoad, formatPercent } from "./format.js";
import { renderCellGrid } from "./grid.js";
import { computePercent, describeTotal, listOtherProvisional } from "./totals.js";

const GRID_HEIGHT = 270;
const OVERDUE_TITLE = "Overdue now";

/**
 * @param {import("./snapshot.js").Snapshot} snapshot
 * @param {AssessedTotal[]} totals
 */
export function renderSummary({ info, overdue, provisional, failures }, totals) {
  const { published = [], withheld = [], pending = [] } = Object.groupBy(totals, (total) => total.status);
  const sumField = (/** @type {"total_wh" | "included_count" | "enrolled_count"} */ field) =>
    totals.reduce((sum, total) => sum + (total[field] ?? 0), 0);
  const countTotals = (/** @type {Overdue[]} */ entries) =>
    entries.reduce((sum, entry) => sum + entry.interval_count, 0);
  const overdueCount = failures.has("overdue totals") ? null : countTotals(overdue);
  const otherCount = countTotals(listOtherProvisional(provisional, totals));
  const missingCount = totals.length - published.length;
  const finalCount = withheld.filter((total) => total.final).length;
  const lateCount = published.filter((total) => total.isLate).length;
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
    [
      "Withheld",
      formatCount(withheld.length),
      `${formatCount(withheld.length - finalCount)} provisional, ${formatCount(finalCount)} final${otherCount > 0 ? `, and ${formatCount(otherCount)} at other times` : ""}`,
      finalCount > 0 ? "withheld" : (withheld[0]?.state ?? (otherCount > 0 ? "provisional" : "")),
    ],
    [OVERDUE_TITLE, formatCount(overdueCount), "totals past their deadline", overdueCount ? "overdue" : ""],
    [
      "Coverage",
      formatPercent(
        published.length > 0 ? computePercent(sumField("included_count"), sumField("enrolled_count")) : null,
      ),
      `${formatCount(sumField("included_count"))} of ${formatCount(sumField("enrolled_count"))} meters`,
    ],
    [
      "Publication latency, p99",
      formatQuantile(0.99),
      `median ${formatQuantile(0.5)}, max ${formatQuantile(1)}${lateCount > 0 ? `, ${formatCount(lateCount)} late` : ""}`,
    ],
  ].map((figure) =>
    failures.has("totals") && figure[0] !== OVERDUE_TITLE ? [figure[0], formatCount(null), "unavailable"] : figure,
  );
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
 * @param {AssessedTotal[]} totals
 * @param {Group} selected
 */
export function renderFleetGrid(info, totals, selected) {
  const grid = getElement("fleet-grid");
  if (totals.length === 0) {
    updateChildren(grid, [createElement("p", "note", "No neighborhood is enrolled in this interval.")]);
    return;
  }
  /** @type {(total: AssessedTotal) => import("./grid.js").Cell} */
  const createCell = (total) => ({
    label: total.name,
    detail: total.status === "published" ? formatLoad(info, computeLoad(info, total.total_wh)) : total.state,
    block: total.feeder,
    className: total.state + (selected.kind !== "fleet" && total[selected.kind] === selected.name ? " selected" : ""),
    tooltip: `${total.name}${total.feeder && ` on feeder ${total.feeder}`}\n${describeTotal(info, total)}`,
    group: { kind: "neighborhood", name: total.neighborhood },
  });
  renderCellGrid(grid, totals.map(createCell), GRID_HEIGHT);
}

// One interval of the whole fleet: the summary, the grid and the list of reasons.

import { listLatencies } from "./distributions.js";
import { createElement, getElement, linkGroup, renderCellGrid, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatLoad, formatPercent } from "./format.js";
import {
  classifyTotal,
  computeDropoutPercent,
  computeLoad,
  computePercent,
  DROPOUT_LIMIT_PERCENT,
  describeTotal,
  NEAR_LIMIT_PERCENT,
} from "./totals.js";

const GRID_HEIGHT = 270;
/** The number of neighborhoods that a reason lists until it is expanded. */
const COLLAPSED_COUNT = 7;
/** The states that need attention, most urgent first. */
const STATE_TITLES = {
  overdue: "Overdue",
  withheld: "Withheld",
  "near-limit": "Near the dropout limit",
  pending: "Pending",
};

/** @type {Set<string>} */
const expandedTitles = new Set();

/**
 * @param {Info} info
 * @param {Total[]} totals
 */
export function renderSummary(info, totals) {
  const { published = [], withheld = [], pending = [] } = Object.groupBy(totals, (total) => total.status);
  const sumField = (/** @type {"total_wh" | "included_count" | "enrolled_count"} */ field) =>
    totals.reduce((sum, total) => sum + (total[field] ?? 0), 0);
  const overdueCount = pending.filter((total) => classifyTotal(info, total) === "overdue").length;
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
    ["Published", formatCount(published.length), `of ${formatCount(totals.length)} neighborhoods`],
    ["Withheld", formatCount(withheld.length), "final, never estimated", withheld.length > 0 ? "withheld" : ""],
    [
      "Pending",
      formatCount(pending.length),
      `${formatCount(overdueCount)} past the ${formatDuration(info.deadline_ms / 1000)} deadline`,
      overdueCount > 0 ? "overdue" : "",
    ],
    [
      "Meters included",
      formatPercent(
        published.length > 0 ? computePercent(sumField("included_count"), sumField("enrolled_count")) : null,
      ),
      `${formatCount(sumField("included_count"))} of ${formatCount(sumField("enrolled_count"))}`,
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
 * @param {Group} selected
 */
export function renderFleetGrid(info, totals, selected) {
  const grid = getElement("fleet-grid");
  if (totals.length === 0) {
    updateChildren(grid, [createElement("p", "note", "No neighborhood is enrolled in this interval.")]);
    return;
  }
  /** @type {(total: Total) => import("./dom.js").Cell} */
  const createCell = (total) => ({
    label: total.neighborhood,
    detail: total.status === "published" ? formatLoad(info, computeLoad(info, total.total_wh)) : total.status,
    block: total.feeder,
    className:
      classifyTotal(info, total) +
      (selected.kind !== "fleet" && total[selected.kind] === selected.name ? " selected" : ""),
    tooltip: `${total.neighborhood}${total.feeder && ` on feeder ${total.feeder}`}\n${describeTotal(info, total)}`,
    group: { kind: "neighborhood", name: total.neighborhood },
  });
  renderCellGrid(grid, totals.map(createCell), GRID_HEIGHT);
  updateChildren(getElement("search-options"), [
    ...[...new Set(totals.map((total) => total.feeder))].map((feeder) => new Option("feeder", feeder)),
    ...totals.map((total) => new Option("neighborhood", total.neighborhood)),
  ]);
}

/**
 * Lists the neighborhoods that need attention, by reason.
 * @param {Info} info
 * @param {Total[]} totals
 */
export function renderAttention(info, totals) {
  const totalsByState = Map.groupBy(totals, (total) => String(classifyTotal(info, total)));
  const sections = Object.entries(STATE_TITLES).flatMap(([state, stateTitle]) =>
    [...Map.groupBy(totalsByState.get(state) ?? [], (total) => total.reason)].map(([reason, members]) => {
      const title = reason ? `${stateTitle}: ${reason.replaceAll("_", " ")}` : stateTitle;
      const explanation =
        info.reasons[reason] ??
        `Published with ${NEAR_LIMIT_PERCENT}% or more of the meters missing. Over ${DROPOUT_LIMIT_PERCENT}% is withheld.`;
      return createElement(
        "section",
        `reason ${state}`,
        createElement("h3", "", `${title} `, createElement("span", "note", formatCount(members.length))),
        createElement("p", "note", explanation),
        createMemberList(title, members),
      );
    }),
  );
  const count = totals.length - (totalsByState.get("published")?.length ?? 0);
  getElement("attention-count").textContent = `${formatCount(count)} of ${formatCount(totals.length)}`;
  updateChildren(
    getElement("attention"),
    count > 0 ? sections : [createElement("p", "note", "No total is withheld, pending or near the dropout limit.")],
  );
}

/**
 * @param {string} title
 * @param {Total[]} members
 * @returns {HTMLElement}
 */
function createMemberList(title, members) {
  const shown = members
    .map((total) => ({ name: total.neighborhood, dropout: computeDropoutPercent(total) }))
    .sort((first, second) => (second.dropout ?? 0) - (first.dropout ?? 0))
    .slice(0, expandedTitles.has(title) ? undefined : COLLAPSED_COUNT);
  const list = createElement(
    "div",
    "",
    ...shown.map(({ name, dropout }) => {
      const note = createElement("span", "note", dropout === null ? "" : ` ${formatPercent(dropout)}`);
      return linkGroup(createElement("button", "", name, note), { kind: "neighborhood", name });
    }),
  );
  if (shown.length < members.length) {
    const button = list.appendChild(
      createElement("button", "note", `${formatCount(members.length - shown.length)} more`),
    );
    button.addEventListener("click", () => {
      expandedTitles.add(title);
      list.replaceWith(createMemberList(title, members));
    });
  }
  return list;
}

// What each collector has carried, and how close its totals came to the deadline of its mesh.

import { createElement, getElement, renderLegend, updateChildren } from "./dom.js";
import { formatCode, formatCount, formatDuration, formatRate } from "./format.js";
import { collapseItems } from "./notices.js";

const STATE_ORDER = ["late", "withheld", "close", "on_time"];

export const filterInput = /** @type {HTMLInputElement} */ (getElement("collector-filter"));

/** @type {(collector: Collector) => number} */
const computeDeadlineFraction = (collector) => collector.completion_ms / collector.deadline_ms;

/**
 * Lists the collectors that match the filter, the one nearest to its deadline first.
 * @param {Collector[] | null} collectors null if the token lacks the scope
 */
export function renderCollectors(collectors) {
  getElement("collectors-card").hidden = !collectors?.length;
  const sorted = (collectors ?? []).toSorted(
    (first, second) =>
      STATE_ORDER.indexOf(first.state) - STATE_ORDER.indexOf(second.state) ||
      computeDeadlineFraction(second) - computeDeadlineFraction(first),
  );
  renderLegend(
    getElement("collector-legend"),
    sorted.map((collector) => collector.state),
  );
  const query = filterInput.value.trim().toLowerCase();
  const matches = sorted.filter(({ mesh, prefix }) => `${mesh} ${prefix}`.toLowerCase().includes(query));
  const { shown, controls } = collapseItems("Collectors", matches);
  updateChildren(getElement("collectors"), shown.map(createRow));
  if (matches.length === 0) controls.push(createElement("p", "note", "No mesh or prefix contains this text."));
  updateChildren(getElement("collector-controls"), controls);
}

/** @type {(collector: Collector) => HTMLElement} */
function createRow(collector) {
  const bar = createElement("span", "bar");
  bar.style.setProperty("--fraction", String(Math.min(1, computeDeadlineFraction(collector))));
  const [completion, deadline] = [collector.completion_ms, collector.deadline_ms].map((ms) =>
    formatDuration(ms / 1000 || null),
  );
  const affectedCount = collector.late_count || collector.withheld_count;
  const lateness = affectedCount > 0 ? ` in ${affectedCount} of ${collector.interval_count}` : "";
  const reports = `${formatCount(collector.report_count)} of ${formatCount(collector.meter_count || null)}`;
  const link = collector.limited
    ? createElement("span", "badge limited", "link full")
    : createElement("span", "note", collector.report_count > 0 ? "link not full" : "");
  return createElement(
    "tr",
    collector.state,
    createElement("td", "", `${collector.mesh} `, createElement("span", "note", collector.prefix)),
    createElement("td", "optional", reports),
    createElement("td", "", `${formatRate(collector.reports_per_second || null)} `, link),
    createElement("td", "optional", formatDuration(collector.round_trip_ms / 1000 || null)),
    createElement("td", "", bar, `${completion} of ${deadline}`),
    createElement("td", "", createElement("span", "badge", formatCode(collector.state) + lateness)),
  );
}

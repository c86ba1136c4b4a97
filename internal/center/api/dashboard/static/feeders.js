// The feeders, in the center's ranking by load against their rating.

import { createElement, getElement, linkGroup, renderLegend, updateChildren } from "./dom.js";
import { formatCount, formatDuration, formatPower, formatQuantity, formatTime } from "./format.js";
import { collapseItems } from "./notices.js";

/** One row on a wide screen. */
const COLLAPSED_COUNT = 6;

/** @param {import("./snapshot.js").Snapshot} snapshot */
export function renderFeeders({ info, view, feeders }) {
  getElement("feeders-card").hidden = feeders?.length === 0;
  const peakButton = getElement("feeder-peak");
  peakButton.textContent = `Peak of ${formatDuration((view.intervalCount * info.interval_ms) / 1000)}`;
  peakButton.ariaPressed = String(view.ranksByPeak);
  const rows = feeders ?? [];
  renderLegend(
    getElement("feeder-legend"),
    rows.map((row) => row.state),
  );
  const { shown, controls } = collapseItems("Feeders", rows, COLLAPSED_COUNT);
  updateChildren(
    getElement("feeders"),
    shown.map((row) => createTile(info, row, view.ranksByPeak)),
  );
  updateChildren(getElement("feeder-controls"), controls);
  getElement("feeder-hint").hidden = rows.some((row) => row.rating_kw !== null);
}

/** @type {(info: Info, row: FeederLoad, isPeak: boolean) => HTMLElement} */
function createTile(info, row, isPeak) {
  // An incomplete feeder has a full, hatched bar, because a short one would read as a light load.
  const isIncomplete = row.state === "incomplete";
  const bar = createElement("span", "bar");
  bar.style.setProperty("--fraction", String(isIncomplete ? 1 : Math.min(1, (row.loading_percent ?? 0) / 100)));
  const percent = row.loading_percent === null ? "" : `${formatCount(roundLoading(row.loading_percent))}%`;
  const verdict = row.state === "normal" ? percent : `${isIncomplete ? "" : percent} ${row.state}`.trim();
  const tile = createElement(
    "button",
    `feeder ${row.state}`,
    createElement("strong", "", row.feeder),
    createElement("span", row.state === "normal" ? "" : "badge", verdict),
    bar,
    createElement("span", "note", describeLoad(info, row, isPeak)),
  );
  return linkGroup(tile, { kind: "feeder", name: row.feeder });
}

/** @type {(percent: number) => number} An overload must not be rounded down to 100%. */
const roundLoading = (percent) => (percent > 100 ? Math.ceil(percent) : Math.round(percent));

/** @type {(info: Info, row: FeederLoad, isPeak: boolean) => string} */
function describeLoad(info, row, isPeak) {
  const parts = [];
  if (row.load_kw !== null) {
    const rating = row.rating_kw === null ? "" : ` of ${formatPower(row.rating_kw)}`;
    const time = isPeak && row.interval_start ? ` at ${formatTime(info, row.interval_start)}` : "";
    parts.push(`${formatPower(Math.abs(row.load_kw))}${row.load_kw < 0 ? " export" : ""}${rating}${time}`);
  }
  if (row.incomplete_count > 0)
    parts.push(isPeak ? `${formatQuantity(row.incomplete_count, "interval")} incomplete` : "lacks a total");
  return parts.join(", ");
}

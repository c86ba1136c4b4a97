// The data on display, and the requests that refresh it.

import { encodeRange, fetchRows, sendRequest } from "./api.js";
import { fetchHistory } from "./history.js";
import { parseInterval } from "./totals.js";

/** Findings make the center read the latest outcomes of every neighborhood, so they are fetched less often. */
const FINDINGS_PERIOD_MS = 10_000;

/**
 * @typedef {object} Snapshot
 * @property {Info} info
 * @property {import("./view.js").View} view
 * @property {number} interval
 * @property {Record<string, string>} range
 * @property {string} historyKey changes whenever steps may have changed
 * @property {number} findingsKey changes when findings are due again
 * @property {Total[]} totals
 * @property {import("./history.js").Step[] | null} steps null if the group does not exist
 * @property {Overdue[]} overdue
 * @property {FogNode[] | null} fogNodes
 * @property {Finding[] | null} findings
 */

/**
 * Fetches what may have changed since previous.
 * @param {import("./view.js").View} view
 * @param {Snapshot} [previous]
 * @returns {Promise<Snapshot>}
 */
export async function fetchSnapshot(view, previous) {
  /** @type {Info} */
  const info = await (await sendRequest("info")).json();
  // Until its cutoff an interval is nearly all pending, so the live view waits for that.
  const time = view.time ?? Date.parse(info.now) - info.cutoff_ms - info.interval_ms;
  const interval = Math.min(Math.floor(time / info.interval_ms), parseInterval(info, info.latest_interval_start));
  const range = encodeRange(info, interval, view.intervalCount);
  const historyKey = JSON.stringify([info.feed_cursor, view.group, range]);
  const findingsKey = Math.floor(Date.parse(info.now) / FINDINGS_PERIOD_MS);
  const hasCurrentTotals =
    previous?.interval === interval &&
    previous.info.feed_cursor === info.feed_cursor &&
    previous.totals.every((total) => total.status !== "pending");
  // A neighborhood's curve shows why a total is pending, which changes without a new outcome.
  const hasCurrentSteps =
    previous?.historyKey === historyKey &&
    (view.group.kind !== "neighborhood" || previous.steps?.every((step) => step.status !== "pending"));
  const fetchHealth = (/** @type {string} */ path) => (info.scopes.includes("health") ? fetchRows(path) : null);
  const [totals, steps, overdue, fogNodes, findings] = await Promise.all([
    hasCurrentTotals ? previous.totals : fetchRows("totals", encodeRange(info, interval, 1)),
    hasCurrentSteps ? previous.steps : fetchHistory(info, view.group, range),
    fetchRows("overdue"),
    fetchHealth("fog-nodes"),
    previous?.findingsKey === findingsKey ? previous.findings : fetchHealth("findings"),
  ]);
  return { info, view, interval, range, historyKey, findingsKey, totals, steps, overdue, fogNodes, findings };
}

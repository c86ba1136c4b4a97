// Quantities that are derived from totals.

import { formatCount, formatDuration, formatEnergy, formatPercent, formatRate } from "./format.js";

/** @type {Record<TotalState, string>} */
export const STATE_TITLES = {
  overdue: "Overdue",
  withheld: "Withheld, final",
  provisional: "Withheld, provisional",
  "near-limit": "Near the dropout limit",
  pending: "Pending",
  published: "Published",
};

/**
 * @param {Info} info
 * @param {string} start an interval's start time
 * @returns {number} the interval's number
 */
export function parseInterval(info, start) {
  return Math.round(Date.parse(start) / info.interval_ms);
}

/**
 * @param {number} part
 * @param {number} whole
 * @returns {number | null}
 */
export function computePercent(part, whole) {
  return whole === 0 ? null : (100 * part) / whole;
}

/**
 * Judges each total by the limits that its neighborhood had in its interval, and by the deadline of its mesh.
 * @param {Info} info
 * @param {Directory} directory
 * @param {Overdue[]} overdue
 * @param {Total[]} totals
 * @returns {AssessedTotal[]}
 */
export function assessTotals(info, directory, overdue, totals) {
  const overdueIDs = new Set(overdue.map((entry) => entry.neighborhood));
  return totals.map((total) => {
    const thresholds = /** @type {Thresholds} */ (directory.get(total.neighborhood));
    const limits = thresholds.limits.findLast(({ start }) => Date.parse(start) <= Date.parse(total.interval_start));
    const permittedCount = limits ? countPermittedMissing(limits, total.enrolled_count) : null;
    const missingCount = countMissing(total);
    const elapsedMs = Math.max(0, Date.parse(total.settled_at ?? info.now) - Date.parse(total.interval_end));
    const isLate = elapsedMs > thresholds.deadline_ms;
    /** @type {TotalState} */
    let state = total.status;
    if (state === "withheld" && !total.final) state = "provisional";
    if (state === "pending" && isLate && overdueIDs.has(total.neighborhood)) state = "overdue";
    if (state === "published" && missingCount && 2 * missingCount >= (permittedCount ?? Infinity)) state = "near-limit";
    return {
      ...total,
      thresholds,
      limits,
      state,
      isLate,
      permittedCount,
      dropoutPercent: missingCount === null ? null : computePercent(missingCount, total.enrolled_count),
      latencySeconds: total.status === "published" ? elapsedMs / 1000 : null,
    };
  });
}

/**
 * @param {Overdue[]} provisional of all intervals
 * @param {AssessedTotal[]} totals of one interval
 * @returns {Overdue[]} provisional without totals
 */
export function listOtherProvisional(provisional, totals) {
  const shownIDs = new Set(totals.filter((total) => total.state === "provisional").map((total) => total.neighborhood));
  return provisional
    .map((entry) => ({ ...entry, interval_count: entry.interval_count - Number(shownIDs.has(entry.neighborhood)) }))
    .filter((entry) => entry.interval_count > 0);
}

/**
 * @param {Limits} limits
 * @param {number} enrolledCount
 * @returns {number} negative if the neighborhood is too small to publish
 */
function countPermittedMissing(limits, enrolledCount) {
  const byFraction = Math.floor((enrolledCount * limits.max_missing_permille) / 1000);
  return Math.min(byFraction, enrolledCount - limits.min_included);
}

/**
 * @param {Total} total
 * @returns {number | null} null if the reports were never counted
 */
function countMissing(total) {
  if (total.reported_count === null || ["data_lost", "expired", "no_roster"].includes(total.reason)) return null;
  return total.enrolled_count - total.reported_count;
}

/**
 * @param {Info} info
 * @param {AssessedTotal} total
 * @returns {string}
 */
export function describeTotal(info, total) {
  const { dropoutPercent, permittedCount, latencySeconds, enrolled_count: enrolledCount } = total;
  const lines = [
    total.status === "published"
      ? `${formatEnergy(info, total.total_wh)}.`
      : `${STATE_TITLES[total.state]}. ${info.reasons[total.reason]}`,
  ];
  if (total.power_factor !== undefined) lines.push(`Power factor ${formatRate(total.power_factor)}.`);
  if (dropoutPercent !== null) {
    const counts = `${formatCount(total.reported_count)} of ${formatCount(enrolledCount)} meters`;
    const required = permittedCount === null ? "" : ` A total needs ${formatCount(enrolledCount - permittedCount)}.`;
    lines.push(`${counts}, ${formatPercent(dropoutPercent)} missing.${required}`);
  }
  if (total.no_supply_count) {
    const advice = total.supply_outage ? " Waiting will not help." : "";
    lines.push(`${formatCount(total.no_supply_count)} of the missing had no supply, and have no reading.${advice}`);
  }
  const deadline = `Its deadline is ${formatDuration(total.thresholds.deadline_ms / 1000)}`;
  if (latencySeconds !== null) lines.push(`Published after ${formatDuration(latencySeconds)}. ${deadline}.`);
  if (total.status === "pending") lines.push(`${deadline} after the close.`);
  return lines.join("\n");
}

// Quantities that are derived from totals.

import { formatCount, formatLoad, formatPercent, getLoadUnit } from "./format.js";

/** No roster permits more missing meters than this. */
export const DROPOUT_LIMIT_PERCENT = 10;
export const NEAR_LIMIT_PERCENT = 5;

/**
 * @param {Info} info
 * @param {string} start an interval's start time
 * @returns {number} the interval's number
 */
export function parseInterval(info, start) {
  return Math.round(Date.parse(start) / info.interval_ms);
}

/**
 * @param {Info} info
 * @param {number | null} wattHours the energy of one interval
 * @returns {number | null} the load, in the unit of getLoadUnit
 */
export function computeLoad(info, wattHours) {
  return wattHours === null || getLoadUnit(info) === "Wh" ? wattHours : (wattHours * 3_600_000) / info.interval_ms;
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
 * @param {Total} total
 * @returns {number | null} null if the reports were never counted
 */
export function computeDropoutPercent(total) {
  if (total.reported_count === null || total.reason === "data_lost" || total.reason === "expired") return null;
  return computePercent(total.enrolled_count - total.reported_count, total.enrolled_count);
}

/**
 * @param {Total} total
 * @param {Set<string>} overdueIDs the neighborhoods with a total past the deadline, which depends on the mesh
 * @returns {"published" | "near-limit" | "withheld" | "pending" | "overdue"}
 */
export function classifyTotal(total, overdueIDs) {
  if (total.status === "published" && (computeDropoutPercent(total) ?? 0) >= NEAR_LIMIT_PERCENT) return "near-limit";
  if (total.status === "pending" && overdueIDs.has(total.neighborhood)) return "overdue";
  return total.status;
}

/**
 * @param {Info} info
 * @param {Total} total
 * @returns {string}
 */
export function describeTotal(info, total) {
  const result =
    total.status === "published"
      ? `${formatLoad(info, computeLoad(info, total.total_wh))} (${formatCount(total.total_wh)} Wh)`
      : `${total.status === "withheld" ? "Withheld" : "Pending"}. ${info.reasons[total.reason]}`;
  const dropout = computeDropoutPercent(total);
  if (dropout === null) return result;
  return `${result}\n${formatCount(total.reported_count)} of ${formatCount(total.enrolled_count)} meters, ${formatPercent(dropout)} missing`;
}

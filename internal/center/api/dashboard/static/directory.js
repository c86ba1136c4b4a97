// Every neighborhood with its names, its lifetime and the thresholds that apply to its totals.

import { fetchRows } from "./api.js";
import { formatTime } from "./format.js";

/**
 * @param {Info} info
 * @param {number} firstInterval the earliest interval whose limits are needed
 * @returns {Promise<Directory>}
 */
export async function fetchDirectory(info, firstInterval) {
  /** @type {Neighborhood[]} */
  const neighborhoods = await fetchRows("neighborhoods");
  // No neighborhood is ever deleted, so the later response covers all those of the earlier one.
  /** @type {Thresholds[]} */
  const thresholds = await fetchRows("thresholds", { from: new Date(firstInterval * info.interval_ms).toISOString() });
  const thresholdsByID = new Map(thresholds.map((row) => [row.neighborhood, row]));
  return new Map(
    neighborhoods.map((row) => [row.id, { ...row, .../** @type {Thresholds} */ (thresholdsByID.get(row.id)) }]),
  );
}

/**
 * @param {Directory} directory
 * @param {Group} group
 * @returns {Neighborhood | undefined} the neighborhood that group names by its ID, or by a past or present name
 */
export function findNeighborhood(directory, { kind, name }) {
  if (kind !== "neighborhood") return undefined;
  return directory.get(name) ?? [...directory.values()].find(({ sites }) => sites.some((site) => site.name === name));
}

/**
 * @param {Info} info
 * @param {Neighborhood | undefined} neighborhood
 * @returns {string} empty if it is open, and no closure is scheduled
 */
export function describeLifetime(info, neighborhood) {
  if (!neighborhood) return "";
  const { first_interval_start: start, last_interval_end: end } = neighborhood;
  const isPast = (/** @type {string} */ time) => Date.parse(time) <= Date.parse(info.now);
  if (end) return `${isPast(end) ? "closed since" : "closes"} ${formatTime(info, end)}`;
  if (!start) return "has no roster";
  return isPast(start) ? "" : `opens ${formatTime(info, start)}`;
}

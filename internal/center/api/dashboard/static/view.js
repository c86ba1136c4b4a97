// What the user has selected. The URL is its only copy, so a reload, a link and Back all restore it.

export const RANGE_CHOICES = [24, 96, 288, 672];
const DEFAULT_RANGE = 96;
const GROUP_KINDS = /** @type {const} */ (["neighborhood", "feeder", "substation"]);

/**
 * @typedef {object} View
 * @property {number | null} time Unix milliseconds within the selected interval; null follows the clock
 * @property {Group} group
 * @property {string} meterID empty if no meter is shown
 * @property {boolean} ranksByPeak feeders are ranked by their peak in the range of the curves
 * @property {number} intervalCount the length of the curves, which end with the selected interval
 */

/** @returns {View} */
export function readView() {
  const parameters = new URLSearchParams(location.search);
  const kind = GROUP_KINDS.find((name) => parameters.get(name));
  const time = Date.parse(parameters.get("time") ?? "");
  return {
    time: time > 0 ? time : null,
    group: kind ? { kind, name: parameters.get(kind) ?? "" } : { kind: "fleet", name: "" },
    meterID: parameters.get("meter") ?? "",
    ranksByPeak: parameters.get("rank") === "peak",
    intervalCount: RANGE_CHOICES.find((count) => String(count) === parameters.get("range")) ?? DEFAULT_RANGE,
  };
}

/**
 * Adds an entry to the browser's history, unless view is already the current one.
 * @param {View} view
 * @param {number} [editID] consecutive views with the same one share an entry
 */
export function pushView({ time, group, meterID, ranksByPeak, intervalCount }, editID) {
  const url = new URL(location.pathname, location.href);
  if (group.kind !== "fleet") url.searchParams.set(group.kind, group.name);
  if (meterID) url.searchParams.set("meter", meterID);
  if (ranksByPeak) url.searchParams.set("rank", "peak");
  if (intervalCount !== DEFAULT_RANGE) url.searchParams.set("range", String(intervalCount));
  if (time !== null) url.searchParams.set("time", new Date(time).toISOString());
  if (url.href === location.href) return;
  if (editID !== undefined && history.state === editID) history.replaceState(editID, "", url);
  else history.pushState(editID ?? null, "", url);
}

// The history of a neighborhood, a feeder, a substation or the fleet, as one step for each interval.

import { fetchRows, ignoreNotFound, sendRequest } from "./api.js";
import { describeLifetime, findNeighborhood } from "./directory.js";
import { createElement } from "./dom.js";
import { computeLoad, formatCount, formatEnergy, formatPercent, formatQuantity } from "./format.js";
import { assessTotals, computePercent, describeTotal, parseInterval } from "./totals.js";

/**
 * @typedef {object} Step
 * @property {number} interval
 * @property {"published" | "withheld" | "provisional" | "pending" | "absent"} state published only if every
 *   total is, and absent if the group has no neighborhood in the interval
 * @property {number | null} load of the published totals
 * @property {number | null} dropoutPercent
 * @property {number | null} limitPercent the highest dropout with which a neighborhood's total is published
 * @property {string} description
 * @property {Site} [site] of a neighborhood
 */

/**
 * @param {Group} group
 * @param {Record<string, string>} query
 * @returns {[path: string, parameters: Record<string, string>]}
 */
function buildQuery({ kind, name }, query) {
  const parameters = { ...query, provisional: "true", ...(kind === "fleet" ? {} : { [kind]: name }) };
  return kind === "neighborhood" ? ["totals", parameters] : ["rollups", { ...parameters, group_by: kind }];
}

/**
 * @param {Group} group
 * @param {Record<string, string>} range
 * @returns {Promise<Total[] | Rollup[] | null>} null if group does not exist
 */
export function fetchHistory(group, range) {
  const query = group.kind === "neighborhood" ? range : { ...range, missing: "false" };
  return fetchRows(...buildQuery(group, query)).catch(ignoreNotFound);
}

/**
 * @param {Group} group
 * @param {Record<string, string>} range
 */
export async function downloadHistory(group, range) {
  const response = await sendRequest(...buildQuery(group, { ...range, format: "csv" }));
  const link = createElement("a", "");
  link.href = URL.createObjectURL(await response.blob());
  link.download = `${group.name || group.kind}.csv`;
  link.click();
  URL.revokeObjectURL(link.href);
}

/**
 * @param {import("./snapshot.js").Snapshot} snapshot
 * @returns {Step[]} without a gap, from the first row of the history up to the selected interval
 */
export function listSteps({ info, directory, overdue, history, interval: lastInterval, view: { group } }) {
  const rows = history ?? [];
  const steps =
    group.kind === "neighborhood"
      ? assessTotals(info, directory, overdue, /** @type {Total[]} */ (rows)).map((row) => convertTotal(info, row))
      : /** @type {Rollup[]} */ (rows).map((row) => convertRollup(info, row));
  const lifetime = describeLifetime(info, findNeighborhood(directory, group));
  const description = `No meter is enrolled in this interval${lifetime && `: ${lifetime}`}.`;
  const stepsByInterval = new Map(steps.map((step) => [step.interval, step]));
  const firstInterval = steps[0]?.interval ?? lastInterval + 1;
  return Array.from({ length: lastInterval + 1 - firstInterval }, (_, index) => {
    const interval = firstInterval + index;
    const values = { load: null, dropoutPercent: null, limitPercent: null };
    return stepsByInterval.get(interval) ?? { interval, state: "absent", description, ...values };
  });
}

/** @type {(info: Info, total: AssessedTotal) => Step} */
function convertTotal(info, total) {
  const { permittedCount } = total;
  return {
    interval: parseInterval(info, total.interval_start),
    state: total.state === "provisional" ? total.state : total.status,
    load: computeLoad(info, total.total_wh),
    dropoutPercent: total.dropoutPercent,
    limitPercent: permittedCount === null ? null : computePercent(Math.max(0, permittedCount), total.enrolled_count),
    description: describeTotal(info, total),
    site: total,
  };
}

/** @type {(info: Info, rollup: Rollup) => Step} */
function convertRollup(info, rollup) {
  /** @type {[state: Step["state"], count: number, label: string][]} */
  const causes = [
    ["withheld", rollup.withheld_count - rollup.provisional_count, "withheld finally"],
    ["provisional", rollup.provisional_count, "withheld provisionally"],
    ["pending", rollup.pending_count, "pending"],
  ];
  const gaps = causes.filter(([, count]) => count > 0);
  const gapList = gaps.map(([, count, label]) => `${formatCount(count)} ${label}`).join(", ");
  const totalCount = formatQuantity(rollup.expected_count, "total");
  return {
    interval: parseInterval(info, rollup.period_start),
    state: gaps[0]?.[0] ?? "published",
    load: computeLoad(info, rollup.published_wh),
    dropoutPercent: computePercent(rollup.enrolled_count - rollup.included_count, rollup.enrolled_count),
    limitPercent: null,
    description: [
      rollup.published_wh === null
        ? "No total is published."
        : `${formatEnergy(info, rollup.published_wh)}, from ${formatPercent(rollup.coverage_percent)} of the meters.`,
      gapList ? `Of ${totalCount}: ${gapList}.` : `Sum of ${totalCount}.`,
      rollup.final ? "Final." : "Not final.",
    ].join("\n"),
  };
}

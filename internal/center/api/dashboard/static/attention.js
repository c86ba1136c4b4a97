// The totals that need attention, and the center's other findings.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCode, formatCount, formatPercent, formatQuantity, formatTime } from "./format.js";
import { createNeighborhoodButton, createNotice } from "./notices.js";
import { listOtherProvisional, STATE_TITLES } from "./totals.js";

/** The states of the selected interval that need attention, most urgent first. */
const ATTENTION_STATES = /** @type {const} */ (["withheld", "provisional", "near-limit", "pending"]);
const NEAR_LIMIT_EXPLANATION = "Published, with at least half as many meters missing as its own limit permits.";
const NEAR_LIMIT_REMEDY =
  "If the collector is close or late, relieve its link first. Repair or retire the meters that stay missing: fogsum explain lists them.";
/** The pending reasons of normal operation, which need no remedy before the deadline. */
const PROGRESS_REASONS = ["collecting", "recovering"];
/** renderAttention covers these kinds of findings, without their limit of 100. */
const TOTAL_FINDING_KINDS = ["overdue", "near_dropout_limit"];
const HEALTHY_MESSAGE =
  "No total of this interval is withheld, pending or near the dropout limit, and no other is overdue or provisional.";
const BACKLOG_EXPLANATION = "These totals of other intervals still lack too many meters.";

/**
 * Lists the overdue totals of all intervals, what else the selected interval lacks, and the other provisional totals.
 * @param {import("./snapshot.js").Snapshot} snapshot
 * @param {AssessedTotal[]} totals
 */
export function renderAttention({ info, directory, overdue, provisional }, totals) {
  /** @type {(entries: Overdue[]) => Pick<import("./notices.js").Notice<Overdue>, "items" | "renderItem">} */
  const listEntries = (entries) => ({
    items: entries.toSorted((first, second) => second.interval_count - first.interval_count),
    renderItem: ({ neighborhood, interval_count: count, oldest_interval_start: start }) =>
      createNeighborhoodButton(
        directory,
        neighborhood,
        `${formatQuantity(count, "total")} since ${formatTime(info, start)}`,
      ),
  });
  const notices = [...Map.groupBy(overdue, (entry) => entry.reason)].map(([reason, entries]) =>
    createNotice({ ...describeReason(info, "overdue", reason), ...listEntries(entries) }),
  );
  const backlog = listOtherProvisional(provisional, totals);
  const affectedIDs = new Set([...overdue, ...backlog].map((entry) => entry.neighborhood));
  const totalsByState = Map.groupBy(totals, (total) => total.state);
  for (const state of ATTENTION_STATES) {
    for (const [reason, items] of Map.groupBy(totalsByState.get(state) ?? [], (total) => total.reason)) {
      items.sort((first, second) => (second.dropoutPercent ?? 0) - (first.dropoutPercent ?? 0));
      for (const total of items) affectedIDs.add(total.neighborhood);
      const renderItem = (/** @type {AssessedTotal} */ { neighborhood, dropoutPercent }) =>
        createNeighborhoodButton(directory, neighborhood, dropoutPercent === null ? "" : formatPercent(dropoutPercent));
      notices.push(createNotice({ ...describeReason(info, state, reason), items, renderItem }));
    }
  }
  if (backlog.length > 0) {
    const title = "Still withheld at other times";
    const texts = { title, explanation: BACKLOG_EXPLANATION, remedy: info.remedies.below_floor };
    notices.push(createNotice({ state: "backlog", ...texts, ...listEntries(backlog) }));
  }
  if (notices.length === 0) notices.push(createElement("p", "note", HEALTHY_MESSAGE));
  getElement("attention-count").textContent = `Neighborhoods: ${formatCount(affectedIDs.size)}`;
  updateChildren(getElement("attention"), notices);
}

/**
 * @param {Info} info
 * @param {TotalState} state
 * @param {string} reason
 * @returns {{ state: string, title: string, explanation: string, remedy: string }}
 */
function describeReason(info, state, reason) {
  const title = STATE_TITLES[state];
  if (!reason) return { state, title, explanation: NEAR_LIMIT_EXPLANATION, remedy: NEAR_LIMIT_REMEDY };
  let remedy = info.remedies[reason];
  if (state === "provisional" && !["no_roster", "untested"].includes(reason)) remedy = info.remedies.below_floor;
  if (state === "pending" && PROGRESS_REASONS.includes(reason)) remedy = "These totals are not due yet.";
  return { state, title: `${title}: ${formatCode(reason)}`, explanation: info.reasons[reason], remedy };
}

/**
 * @param {Directory} directory
 * @param {Finding[]} findings
 */
export function renderFindings(directory, findings) {
  const shown = findings.filter((finding) => !TOTAL_FINDING_KINDS.includes(finding.kind));
  const renderItem = (/** @type {Finding} */ { subject, detail, meters = [] }) => {
    const label = directory.has(subject)
      ? createNeighborhoodButton(directory, subject)
      : createElement("strong", "", subject);
    return createElement("p", "", label, ` ${detail} `, createElement("strong", "", meters.join(", ")));
  };
  getElement("findings-card").hidden = shown.length === 0;
  updateChildren(
    getElement("findings"),
    [...Map.groupBy(shown, (finding) => finding.kind)].map(([kind, items]) =>
      createNotice({
        state: "finding",
        title: formatCode(kind[0].toUpperCase() + kind.slice(1)),
        subtitle: describeExtent(directory, items[0]),
        explanation: "",
        remedy: items[0].remedy,
        items,
        renderItem,
      }),
    ),
  );
}

/**
 * @param {Directory} directory
 * @param {Finding} finding
 * @returns {string} the extent of all findings of its kind, with units
 */
function describeExtent(directory, { subject, kind_count: count, kind_meter_count: meterCount }) {
  const extent = formatQuantity(count, directory.has(subject) ? "neighborhood" : "finding");
  return meterCount > 0 ? `${formatQuantity(meterCount, "meter")} in ${extent}` : extent;
}

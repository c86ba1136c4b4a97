// The totals that need attention, and the center's other findings.

import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCode, formatCount, formatPercent, formatTime } from "./format.js";
import { createNeighborhoodButton, createNotice } from "./notices.js";
import { classifyTotal, computeDropoutPercent, DROPOUT_LIMIT_PERCENT, NEAR_LIMIT_PERCENT } from "./totals.js";

/** The states of the selected interval that need attention, most urgent first. */
const STATE_TITLES = { withheld: "Withheld", "near-limit": "Near the dropout limit", pending: "Pending" };
const NEAR_LIMIT_EXPLANATION =
  `Published with ${NEAR_LIMIT_PERCENT}% or more of the meters missing. ` +
  `Over ${DROPOUT_LIMIT_PERCENT}% is withheld.`;
const NEAR_LIMIT_REMEDY = "Repair or retire the missing meters: fogsum explain lists them.";
/** renderAttention covers these kinds of findings, without their limit of 100. */
const TOTAL_FINDING_KINDS = ["overdue", "withheld", "near_dropout_limit"];

/**
 * Lists the overdue totals of all intervals, and then what else the selected interval lacks.
 * @param {Info} info
 * @param {Names} names
 * @param {Total[]} totals
 * @param {Overdue[]} overdue
 */
export function renderAttention(info, names, totals, overdue) {
  const overdueIDs = new Set(overdue.map((entry) => entry.neighborhood));
  const totalsByState = Map.groupBy(totals, (total) => String(classifyTotal(total, overdueIDs)));
  const notices = [...Map.groupBy(overdue, (entry) => entry.reason)].map(([reason, items]) =>
    createNotice({
      ...describeReason(info, "Overdue", reason),
      state: "overdue",
      items,
      renderItem: ({ neighborhood, interval_count: count, oldest_interval_start: start }) =>
        createNeighborhoodButton(
          names,
          neighborhood,
          `${formatCount(count)} ${count === 1 ? "total" : "totals"} since ${formatTime(info, start)}`,
        ),
    }),
  );
  const affectedIDs = new Set(overdueIDs);
  for (const [state, title] of Object.entries(STATE_TITLES)) {
    for (const [reason, items] of Map.groupBy(totalsByState.get(state) ?? [], (total) => total.reason)) {
      items.sort((first, second) => (computeDropoutPercent(second) ?? 0) - (computeDropoutPercent(first) ?? 0));
      for (const total of items) affectedIDs.add(total.neighborhood);
      const renderItem = (/** @type {Total} */ total) => {
        const dropout = computeDropoutPercent(total);
        return createNeighborhoodButton(names, total.neighborhood, dropout === null ? "" : formatPercent(dropout));
      };
      notices.push(createNotice({ ...describeReason(info, title, reason), state, items, renderItem }));
    }
  }
  if (notices.length === 0)
    notices.push(createElement("p", "note", "No total is withheld, pending or near the dropout limit."));
  getElement("attention-count").textContent = `Neighborhoods: ${formatCount(affectedIDs.size)}`;
  updateChildren(getElement("attention"), notices);
}

/** @type {(info: Info, title: string, reason: string) => { title: string, explanation: string, remedy: string }} */
function describeReason(info, title, reason) {
  if (!reason) return { title, explanation: NEAR_LIMIT_EXPLANATION, remedy: NEAR_LIMIT_REMEDY };
  return { title: `${title}: ${formatCode(reason)}`, explanation: info.reasons[reason], remedy: info.remedies[reason] };
}

/**
 * @param {Names} names
 * @param {Finding[]} findings
 */
export function renderFindings(names, findings) {
  const shown = findings.filter((finding) => !TOTAL_FINDING_KINDS.includes(finding.kind));
  const renderItem = (/** @type {Finding} */ { subject, detail, meters = [] }) => {
    const label = names.has(subject) ? createNeighborhoodButton(names, subject) : createElement("strong", "", subject);
    return createElement("p", "", label, ` ${detail} `, createElement("strong", "", meters.join(", ")));
  };
  getElement("findings-card").hidden = shown.length === 0;
  updateChildren(
    getElement("findings"),
    [...Map.groupBy(shown, (finding) => finding.kind)].map(([kind, items]) =>
      createNotice({
        state: "finding",
        title: formatCode(kind[0].toUpperCase() + kind.slice(1)),
        subtitle: formatCount(items[0].kind_count),
        explanation: "",
        remedy: items[0].remedy,
        items,
        renderItem,
      }),
    ),
  );
}

// One meter: its state, its neighborhood, and the recent totals that contain its reading.

import { ignoreNotFound, sendRequest } from "./api.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { formatCode, formatCount, formatInterval, formatQuantity, formatTime } from "./format.js";
import { createNeighborhoodButton } from "./notices.js";
import { parseInterval, STATE_TITLES } from "./totals.js";

export const MISSING_SCOPE_MESSAGE = "Finding a meter needs a token with the scope “meters”.";

/** @type {Record<MeterTotal["participation"], string>} */
const PARTICIPATION_TITLES = {
  included: "In the total",
  reported: "Reported, total not published",
  missing: "Not counted",
  unknown: "Not known",
};

/**
 * @param {Info} info
 * @param {string} id
 * @returns {Promise<Meter | null>} null if no meter has this ID, or the token lacks the scope
 */
export async function fetchMeter(info, id) {
  if (!id || !info.scopes.includes("meters")) return null;
  return (await sendRequest("meter", { id }).catch(ignoreNotFound))?.json() ?? null;
}

/** @param {import("./snapshot.js").Snapshot} snapshot */
export function renderMeter({ info, directory, view, meter }) {
  getElement("meter-card").hidden = !view.meterID;
  const title = createElement("span", "", `Meter ${view.meterID}`);
  if (meter) title.append(" ", createElement("span", `badge ${meter.state}`, meter.state));
  updateChildren(getElement("meter-title"), [title]);
  const absence = info.scopes.includes("meters") ? "No meter has ever had this ID." : MISSING_SCOPE_MESSAGE;
  updateChildren(
    getElement("meter"),
    meter
      ? [describeMeter(info, directory, meter), ...describeTotals(info, directory, meter.recent_totals)]
      : [createElement("p", "note", absence)],
  );
}

/** @type {(info: Info, directory: Directory, meter: Meter) => HTMLElement} */
function describeMeter(info, directory, meter) {
  const { last_report_start: lastReport, missed_count: missedCount } = meter;
  const enrollments = meter.enrollments.map(({ neighborhood, start, end }) =>
    createNeighborhoodButton(
      directory,
      neighborhood,
      `from ${formatTime(info, start)}${end ? ` until ${formatTime(info, end)}` : ""}`,
    ),
  );
  const report = lastReport
    ? `Last report: ${formatInterval(info, parseInterval(info, lastReport))}.`
    : "No report yet.";
  const missed = missedCount > 0 ? ` Missing from ${formatQuantity(missedCount, "total")} since.` : "";
  return createElement(
    "section",
    "notice",
    createElement("p", "note", `${report}${missed} `, createElement("span", "remedy", meter.remedy)),
    createElement("div", "", createElement("span", "note", "Enrolled in"), ...enrollments),
  );
}

/** @type {(info: Info, directory: Directory, totals: MeterTotal[]) => HTMLElement[]} */
function describeTotals(info, directory, totals) {
  if (totals.length === 0) return [createElement("p", "note", "None of its intervals has closed yet.")];
  const cells = totals.map(({ neighborhood, interval_start: start, status, reason, final, participation }) => {
    const state = STATE_TITLES[status === "withheld" && !final ? "provisional" : status];
    const lines = [
      formatInterval(info, parseInterval(info, start)),
      `${PARTICIPATION_TITLES[participation]}.`,
      `${directory.get(neighborhood)?.name ?? neighborhood}: ${state}${reason && ` (${formatCode(reason)})`}.`,
    ];
    const cell = createElement("span", `cell ${participation}`);
    Object.assign(cell, { role: "img", ariaLabel: lines.join(" ") });
    cell.dataset.tooltip = lines.join("\n");
    return cell;
  });
  const legend = [...Map.groupBy(totals, (total) => total.participation)].map(([participation, members]) =>
    createElement("li", participation, `${PARTICIPATION_TITLES[participation]}: ${formatCount(members.length)}`),
  );
  const range = `${formatQuantity(totals.length, "interval")} from ${formatTime(info, totals[0].interval_start)}`;
  return [
    createElement("div", "strip", ...cells),
    createElement("ul", "legend", createElement("li", "caption", range), ...legend),
  ];
}

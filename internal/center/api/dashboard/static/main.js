// The page's refresh loop and its controls.

import { describeFailure, getToken, RequestError, setToken, takeTokenFromFragment } from "./api.js";
import { renderAttention, renderFindings } from "./attention.js";
import { renderDropout, renderLatency } from "./distributions.js";
import { getElement, showText, updateChildren } from "./dom.js";
import { renderFleetGrid, renderSummary } from "./fleet.js";
import { renderFogNodes } from "./fog.js";
import { formatDuration, formatInputTime, formatInterval } from "./format.js";
import { downloadHistory, renderHistory } from "./history.js";
import { expandNotice } from "./notices.js";
import { setUpSearch } from "./search.js";
import { fetchSnapshot } from "./snapshot.js";
import { moveTooltip, refreshTooltip } from "./tooltip.js";
import { parseInterval } from "./totals.js";
import { pushView, RANGE_CHOICES, readView } from "./view.js";

/** @typedef {import("./snapshot.js").Snapshot} Snapshot */

const REFRESH_DELAY_MS = 2000;

/** @type {Snapshot | undefined} */
let snapshot;
/** Identifies the latest refresh. The results of earlier ones are discarded. */
let refreshCount = 0;

const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const timeInput = /** @type {HTMLInputElement} */ (getElement("time"));
const rangeSelect = /** @type {HTMLSelectElement} */ (getElement("range"));

/** @param {Snapshot} current */
function renderControls({ info, view, interval }) {
  getElement("interval-label").textContent = formatInterval(info, interval);
  getElement("live").ariaPressed = String(view.time === null);
  getElement("next").toggleAttribute("disabled", interval >= parseInterval(info, info.latest_interval_start));
  if (document.activeElement !== timeInput) {
    timeInput.step = info.interval_ms % 60_000 === 0 ? "60" : "1";
    timeInput.value = formatInputTime(interval * info.interval_ms);
    timeInput.max = formatInputTime(Date.parse(info.now));
  }
  updateChildren(
    rangeSelect,
    RANGE_CHOICES.map((count) => new Option(formatDuration((count * info.interval_ms) / 1000), String(count))),
  );
  rangeSelect.value = String(view.intervalCount);
}

/**
 * Draws what differs from previous.
 * @param {Snapshot} current
 * @param {Snapshot} [previous]
 */
function renderSnapshot(current, previous) {
  const { info, view, totals, steps, overdue } = current;
  const names = new Map(totals.map((total) => [total.neighborhood, total.name]));
  renderControls(current);
  renderSummary(info, totals, overdue);
  renderAttention(info, names, totals, overdue);
  if (totals !== previous?.totals || steps !== previous.steps) {
    renderFleetGrid(info, totals, overdue, view.group);
    renderDropout(totals);
    renderLatency(info, totals);
  }
  if (steps !== previous?.steps) renderHistory(info, view.group, steps, (time) => updateView({ time }));
  renderFogNodes(info, names, current.fogNodes);
  renderFindings(names, current.findings ?? []);
  getElement("findings-note").hidden = info.scopes.includes("meters");
  refreshTooltip();
}

function redrawPage() {
  if (snapshot) renderSnapshot(snapshot);
}

/**
 * Shows the dashboard once it has data, and until then the sign-in form.
 * @param {string} errorMessage empty if the data is current
 */
function renderFrame(errorMessage) {
  showText("error", errorMessage);
  if (errorMessage || !snapshot) showText("warning", "");
  getElement("sign-in").hidden = Boolean(snapshot);
  getElement("navigation").hidden = !snapshot;
  getElement("dashboard").hidden = !snapshot;
  getElement("dashboard").classList.toggle("stale", Boolean(errorMessage));
}

/** @param {unknown} error */
function reportFailure(error) {
  if (error instanceof RequestError && (error.status === 401 || error.status === 403)) {
    signOut(describeFailure(error));
    return;
  }
  const age = snapshot ? ` The data below is from ${new Date(snapshot.info.now).toLocaleString()}.` : "";
  renderFrame(describeFailure(error) + age);
}

/** @param {string} errorMessage */
function signOut(errorMessage) {
  setToken("");
  snapshot = undefined;
  refreshCount++;
  renderFrame(errorMessage);
}

/** Refreshes the page now and periodically, until another call supersedes this one. */
async function startRefreshing() {
  const refreshNumber = ++refreshCount;
  while (getToken() && refreshNumber === refreshCount) {
    const previous = snapshot;
    await fetchSnapshot(readView(), previous).then(
      (current) => {
        if (refreshNumber !== refreshCount) return;
        snapshot = current;
        tokenInput.value = "";
        renderFrame("");
        renderSnapshot(current, previous);
      },
      (error) => refreshNumber === refreshCount && reportFailure(error),
    );
    // A hidden tab gets no animation frame, and so sends no request.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), REFRESH_DELAY_MS));
  }
}

/** @param {Partial<import("./view.js").View>} change */
function updateView(change) {
  pushView({ ...readView(), ...change });
  startRefreshing();
}

/** @param {Group} group */
function selectGroup(group) {
  updateView({ group });
  getElement("history-card").scrollIntoView({ block: "nearest" });
  // This also closes a phone's keyboard, which would cover the curve.
  getElement("history-card").focus({ preventScroll: true });
}

/** @param {number} offset in intervals */
function stepInterval(offset) {
  if (!snapshot) return;
  const { info, view, interval } = snapshot;
  // After quick clicks, the URL is ahead of the snapshot.
  const { time } = readView();
  const current = time === null || time === view.time ? interval : Math.floor(time / info.interval_ms);
  updateView({ time: Math.ceil((current + offset) * info.interval_ms) });
}

/** @param {MouseEvent} event */
function handleDashboardClick(event) {
  const control = /** @type {Element} */ (event.target).closest("[data-kind], [data-expands]");
  if (!(control instanceof HTMLElement)) return;
  const { kind, name, expands } = control.dataset;
  if (expands) {
    expandNotice(expands);
    redrawPage();
  } else selectGroup(/** @type {Group} */ ({ kind, name }));
}

function openPage() {
  takeTokenFromFragment();
  if (getToken()) startRefreshing();
  else renderFrame("");
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value);
  startRefreshing();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("previous").addEventListener("click", () => stepInterval(-1));
getElement("next").addEventListener("click", () => stepInterval(1));
getElement("live").addEventListener("click", () => updateView({ time: null }));
getElement("download").addEventListener(
  "click",
  () => snapshot && downloadHistory(snapshot.view.group, snapshot.range).catch(reportFailure),
);
getElement("dashboard").addEventListener("click", handleDashboardClick);
rangeSelect.addEventListener("change", () => updateView({ intervalCount: Number(rangeSelect.value) }));
timeInput.addEventListener("change", () => {
  // While a year is being typed, the value passes through the years 2, 20 and 202.
  const time = Date.parse(timeInput.value);
  if (time > 0) updateView({ time });
});
setUpSearch(selectGroup, reportFailure);
document.documentElement.addEventListener("mousemove", moveTooltip);
document.documentElement.addEventListener("mouseleave", () => moveTooltip(null));
addEventListener("keydown", (event) => event.key === "Escape" && moveTooltip(null));
addEventListener("scroll", refreshTooltip);
addEventListener("touchmove", () => moveTooltip(null));
addEventListener("resize", redrawPage);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redrawPage);
// A new fragment also causes this event.
addEventListener("popstate", openPage);
openPage();

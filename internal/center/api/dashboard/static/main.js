// The page's refresh loop and its controls.

import { describeFailure, getToken, isTokenRefusal, setToken, takeTokenFromFragment } from "./api.js";
import { renderAttention, renderFindings } from "./attention.js";
import { filterInput, renderCollectors } from "./collectors.js";
import { renderDropout, renderLatency } from "./distributions.js";
import { getElement, showText, updateChildren } from "./dom.js";
import { renderFailures, showFailedCards } from "./failures.js";
import { renderFeeders } from "./feeders.js";
import { renderFleetGrid, renderSummary } from "./fleet.js";
import { renderFogNodes } from "./fog.js";
import { formatDuration, formatInputTime, formatInterval } from "./format.js";
import { renderHistory } from "./history.js";
import { renderMeter } from "./meter.js";
import { toggleList } from "./notices.js";
import { setUpSearch } from "./search.js";
import { fetchSnapshot } from "./snapshot.js";
import { downloadHistory } from "./steps.js";
import { moveTooltip, refreshTooltip, setUpTooltip } from "./tooltip.js";
import { assessTotals, parseInterval } from "./totals.js";
import { pushView, RANGE_CHOICES, readView } from "./view.js";

/** @typedef {import("./snapshot.js").Snapshot} Snapshot */

const REFRESH_DELAY_MS = 2000;
/** The duration of a refresh from which the page is marked as stale. It exceeds the wait for a single part. */
const STALE_TIMEOUT_MS = 7000;

/** @type {Snapshot | undefined} */
let snapshot;
/** Identifies the latest refresh. The results of earlier ones are discarded. */
let refreshCount = 0;
/** Identifies one visit to the time input, whose changes share an entry of the browser's history. */
let timeEditID = 0;

const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const timeInput = /** @type {HTMLInputElement} */ (getElement("time"));
const rangeSelect = /** @type {HTMLSelectElement} */ (getElement("range"));

/** @param {Snapshot} current */
function renderControls({ info, view, interval }) {
  getElement("interval-label").textContent = formatInterval(info, interval, "numeric");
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
  const { info, view, directory, overdue } = current;
  const totals = assessTotals(info, directory, overdue, current.totals);
  const hasNewHistory =
    current.history !== previous?.history ||
    current.phases !== previous.phases ||
    directory !== previous.directory ||
    JSON.stringify(view) !== JSON.stringify(previous.view);
  renderControls(current);
  renderFailures(current.failures);
  renderSummary(current, totals);
  renderFeeders(current);
  renderAttention(current, totals);
  if (hasNewHistory || current.totals !== previous?.totals) {
    renderFleetGrid(info, totals, view.group);
    renderDropout(totals);
    renderLatency(info, totals);
  }
  renderMeter(current);
  if (hasNewHistory) renderHistory(current, (time) => updateView({ time }));
  renderFogNodes(info, directory, current.fogNodes);
  renderCollectors(current.collectors);
  renderFindings(directory, current.findings ?? []);
  showFailedCards();
  getElement("findings-note").hidden = info.scopes.includes("meters");
  refreshTooltip();
}

function redrawPage() {
  if (snapshot) renderSnapshot(snapshot);
}

/**
 * Shows the dashboard once it has data. The sign-in form stays only while there is no token, or one was just typed.
 * @param {string} errorMessage empty if the data is current
 */
function renderFrame(errorMessage) {
  showText("error", errorMessage);
  if (errorMessage || !snapshot) for (const id of ["warning", "partial"]) showText(id, "");
  getElement("sign-in").hidden = Boolean(getToken()) && !tokenInput.value;
  getElement("navigation").hidden = !snapshot;
  getElement("dashboard").hidden = !snapshot;
  getElement("dashboard").classList.toggle("stale", Boolean(errorMessage));
}

/** @param {unknown} error */
function reportFailure(error) {
  if (isTokenRefusal(error)) {
    signOut(describeFailure(error));
    return;
  }
  markStale(describeFailure(error));
}

/** @param {string} cause */
function markStale(cause) {
  const age = snapshot ? ` The data below is from ${new Date(snapshot.info.now).toLocaleString()}.` : "";
  renderFrame(`${cause} The page keeps trying.${age}`);
}

/** @param {string} errorMessage */
function signOut(errorMessage) {
  setToken("");
  snapshot = undefined;
  refreshCount++;
  renderFrame(errorMessage);
}

/**
 * Refreshes the page now and periodically, until another call supersedes this one.
 * @returns {Promise<void>} settles after the first refresh
 */
async function startRefreshing() {
  const refreshNumber = ++refreshCount;
  const previous = snapshot;
  if (!getToken()) return;
  // A hidden tab gets no animation frame, and so sends no request.
  const scheduleRefresh = () =>
    setTimeout(
      () => requestAnimationFrame(() => refreshNumber === refreshCount && startRefreshing()),
      REFRESH_DELAY_MS,
    );
  const staleTimer = setTimeout(
    () => refreshNumber === refreshCount && markStale("The center has not answered yet."),
    STALE_TIMEOUT_MS,
  );
  await fetchSnapshot(readView(), previous)
    .then(
      (current) => {
        if (refreshNumber !== refreshCount) return;
        snapshot = current;
        tokenInput.value = "";
        renderFrame("");
        renderSnapshot(current, previous);
      },
      (error) => refreshNumber === refreshCount && reportFailure(error),
    )
    .finally(() => {
      clearTimeout(staleTimer);
      scheduleRefresh();
    });
}

/**
 * @param {Partial<import("./view.js").View>} change
 * @param {number} [editID] as for pushView
 * @returns {Promise<void>} settles when the new view is on display, or its request has failed
 */
function updateView(change, editID) {
  pushView({ ...readView(), ...change }, editID);
  showText("download-error", "");
  return startRefreshing();
}

/** @type {(group: Group, meterID?: string) => Promise<void>} */
async function selectGroup(group, meterID = "") {
  moveTooltip(null);
  // This also closes a phone's keyboard, which would cover the result.
  getElement("history-card").focus({ preventScroll: true });
  await updateView({ group, meterID });
  getElement(meterID ? "meter-card" : "history-card").scrollIntoView({ block: "nearest" });
}

/** @returns {Promise<void>} settles when the snapshot has the current names, or its request has failed */
function refreshDirectory() {
  if (snapshot) snapshot.directoryKey = "";
  return startRefreshing();
}

async function downloadCurrentHistory() {
  showText("download-error", "");
  try {
    if (snapshot) await downloadHistory(snapshot.view.group, snapshot.range);
  } catch (error) {
    if (isTokenRefusal(error)) reportFailure(error);
    else showText("download-error", `Nothing was downloaded. ${describeFailure(error)} Then download it again.`);
  }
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
  const control = /** @type {Element} */ (event.target).closest("[data-kind], [data-expands], [data-time]");
  if (!(control instanceof HTMLElement)) return;
  const { kind, name, expands, time } = control.dataset;
  if (expands) toggleList(expands, redrawPage);
  else if (time) updateView({ time: Number(time) });
  else selectGroup(/** @type {Group} */ ({ kind, name }));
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
getElement("feeder-peak").addEventListener("click", () => updateView({ ranksByPeak: !readView().ranksByPeak }));
getElement("download").addEventListener("click", downloadCurrentHistory);
getElement("close-meter").addEventListener("click", () => updateView({ meterID: "" }));
filterInput.addEventListener("input", () => renderCollectors(snapshot?.collectors ?? null));
getElement("dashboard").addEventListener("click", handleDashboardClick);
rangeSelect.addEventListener("change", () => updateView({ intervalCount: Number(rangeSelect.value) }));
timeInput.addEventListener("focus", () => {
  timeEditID = Date.now();
});
timeInput.addEventListener("change", () => {
  // While a year is being typed, the value passes through the years 2, 20 and 202.
  const time = Date.parse(timeInput.value);
  if (time > 0) updateView({ time }, timeEditID);
});
setUpSearch(() => snapshot, refreshDirectory, selectGroup);
setUpTooltip();
addEventListener("resize", redrawPage);
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", redrawPage);
// A new fragment also causes this event.
addEventListener("popstate", openPage);
openPage();

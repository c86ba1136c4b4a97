// The page's state, its refresh loop and its controls.

import { encodeRange, fetchRows, getToken, sendRequest, setToken, TokenError, takeTokenFromFragment } from "./api.js";
import { renderDropout, renderLatency } from "./distributions.js";
import { getElement, updateChildren, updateTooltip } from "./dom.js";
import { renderAttention, renderFleetGrid, renderSummary } from "./fleet.js";
import { renderFogNodes } from "./fog.js";
import { formatDuration, formatInterval } from "./format.js";
import { downloadHistory, fetchHistory, renderHistory, renderHistoryTitle } from "./history.js";
import { parseInterval } from "./totals.js";

const REFRESH_DELAY_MS = 2000;
const RANGE_CHOICES = [24, 96, 288, 672];

/**
 * What the user has selected.
 * @typedef {object} Selection
 * @property {number | null} interval null follows the clock
 * @property {Group} group
 * @property {number} intervalCount the length of the curves
 */

/**
 * The data on display.
 * @typedef {object} Snapshot
 * @property {Info} info
 * @property {number} interval
 * @property {Group} group
 * @property {Record<string, string>} range
 * @property {string} historyKey changes whenever steps may have changed
 * @property {Total[]} totals
 * @property {import("./history.js").Step[]} steps
 * @property {FogNode[] | null} fogNodes
 */

/** @type {Selection} */
const selection = { interval: null, group: { kind: "fleet", name: "" }, intervalCount: 96 };
/** @type {Snapshot | undefined} */
let snapshot;
/** Identifies the latest refresh. The results of earlier ones are discarded. */
let refreshCount = 0;

const searchInput = /** @type {HTMLInputElement} */ (getElement("search"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
const rangeSelect = /** @type {HTMLSelectElement} */ (getElement("range"));

/**
 * Fetches what may have changed since previous.
 * @param {Selection} selected
 * @param {Snapshot} [previous]
 * @returns {Promise<Snapshot>}
 */
async function fetchSnapshot({ interval: selectedInterval, group, intervalCount }, previous) {
  /** @type {Info} */
  const info = await (await sendRequest("info")).json();
  // Until its cutoff an interval is nearly all pending, so the live view waits for that.
  const liveInterval = Math.floor((Date.parse(info.now) - info.cutoff_ms) / info.interval_ms) - 1;
  const interval = selectedInterval ?? liveInterval;
  const range = encodeRange(info, Math.max(interval, liveInterval), intervalCount);
  const historyKey = JSON.stringify([info.feed_cursor, group, range]);
  const hasCurrentTotals =
    previous?.interval === interval &&
    previous.info.feed_cursor === info.feed_cursor &&
    previous.totals.every((total) => total.status !== "pending");
  const [totals, steps, fogNodes] = await Promise.all([
    hasCurrentTotals ? previous.totals : fetchRows("totals", encodeRange(info, interval, 1)),
    previous?.historyKey === historyKey ? previous.steps : fetchHistory(info, group, range),
    info.scopes.includes("health") ? fetchRows("fog-nodes") : null,
  ]);
  return { info, interval, group, range, historyKey, totals, steps, fogNodes };
}

/**
 * Draws what differs from previous.
 * @param {Snapshot} current
 * @param {Snapshot} [previous]
 */
function renderSnapshot({ info, interval, group, totals, steps, fogNodes }, previous) {
  getElement("interval-label").textContent = formatInterval(info, interval);
  getElement("live").ariaPressed = String(selection.interval === null);
  getElement("next").toggleAttribute("disabled", interval >= parseInterval(info, info.latest_interval_start));
  updateChildren(
    rangeSelect,
    RANGE_CHOICES.map((count) => new Option(formatDuration((count * info.interval_ms) / 1000), String(count))),
  );
  rangeSelect.value = String(selection.intervalCount);
  if (totals !== previous?.totals || group !== previous.group) {
    renderSummary(info, totals);
    renderFleetGrid(info, totals, group);
    renderAttention(info, totals);
    renderDropout(totals);
    renderLatency(info, totals);
  }
  if (steps !== previous?.steps) {
    renderHistoryTitle(
      group,
      totals.find((total) => group.kind === "neighborhood" && total.neighborhood === group.name)?.feeder,
    );
    renderHistory(info, group, steps, (clickedInterval) => updateSelection({ interval: clickedInterval }));
  }
  renderFogNodes(fogNodes);
}

/**
 * Shows the sign-in form or the dashboard.
 * @param {string} errorMessage empty if the data is current
 */
function renderFrame(errorMessage) {
  getElement("error").textContent = errorMessage;
  getElement("error").hidden = !errorMessage;
  getElement("sign-in").hidden = Boolean(getToken());
  getElement("navigation").hidden = !snapshot;
  getElement("dashboard").hidden = !snapshot;
  getElement("dashboard").classList.toggle("stale", Boolean(errorMessage));
}

/** @param {unknown} error */
function reportFailure(error) {
  if (error instanceof TokenError) {
    signOut(`Sign-in failed: ${error.message}.`);
    return;
  }
  const age = snapshot ? ` The data below is from ${new Date(snapshot.info.now).toLocaleString()}.` : "";
  renderFrame(`The request to the center failed: ${error instanceof Error ? error.message : error}.${age}`);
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
    try {
      const previous = snapshot;
      const current = await fetchSnapshot(selection, previous);
      if (refreshNumber !== refreshCount) return;
      snapshot = current;
      renderFrame("");
      renderSnapshot(current, previous);
    } catch (error) {
      if (refreshNumber === refreshCount) reportFailure(error);
    }
    // A hidden tab gets no animation frame, and so sends no request.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), REFRESH_DELAY_MS));
  }
}

/** @param {Partial<Selection>} change */
function updateSelection(change) {
  Object.assign(selection, change);
  startRefreshing();
}

function selectSearchResult() {
  const name = searchInput.value.trim();
  const kind = /** @type {const} */ (["neighborhood", "feeder"]).find((field) =>
    snapshot?.totals.some((total) => total[field] === name),
  );
  if (!name) updateSelection({ group: { kind: "fleet", name } });
  else if (kind) updateSelection({ group: { kind, name } });
  else searchInput.setCustomValidity(`No neighborhood or feeder is named “${name}”.`);
  searchInput.reportValidity();
}

function openPage() {
  takeTokenFromFragment();
  renderFrame("");
  startRefreshing();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(tokenInput.value);
  tokenInput.value = "";
  startRefreshing();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
for (const [id, offset] of Object.entries({ previous: -1, next: 1 })) {
  getElement(id).addEventListener(
    "click",
    () => snapshot && updateSelection({ interval: (selection.interval ?? snapshot.interval) + offset }),
  );
}
getElement("live").addEventListener("click", () => updateSelection({ interval: null }));
getElement("download").addEventListener(
  "click",
  () => snapshot && downloadHistory(snapshot.group, snapshot.range).catch(reportFailure),
);
getElement("dashboard").addEventListener("click", (event) => {
  const link = /** @type {Element} */ (event.target).closest("[data-kind]");
  if (link instanceof HTMLElement)
    updateSelection({ group: /** @type {Group} */ ({ kind: link.dataset.kind, name: link.dataset.name }) });
});
rangeSelect.addEventListener("change", () => updateSelection({ intervalCount: Number(rangeSelect.value) }));
searchInput.addEventListener("input", () => searchInput.setCustomValidity(""));
searchInput.addEventListener("change", selectSearchResult);
document.documentElement.addEventListener("mousemove", updateTooltip);
addEventListener("resize", () => snapshot && renderSnapshot(snapshot));
matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => snapshot && renderSnapshot(snapshot));
addEventListener("hashchange", openPage);
openPage();

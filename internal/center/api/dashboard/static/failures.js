// A request that fails takes only its own part of the page, which then says so and shows nothing as healthy.

import { describeFailure, getToken, isTokenRefusal } from "./api.js";
import { createElement, getElement, showText } from "./dom.js";

/** Maps each part of a snapshot to the cards that are empty without it. */
const CARD_IDS = {
  totals: ["fleet-card", "attention-card", "dropout-card", "latency-card"],
  "overdue totals": ["attention-card"],
  "provisional totals": ["attention-card"],
  feeders: ["feeders-card"],
  curves: ["history-card"],
  phases: [],
  "names and limits": [],
  meter: ["meter-card"],
  "fog nodes": ["fog-card"],
  findings: ["findings-card"],
  collectors: ["collectors-card"],
};

/** @typedef {keyof typeof CARD_IDS} Part */
/** @typedef {Map<Part, string>} Failures has the cause for each part that is missing */

/** How long a refresh waits for a part, before it shows the others. */
const PART_TIMEOUT_MS = 5_000;
/** The age from which a result is too old to show, as after a time in a hidden tab. */
const MAX_REQUEST_AGE_MS = 30_000;

/**
 * The latest request of each part.
 * @type {Map<Part, {key: string, sentAt: number, isOverdue: boolean, outcome: Promise<PromiseSettledResult<unknown>>}>}
 */
const latestRequests = new Map();

/**
 * A request that outlasts PART_TIMEOUT_MS delays no later refresh, and the first one after its end takes its result.
 * @template Result
 * @param {Failures} failures receives the failure of the request, unless the token is refused
 * @param {Part} part
 * @param {unknown} parameters differs between requests whose results are not interchangeable
 * @param {() => Promise<Result> | null} sendRequest
 * @returns {Promise<Result | null>} null after a failure, or while the request is overdue
 */
export async function fetchPart(failures, part, parameters, sendRequest) {
  const key = JSON.stringify([getToken(), parameters]);
  let request = latestRequests.get(part);
  // Only an overdue request is reused, so that a refresh after a user's action shows its effect.
  if (request?.key !== key || !request.isOverdue || Date.now() - request.sentAt > MAX_REQUEST_AGE_MS) {
    const outcome = Promise.allSettled([sendRequest()]).then(([settled]) => settled);
    request = { key, outcome, sentAt: Date.now(), isOverdue: false };
    latestRequests.set(part, request);
  }
  const timeoutMS = request.isOverdue ? 0 : PART_TIMEOUT_MS;
  /** @type {Promise<null>} */
  const timeout = new Promise((resolve) => setTimeout(resolve, timeoutMS, null));
  const outcome = await Promise.race([request.outcome, timeout]);
  request.isOverdue = outcome === null;
  if (outcome?.status === "fulfilled") return /** @type {Result} */ (outcome.value);
  if (outcome && isTokenRefusal(outcome.reason)) throw outcome.reason;
  failures.set(part, outcome ? describeFailure(outcome.reason) : "The center has not answered yet.");
  return null;
}

/**
 * Must precede the rendering of the cards, because a chart takes the size of its container.
 * @param {Failures} failures
 */
export function renderFailures(failures) {
  const failedIDs = new Set([...failures.keys()].flatMap((part) => CARD_IDS[part]));
  for (const id of new Set(Object.values(CARD_IDS).flat())) {
    const card = getElement(id);
    card.querySelector(".failure")?.remove();
    if (card.classList.toggle("unavailable", failedIDs.has(id)))
      card.append(createElement("p", "failure note", "Unavailable, so its state is unknown."));
  }
  const parts = Object.keys(CARD_IDS).filter((part) => failures.has(/** @type {Part} */ (part)));
  const causes = [...new Set(failures.values())].sort().join(" ");
  showText("partial", failures.size > 0 ? `Not loaded: ${parts.join(", ")}. ${causes} The page keeps trying.` : "");
}

/** Must follow the rendering of the cards, which hide themselves if they have no rows. */
export function showFailedCards() {
  for (const card of document.querySelectorAll(".unavailable")) card.removeAttribute("hidden");
}

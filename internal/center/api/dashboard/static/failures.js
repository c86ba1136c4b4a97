// A request that fails takes only its own part of the page, which then says so and shows nothing as healthy.

import { describeFailure, isTokenRefusal } from "./api.js";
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

/**
 * @template Result
 * @param {Failures} failures receives the failure of request, unless the token is refused
 * @param {Part} part
 * @param {Promise<Result> | Result} request
 * @returns {Promise<Result | null>} null after a failure
 */
export async function catchFailure(failures, part, request) {
  try {
    return await request;
  } catch (error) {
    if (isTokenRefusal(error)) throw error;
    failures.set(part, describeFailure(error));
    return null;
  }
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

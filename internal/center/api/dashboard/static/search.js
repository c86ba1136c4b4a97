// The search box. It finds neighborhoods, feeders and substations by any part of a past or present name,
// in the directory on display, and asks the center for a meter with exactly that ID.

import { describeFailure } from "./api.js";
import { describeLifetime } from "./directory.js";
import { createElement, getElement } from "./dom.js";
import { fetchMeter, MISSING_SCOPE_MESSAGE } from "./meter.js";

const MAX_RESULTS = 12;
/** The pause in typing after which the text is looked up as a meter's ID. */
const LOOKUP_DELAY_MS = 200;

/**
 * @typedef {object} Entry
 * @property {Group} group
 * @property {string} [meterID]
 * @property {string} label
 * @property {string} note
 * @property {string[]} terms normalized
 */

/** @typedef {import("./snapshot.js").Snapshot} Snapshot */

const input = /** @type {HTMLInputElement} */ (getElement("search"));
const resultList = getElement("search-results");

/** @type {WeakMap<Directory, Entry[]>} */
const entriesByDirectory = new WeakMap();
/** @type {Entry[]} */
let matches = [];
let activeIndex = 0;
/** Identifies the latest search. The lookups of earlier ones are discarded. */
let searchCount = 0;

/** @type {(text: string) => string} */
const normalizeText = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().trim();

/** @type {(snapshot: Snapshot | undefined) => Entry[]} */
function listEntries(snapshot) {
  if (!snapshot) return [];
  const { info, directory } = snapshot;
  const cached = entriesByDirectory.get(directory);
  if (cached) return cached;
  const neighborhoods = [...directory.values()];
  /** @type {Entry[]} */
  const entries = neighborhoods.map((neighborhood) => {
    const { id, name, sites } = neighborhood;
    return {
      group: { kind: "neighborhood", name: id },
      label: name === id ? id : `${name} (${id})`,
      note: ["neighborhood", describeLifetime(info, neighborhood)].filter(Boolean).join(", "),
      terms: [id, ...sites.map((site) => site.name)].map(normalizeText),
    };
  });
  for (const kind of /** @type {const} */ (["feeder", "substation"])) {
    for (const name of new Set(neighborhoods.flatMap(({ sites }) => sites.map((site) => site[kind])))) {
      entries.push({ group: { kind, name }, label: name, note: kind, terms: [normalizeText(name)] });
    }
  }
  entriesByDirectory.set(directory, entries);
  return entries;
}

/**
 * @param {Entry[]} entries
 * @param {string} query normalized
 * @returns {Entry[]} the entries that contain each word of query: equal ones first, then prefixes
 */
function findMatches(entries, query) {
  const words = query.split(/\s+/);
  const rankEntry = (/** @type {Entry} */ { terms }) =>
    Number(terms.includes(query)) + Number(terms.some((term) => term.startsWith(query)));
  return entries
    .filter(({ terms }) => terms.some((term) => words.every((word) => term.includes(word))))
    .sort((first, second) => rankEntry(second) - rankEntry(first))
    .slice(0, MAX_RESULTS);
}

/** @type {(directory: Directory, meter: Meter) => Entry} */
function createMeterEntry(directory, { id, neighborhood, state }) {
  return {
    group: { kind: "neighborhood", name: neighborhood },
    meterID: id,
    label: id,
    note: `meter in ${directory.get(neighborhood)?.name ?? neighborhood}, ${state}`,
    terms: [normalizeText(id)],
  };
}

/**
 * Shows the matching names at once, and again with any new names and a meter once the center has answered.
 * @param {() => Snapshot | undefined} getSnapshot
 * @param {Promise<unknown>} readiness the meter's lookup waits for it
 * @returns {Promise<boolean>} false if the lookup failed, or a later search has replaced this one
 */
async function runSearch(getSnapshot, readiness) {
  const [searchNumber, text, query] = [++searchCount, input.value.trim(), normalizeText(input.value)];
  [matches, activeIndex] = [findMatches(listEntries(getSnapshot()), query), 0];
  renderResults(matches.length ? "" : "Searching…");
  await readiness;
  const snapshot = getSnapshot();
  if (!snapshot || searchNumber !== searchCount) return false;
  try {
    const meter = await fetchMeter(snapshot.info, text);
    if (searchNumber !== searchCount) return false;
    const meterEntries = meter ? [createMeterEntry(snapshot.directory, meter)] : [];
    matches = findMatches([...listEntries(snapshot), ...meterEntries], query);
    const detail = snapshot.info.scopes.includes("meters") ? "No meter has exactly this ID." : MISSING_SCOPE_MESSAGE;
    renderResults(matches.length ? "" : `No name contains “${text}”. ${detail}`);
    return true;
  } catch (error) {
    if (searchNumber === searchCount)
      renderResults(`The search for a meter failed. ${describeFailure(error)} Press Enter to try again.`);
    return false;
  }
}

/** @param {string} message */
function renderResults(message) {
  const options = matches.map(({ label, note }, index) => {
    const option = createElement("div", "", label, createElement("span", "note", ` ${note}`));
    return Object.assign(option, { id: `result-${index}`, role: "option" });
  });
  resultList.replaceChildren(...options, ...(message ? [createElement("p", "note", message)] : []));
  activateOption(activeIndex);
  toggleResults(input.value.trim() !== "" && document.activeElement === input);
}

/** @param {number} index */
function activateOption(index) {
  const options = resultList.querySelectorAll("[role=option]");
  activeIndex = Math.max(0, Math.min(index, options.length - 1));
  for (const option of options) option.ariaSelected = String(option === options[activeIndex]);
  input.setAttribute("aria-activedescendant", options[activeIndex]?.id ?? "");
}

/** @param {boolean} isOpen */
function toggleResults(isOpen) {
  resultList.hidden = !isOpen;
  input.ariaExpanded = String(isOpen);
}

/**
 * @param {() => Snapshot | undefined} getSnapshot
 * @param {() => Promise<void>} refreshDirectory
 * @param {(group: Group, meterID?: string) => void} selectGroup
 */
export function setUpSearch(getSnapshot, refreshDirectory, selectGroup) {
  let directoryRefresh = Promise.resolve();
  const startSearch = (/** @type {number} */ delayMs) =>
    runSearch(getSnapshot, Promise.all([directoryRefresh, new Promise((resolve) => setTimeout(resolve, delayMs))]));
  const chooseEntry = (/** @type {Entry | undefined} */ entry) => {
    if (!entry) return;
    searchCount++;
    input.value = "";
    toggleResults(false);
    selectGroup(entry.group, entry.meterID);
  };
  input.addEventListener("blur", () => toggleResults(false));
  input.addEventListener("focus", () => {
    directoryRefresh = refreshDirectory();
    startSearch(0);
  });
  input.addEventListener("input", () => startSearch(LOOKUP_DELAY_MS));
  input.addEventListener("keydown", async (event) => {
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      activateOption(activeIndex + (event.key === "ArrowDown" ? 1 : -1));
    } else if (event.key === "Enter" && input.value.trim()) {
      // A meter with this ID would precede a name that only contains it.
      const isCertain = activeIndex > 0 || matches[0]?.terms.includes(normalizeText(input.value));
      if (isCertain || (await startSearch(0))) chooseEntry(matches[activeIndex]);
    }
  });
  resultList.addEventListener("click", ({ target }) =>
    chooseEntry(matches[[...resultList.children].findIndex((child) => child.contains(/** @type {Node} */ (target)))]),
  );
  // The input keeps the focus, or the list would close before the click arrives.
  resultList.addEventListener("mousedown", (event) => event.preventDefault());
}

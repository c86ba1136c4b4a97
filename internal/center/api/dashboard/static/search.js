// The search box: finds neighborhoods, feeders and substations by any part of a past or present name.

import { fetchRows } from "./api.js";
import { createElement, getElement } from "./dom.js";

const MAX_RESULTS = 12;

/**
 * @typedef {object} Entry
 * @property {Group} group
 * @property {string} label
 * @property {string[]} terms normalized
 */

const input = /** @type {HTMLInputElement} */ (getElement("search"));
const resultList = getElement("search-results");

/** @type {Promise<Entry[]>} */
let loadedEntries = Promise.resolve([]);
let activeIndex = 0;

/** @type {(text: string) => string} */
const normalizeText = (text) => text.normalize("NFKD").replace(/\p{M}/gu, "").toLowerCase().trim();

/** @returns {Promise<Entry[]>} */
async function fetchEntries() {
  /** @type {Neighborhood[]} */
  const neighborhoods = await fetchRows("neighborhoods");
  /** @type {Entry[]} */
  const entries = neighborhoods.map(({ id, name, sites }) => ({
    group: { kind: "neighborhood", name: id },
    label: name === id ? id : `${name} (${id})`,
    terms: [id, ...sites.map((site) => site.name)].map(normalizeText),
  }));
  for (const kind of /** @type {const} */ (["feeder", "substation"])) {
    for (const name of new Set(neighborhoods.flatMap(({ sites }) => sites.map((site) => site[kind])))) {
      entries.push({ group: { kind, name }, label: name, terms: [normalizeText(name)] });
    }
  }
  return entries;
}

/** @returns {Promise<Entry[]>} the entries that contain each word of the input: equal ones first, then prefixes */
async function findMatches() {
  const entries = await loadedEntries;
  const query = normalizeText(input.value);
  const words = query.split(/\s+/);
  const rankEntry = (/** @type {Entry} */ { terms }) =>
    Number(terms.includes(query)) + Number(terms.some((term) => term.startsWith(query)));
  return entries
    .filter(({ terms }) => terms.some((term) => words.every((word) => term.includes(word))))
    .sort((first, second) => rankEntry(second) - rankEntry(first))
    .slice(0, MAX_RESULTS);
}

/** @param {boolean} isOpen */
function toggleResults(isOpen) {
  resultList.hidden = !isOpen;
  input.ariaExpanded = String(isOpen);
}

/** @param {(group: Group) => void} chooseGroup */
async function renderResults(chooseGroup) {
  const matches = await findMatches();
  activeIndex = Math.max(0, Math.min(activeIndex, matches.length - 1));
  const options = matches.map(({ group, label }, index) => {
    const option = createElement("div", "", label, createElement("span", "note", ` ${group.kind}`));
    Object.assign(option, { id: `result-${index}`, role: "option", ariaSelected: String(index === activeIndex) });
    option.addEventListener("click", () => chooseGroup(group));
    return option;
  });
  resultList.replaceChildren(...options);
  if (matches.length === 0) resultList.append(createElement("p", "note", `No name contains “${input.value.trim()}”.`));
  input.setAttribute("aria-activedescendant", options[activeIndex]?.id ?? "");
  toggleResults(input.value.trim() !== "" && document.activeElement === input);
}

/**
 * @param {(group: Group) => void} selectGroup
 * @param {(error: unknown) => void} reportFailure
 */
export function setUpSearch(selectGroup, reportFailure) {
  const chooseGroup = (/** @type {Group} */ group) => {
    input.value = "";
    toggleResults(false);
    selectGroup(group);
  };
  const showResults = (/** @type {number} */ index) => {
    activeIndex = index;
    renderResults(chooseGroup);
  };
  input.addEventListener("focus", () => {
    loadedEntries = fetchEntries().catch((error) => {
      reportFailure(error);
      return [];
    });
  });
  input.addEventListener("blur", () => toggleResults(false));
  input.addEventListener("input", () => showResults(0));
  input.addEventListener("keydown", async (event) => {
    if (event.key === "ArrowDown" || event.key === "ArrowUp") {
      event.preventDefault();
      showResults(activeIndex + (event.key === "ArrowDown" ? 1 : -1));
    } else if (event.key === "Enter" && input.value.trim()) {
      const match = (await findMatches())[activeIndex];
      if (match) chooseGroup(match.group);
    }
  });
  // The input keeps the focus, or the list would close before the click arrives.
  resultList.addEventListener("mousedown", (event) => event.preventDefault());
}

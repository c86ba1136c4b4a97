// A notice says what is wrong, what to do about it, and which neighborhoods it affects.

import { createElement, linkGroup } from "./dom.js";
import { formatCount } from "./format.js";

/** The number of items that a notice lists until it is expanded. */
const COLLAPSED_COUNT = 7;

/** @type {Set<string>} */
const expandedTitles = new Set();

/**
 * @template Item
 * @typedef {object} Notice
 * @property {string} state the class that gives the color
 * @property {string} title unique on the page
 * @property {string} [subtitle] the default is the number of items
 * @property {string} explanation
 * @property {string} remedy
 * @property {Item[]} items the most urgent first, because only the first are listed
 * @property {(item: Item) => HTMLElement} renderItem
 */

/**
 * @template Item
 * @param {Notice<Item>} notice
 * @returns {HTMLElement}
 */
export function createNotice(notice) {
  const { state, title, explanation, remedy, items, subtitle = formatCount(items.length) } = notice;
  const { shown, controls } = collapseItems(title, items);
  return createElement(
    "section",
    `notice ${state}`,
    createElement("h3", "", `${title} `, createElement("span", "note", subtitle)),
    createElement("p", "note", `${explanation} `, createElement("span", "remedy", remedy)),
    createElement("div", "", ...shown.map(notice.renderItem), ...controls),
  );
}

/**
 * @template Item
 * @param {string} title unique on the page
 * @param {Item[]} items
 * @param {number} [collapsedCount]
 * @returns {{ shown: Item[], controls: HTMLElement[] }} the items to list, and a button that shows or hides the others
 */
export function collapseItems(title, items, collapsedCount = COLLAPSED_COUNT) {
  if (items.length <= collapsedCount) return { shown: items, controls: [] };
  const isExpanded = expandedTitles.has(title);
  const label = isExpanded ? "Show fewer" : `${formatCount(items.length - collapsedCount)} more`;
  const button = createElement("button", "note", label);
  button.dataset.expands = title;
  button.ariaExpanded = String(isExpanded);
  return { shown: isExpanded ? items : items.slice(0, collapsedCount), controls: [button] };
}

/**
 * Expands or collapses a list, and keeps its button in focus and on the screen.
 * @param {string} title
 * @param {() => void} redrawPage
 */
export function toggleList(title, redrawPage) {
  const wasExpanded = expandedTitles.delete(title);
  if (!wasExpanded) expandedTitles.add(title);
  redrawPage();
  const button = document.querySelector(`[data-expands="${CSS.escape(title)}"]`);
  if (button instanceof HTMLElement) button.focus({ preventScroll: !wasExpanded });
}

/**
 * @param {Directory} directory
 * @param {string} id
 * @param {string} [note]
 * @returns {HTMLElement} a button that selects the neighborhood
 */
export function createNeighborhoodButton(directory, id, note = "") {
  const name = directory.get(id)?.name ?? id;
  const button = createElement("button", "", name, createElement("span", "note", note && ` ${note}`));
  return linkGroup(button, { kind: "neighborhood", name: id });
}

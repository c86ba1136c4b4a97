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
 * @property {Item[]} items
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
 * @returns {{ shown: Item[], controls: HTMLElement[] }} the items to list, and a button for the others, if any
 */
export function collapseItems(title, items) {
  if (expandedTitles.has(title) || items.length <= COLLAPSED_COUNT) return { shown: items, controls: [] };
  const button = createElement("button", "note", `${formatCount(items.length - COLLAPSED_COUNT)} more`);
  button.dataset.expands = title;
  return { shown: items.slice(0, COLLAPSED_COUNT), controls: [button] };
}

/**
 * Makes the next rendering of a notice list all its items.
 * @param {string} title
 */
export function expandNotice(title) {
  expandedTitles.add(title);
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

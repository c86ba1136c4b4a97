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
  const shown = expandedTitles.has(title) ? items : items.slice(0, COLLAPSED_COUNT);
  const list = createElement("div", "", ...shown.map(notice.renderItem));
  if (shown.length < items.length) {
    const button = createElement("button", "note", `${formatCount(items.length - shown.length)} more`);
    button.dataset.expands = title;
    list.append(button);
  }
  return createElement(
    "section",
    `notice ${state}`,
    createElement("h3", "", `${title} `, createElement("span", "note", subtitle)),
    createElement("p", "note", `${explanation} `, createElement("span", "remedy", remedy)),
    list,
  );
}

/**
 * Makes the next rendering of a notice list all its items.
 * @param {string} title
 */
export function expandNotice(title) {
  expandedTitles.add(title);
}

/**
 * @param {Names} names
 * @param {string} id
 * @param {string} [note]
 * @returns {HTMLElement} a button that selects the neighborhood
 */
export function createNeighborhoodButton(names, id, note = "") {
  const button = createElement("button", "", names.get(id) ?? id, createElement("span", "note", note && ` ${note}`));
  return linkGroup(button, { kind: "neighborhood", name: id });
}

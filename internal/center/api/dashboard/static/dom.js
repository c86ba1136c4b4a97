// DOM construction. Names from the API only ever become text nodes and attribute values.

import { formatCode, formatCount } from "./format.js";

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`index.html has no element with id ${id}`);
  return element;
}

/**
 * Sets the text of an element, and hides the element if text is empty.
 * @param {string} id
 * @param {string} text
 */
export function showText(id, text) {
  const element = getElement(id);
  // A screen reader announces an alert again whenever its text is set.
  if (element.textContent !== text) element.textContent = text;
  element.hidden = !text;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Replaces only the children that differ, so that a refresh keeps the focus and the scroll position.
 * If a focused control is replaced, the one with the same target gets the focus.
 * @param {HTMLElement} parent
 * @param {HTMLElement[]} children
 */
export function updateChildren(parent, children) {
  const current = [...parent.children];
  const focused = document.activeElement;
  const hadFocus = focused instanceof HTMLButtonElement && parent.contains(focused);
  children.forEach((child, index) => {
    if (index >= current.length) parent.append(child);
    else if (!current[index].isEqualNode(child)) current[index].replaceWith(child);
  });
  for (const surplus of current.slice(children.length)) surplus.remove();
  if (!hadFocus || focused.isConnected) return;
  const target = JSON.stringify(focused.dataset);
  const buttons = [...parent.querySelectorAll("button")];
  buttons.find((button) => JSON.stringify(button.dataset) === target)?.focus({ preventScroll: true });
}

/**
 * Makes a click on element select group.
 * @param {HTMLElement} element
 * @param {Group} group
 * @returns {HTMLElement}
 */
export function linkGroup(element, group) {
  Object.assign(element.dataset, group);
  return element;
}

/**
 * Makes a click on element select the interval that contains time.
 * @param {HTMLElement} element
 * @param {number} time in Unix milliseconds
 * @returns {HTMLElement}
 */
export function linkTime(element, time) {
  element.dataset.time = String(time);
  return element;
}

/**
 * Lists each distinct element of states with its count.
 * @param {HTMLElement} legend
 * @param {string[]} states
 */
export function renderLegend(legend, states) {
  updateChildren(
    legend,
    [...Map.groupBy(states, (state) => state)].map(([state, { length }]) =>
      createElement("li", state, `${formatCount(length)} ${formatCode(state)}`),
    ),
  );
}

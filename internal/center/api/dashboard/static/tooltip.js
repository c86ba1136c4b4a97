// The tooltip belongs to a position, not to an element, so that it outlives a redraw and shows the new value.

import { getElement } from "./dom.js";

const MARGIN = 14;

/** @type {{ x: number, y: number } | null} */
let anchor = null;
/** Safari reports the click that follows a tap as that of a mouse, so the type is taken from earlier events. */
let pointerType = "mouse";

/** @returns {boolean} whether the current click is a tap */
export function isTap() {
  return pointerType !== "mouse";
}

/** Makes the tooltip follow a mouse, and stay at a tap until the next touch. */
export function setUpTooltip() {
  addEventListener("pointerdown", (event) => {
    pointerType = event.pointerType;
    if (isTap()) moveTooltip(null);
  });
  addEventListener("pointerup", moveTooltip);
  addEventListener("pointermove", (event) => {
    pointerType = event.pointerType;
    if (!isTap()) moveTooltip(event);
  });
  document.documentElement.addEventListener("pointerleave", () => isTap() || moveTooltip(null));
  addEventListener("keydown", (event) => event.key === "Escape" && moveTooltip(null));
  addEventListener("scroll", refreshTooltip);
}

/** @param {{ x: number, y: number } | null} position in the viewport; null hides the tooltip */
export function moveTooltip(position) {
  anchor = position;
  refreshTooltip();
}

/** Shows the data-tooltip attribute of the element that is now at the tooltip's position. */
export function refreshTooltip() {
  const tooltip = getElement("tooltip");
  const source = anchor && document.elementFromPoint(anchor.x, anchor.y)?.closest("[data-tooltip]");
  tooltip.textContent = source?.getAttribute("data-tooltip") ?? "";
  tooltip.hidden = !tooltip.textContent;
  if (!anchor) return;
  const isBelow = anchor.y + tooltip.offsetHeight + MARGIN < innerHeight;
  tooltip.style.left = `${Math.min(anchor.x + MARGIN, innerWidth - tooltip.offsetWidth - MARGIN)}px`;
  tooltip.style.top = `${isBelow ? anchor.y + MARGIN : anchor.y - MARGIN - tooltip.offsetHeight}px`;
}

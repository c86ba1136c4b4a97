// A grid of cells, which is one stop of the Tab key and has its own cursor.

import { createElement, linkGroup, updateChildren } from "./dom.js";
import { moveTooltip } from "./tooltip.js";

/** @type {Map<HTMLElement, number>} The index of the cell under each grid's cursor. */
const cursorIndexes = new Map();

/**
 * @typedef {object} Cell
 * @property {string} label
 * @property {string} detail
 * @property {string} block the title of the block that contains the cell
 * @property {string} className
 * @property {string} tooltip
 * @property {Group} [group]
 */

/**
 * Draws blocks of cells at the size that fills about height pixels, and labels them if they are few.
 * @param {HTMLElement} grid
 * @param {Cell[]} allCells
 * @param {number} height
 */
export function renderCellGrid(grid, allCells, height) {
  const blocks = [...Map.groupBy(allCells, (cell) => cell.block)];
  const [minimumSize, labelledSize, maximumSize] = [5, 52, 68];
  const fittingSize = Math.floor(Math.sqrt((grid.clientWidth * height) / allCells.length)) - 1;
  const cellSize = Math.min(Math.max(fittingSize, minimumSize), maximumSize);
  const isLabelled = grid.classList.toggle("labelled", cellSize >= labelledSize);
  grid.style.setProperty("--cell-size", `${cellSize}px`);
  grid.onkeydown = (event) => handleKey(event, grid);
  grid.onfocus = () => grid.matches(":focus-visible") && moveCursor(grid, cursorIndexes.get(grid) ?? 0);
  grid.onblur = () => moveTooltip(null);
  let index = 0;
  const createCell = (/** @type {Cell} */ cell) => {
    const element = createElement("span", `cell ${cell.className}`);
    element.classList.toggle("cursor", index === cursorIndexes.get(grid));
    Object.assign(element, { id: `${grid.id}-${index++}`, role: "option", ariaLabel: cell.tooltip });
    if (isLabelled) element.append(createElement("strong", "cell-name", cell.label), cell.detail);
    element.dataset.tooltip = cell.tooltip;
    return cell.group ? linkGroup(element, cell.group) : element;
  };
  updateChildren(
    grid,
    blocks.map(([title, cells]) => {
      const block = createElement("div", "cell-group", ...cells.map(createCell));
      const columnCount =
        blocks.length === 1 ? cells.length : Math.ceil(cells.length / Math.floor(Math.sqrt(cells.length)));
      if (isLabelled && title) block.prepend(createElement("p", "note", title));
      block.style.setProperty("--columns", String(columnCount));
      return block;
    }),
  );
}

/**
 * Moves the cursor with the arrow keys, Home and End, and selects its cell with Enter or Space.
 * @param {KeyboardEvent} event
 * @param {HTMLElement} grid
 */
function handleKey(event, grid) {
  const cells = listCells(grid);
  const index = Math.min(cursorIndexes.get(grid) ?? 0, cells.length - 1);
  if (index < 0 || event.altKey || event.metaKey) return;
  /** @type {Record<string, (() => void) | undefined>} */
  const actions = {
    ArrowLeft: () => moveCursor(grid, index - 1),
    ArrowRight: () => moveCursor(grid, index + 1),
    ArrowUp: () => moveCursor(grid, findVerticalNeighbor(cells, index, -1)),
    ArrowDown: () => moveCursor(grid, findVerticalNeighbor(cells, index, 1)),
    Home: () => moveCursor(grid, 0),
    End: () => moveCursor(grid, cells.length - 1),
    Enter: () => cells[index].click(),
    " ": () => cells[index].click(),
  };
  if (actions[event.key]) event.preventDefault();
  actions[event.key]?.();
}

/** @type {(grid: HTMLElement) => HTMLElement[]} */
const listCells = (grid) => [.../** @type {NodeListOf<HTMLElement>} */ (grid.querySelectorAll(".cell"))];

/**
 * @param {HTMLElement[]} cells
 * @param {number} index
 * @param {1 | -1} direction 1 is down
 * @returns {number} the index of the nearest cell in that direction, or index if there is none
 */
function findVerticalNeighbor(cells, index, direction) {
  const origin = cells[index].getBoundingClientRect();
  const distances = cells.map((cell) => {
    const { x, y } = cell.getBoundingClientRect();
    return direction * (y - origin.y) > origin.height / 2 ? Math.hypot(x - origin.x, y - origin.y) : Infinity;
  });
  const shortest = distances.reduce((first, second) => Math.min(first, second));
  return shortest === Infinity ? index : distances.indexOf(shortest);
}

/**
 * Also shows the tooltip of the new cell.
 * @param {HTMLElement} grid
 * @param {number} index
 */
function moveCursor(grid, index) {
  const cell = listCells(grid)[index];
  if (!cell) return;
  grid.querySelector(".cursor")?.classList.remove("cursor");
  cell.classList.add("cursor");
  cursorIndexes.set(grid, index);
  grid.setAttribute("aria-activedescendant", cell.id);
  cell.scrollIntoView({ block: "nearest" });
  const { x, y, width, height } = cell.getBoundingClientRect();
  moveTooltip({ x: x + width / 2, y: y + height / 2 });
}

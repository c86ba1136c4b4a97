// The theme, thresholds, tooltips and keyboard control that all charts share.

import { isTap, moveTooltip, refreshTooltip } from "./tooltip.js";

/** @typedef {import("uplot")} Plot */

/**
 * @typedef {object} Threshold
 * @property {number} value on the x axis
 * @property {string} label
 * @property {string} color
 */

/**
 * @typedef {object} Chart
 * @property {import("uplot").AlignedData} data
 * @property {import("uplot").Series[]} series
 * @property {import("uplot").Scales} scales
 * @property {import("uplot").Axis} xAxis
 * @property {import("uplot").Axis} yAxis
 * @property {(index: number) => string} describePoint
 * @property {number} [pointsPerValue] the number of consecutive points that show one value
 * @property {Threshold[]} [thresholds]
 * @property {(plot: Plot) => void} [drawBackground]
 * @property {(index: number) => void} [selectPoint] for a click or Enter
 * @property {(index: number) => void} [tapPoint] for a tap, in place of selectPoint and the tooltip
 */

const FONT_FAMILY = "Inter, system-ui, sans-serif";

/** @type {Map<HTMLElement, Plot>} */
const plots = new Map();
/**
 * The value on the x axis at which the keyboard has left the cursor of a focused chart.
 * @type {Map<HTMLElement, number>}
 */
const keyboardValues = new Map();

/**
 * @param {string} name a variable of style.css
 * @returns {string} a color as #rrggbb, to which an opacity can be appended
 */
export function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

/**
 * @param {(value: number) => string} formatValue
 * @returns {import("uplot").Axis}
 */
export function createAxis(formatValue) {
  return { values: (_, ticks) => ticks.map((tick) => (tick === null ? "" : formatValue(tick))) };
}

/**
 * Replaces the chart in container.
 * @param {HTMLElement} container
 * @param {Chart} chart
 */
export function renderChart(container, chart) {
  const axisTheme = {
    stroke: getColor("muted"),
    font: `11px ${FONT_FAMILY}`,
    ticks: { show: false },
    grid: { stroke: getColor("border"), width: 1 },
  };
  /** @type {import("uplot").Options} */
  const options = {
    width: container.clientWidth,
    height: container.clientHeight,
    padding: [8, 20, chart.xAxis.size === 0 ? 8 : 0, 0],
    legend: { show: false },
    cursor: { y: false, points: { show: false }, drag: { x: false, y: false } },
    scales: chart.scales,
    series: [{}, ...chart.series.map((series) => ({ points: { show: false }, ...series }))],
    axes: [
      { ...axisTheme, size: 24, ...chart.xAxis },
      { ...axisTheme, size: 58, space: 26, ...chart.yAxis },
    ],
    hooks: {
      drawClear: [(plot) => chart.drawBackground?.(plot)],
      draw: [(plot) => drawThresholds(plot, chart.thresholds ?? [])],
      // The axis moves with the live view, so the same pixel would be another value.
      ready: [(plot) => moveCursor(plot, keyboardValues.get(container))],
      setCursor: [
        ({ over, cursor }) => {
          over.dataset.tooltip =
            typeof cursor.idx === "number" && cursor.idx in chart.data[0] ? chart.describePoint(cursor.idx) : "";
          container.ariaValueText = over.dataset.tooltip;
          container.ariaValueNow = String(Math.round((100 * (cursor.idx ?? 0)) / (chart.data[0].length || 1)));
          refreshTooltip();
        },
      ],
    },
  };
  const previous = plots.get(container);
  const { left = -1, top = -1 } = previous?.cursor ?? {};
  previous?.destroy();
  // The new plot keeps the cursor, so that an open tooltip shows the new value.
  const plot = new uPlot({ ...options, cursor: { ...options.cursor, left, top } }, chart.data, container);
  plot.over.addEventListener("click", (event) => handleClick(event, plot, chart));
  container.onkeydown = (event) => handleKey(event, container, plot, chart);
  container.onpointermove = () => keyboardValues.delete(container);
  container.onblur = () => {
    keyboardValues.delete(container);
    moveTooltip(null);
  };
  plots.set(container, plot);
}

/**
 * Selects the point under a mouse. A finger cannot hover, so a tap only shows the point's value.
 * @param {MouseEvent} event
 * @param {Plot} plot
 * @param {Chart} chart
 */
function handleClick(event, plot, { data: [positions], selectPoint, tapPoint }) {
  if (positions.length === 0) return;
  const box = plot.over.getBoundingClientRect();
  const left = event.x - box.left;
  if (!isTap()) selectPoint?.(plot.posToIdx(left));
  else if (tapPoint) {
    plot.setCursor({ left: -1, top: -1 });
    moveTooltip(null);
    tapPoint(plot.posToIdx(left));
  } else {
    plot.setCursor({ left, top: event.y - box.top });
    moveTooltip(event);
  }
}

/**
 * Moves the cursor with the arrow keys, Home and End, and selects its point with Enter.
 * @param {KeyboardEvent} event
 * @param {HTMLElement} container
 * @param {Plot} plot
 * @param {Chart} chart
 */
function handleKey(event, container, plot, { data: [positions], pointsPerValue = 1, selectPoint }) {
  if (positions.length === 0 || event.altKey || event.metaKey) return;
  const lastIndex = positions.length / pointsPerValue - 1;
  const index = Math.floor((plot.cursor.idx ?? positions.length) / pointsPerValue);
  if (event.key === "Enter") selectPoint?.(Math.min(index, lastIndex) * pointsPerValue);
  const nextIndex = { ArrowLeft: index - 1, ArrowRight: index + 1, Home: 0, End: lastIndex }[event.key];
  if (nextIndex === undefined) return;
  event.preventDefault();
  const firstPoint = Math.max(0, Math.min(nextIndex, lastIndex)) * pointsPerValue;
  keyboardValues.set(container, (positions[firstPoint] + positions[firstPoint + pointsPerValue - 1]) / 2);
  moveCursor(plot, keyboardValues.get(container));
}

/**
 * @param {Plot} plot
 * @param {number | undefined} value on the x axis; undefined leaves the cursor
 */
function moveCursor(plot, value) {
  if (value === undefined) return;
  const box = plot.over.getBoundingClientRect();
  const [left, top] = [Math.max(0, plot.valToPos(value, "x")), box.height / 2];
  plot.setCursor({ left, top });
  moveTooltip({ x: box.left + Math.max(1, Math.min(left, box.width - 1)), y: box.top + top });
}

/**
 * Draws a vertical line for each threshold. A label that would overlap an earlier one goes below it.
 * @param {Plot} plot
 * @param {Threshold[]} thresholds
 */
function drawThresholds(plot, thresholds) {
  const { ctx: context, bbox: box } = plot;
  const pixel = devicePixelRatio;
  /** @type {number[]} */
  const rowEnds = [];
  context.save();
  Object.assign(context, { font: `${11 * pixel}px ${FONT_FAMILY}`, textAlign: "left", textBaseline: "top" });
  context.lineWidth = pixel;
  context.setLineDash([4 * pixel, 3 * pixel]);
  for (const { value, label, color } of thresholds.toSorted((first, second) => first.value - second.value)) {
    const position = plot.valToPos(value, "x", true);
    Object.assign(context, { strokeStyle: getColor(color), fillStyle: getColor(color) });
    context.beginPath();
    context.moveTo(position, box.top + box.height);
    context.lineTo(position, box.top);
    context.stroke();
    const width = context.measureText(label).width + 8 * pixel;
    const left = position - width < box.left ? position : position - width;
    const row = [...rowEnds, -Infinity].findIndex((end) => end <= left);
    rowEnds[row] = left + width;
    context.fillText(label, left + 4 * pixel, box.top + (13 * row - 2) * pixel);
  }
  context.restore();
}

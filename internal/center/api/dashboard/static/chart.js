// The theme, thresholds, tooltips and keyboard control that all charts share.

import { moveTooltip, refreshTooltip } from "./tooltip.js";

/** @typedef {import("uplot")} Plot */

/**
 * @typedef {object} Threshold
 * @property {"x" | "y"} axis
 * @property {number} value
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
 * @property {(index: number) => void} [selectPoint]
 */

const FONT_FAMILY = "Inter, system-ui, sans-serif";

/** @type {Map<HTMLElement, Plot>} */
const plots = new Map();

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
      draw: (chart.thresholds ?? []).map((threshold) => (plot) => drawThreshold(plot, threshold)),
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
  plot.over.addEventListener("click", (event) => {
    if (chart.data[0].length > 0) chart.selectPoint?.(plot.posToIdx(event.offsetX));
  });
  container.onkeydown = (event) => handleKey(event, plot, chart);
  container.onblur = () => moveTooltip(null);
  plots.set(container, plot);
}

/**
 * Moves the cursor with the arrow keys, Home and End, and selects its point with Enter.
 * @param {KeyboardEvent} event
 * @param {Plot} plot
 * @param {Chart} chart
 */
function handleKey(event, plot, { data: [positions], pointsPerValue = 1, selectPoint }) {
  if (positions.length === 0 || event.altKey || event.metaKey) return;
  const lastIndex = positions.length / pointsPerValue - 1;
  const index = Math.floor((plot.cursor.idx ?? positions.length) / pointsPerValue);
  if (event.key === "Enter") selectPoint?.(Math.min(index, lastIndex) * pointsPerValue);
  const nextIndex = { ArrowLeft: index - 1, ArrowRight: index + 1, Home: 0, End: lastIndex }[event.key];
  if (nextIndex === undefined) return;
  event.preventDefault();
  const firstPoint = Math.max(0, Math.min(nextIndex, lastIndex)) * pointsPerValue;
  const box = plot.over.getBoundingClientRect();
  const center = plot.valToPos((positions[firstPoint] + positions[firstPoint + pointsPerValue - 1]) / 2, "x");
  const [left, top] = [Math.max(0, center), box.height / 2];
  plot.setCursor({ left, top });
  moveTooltip({ x: box.left + Math.max(1, Math.min(left, box.width - 1)), y: box.top + top });
}

/**
 * @param {Plot} plot
 * @param {Threshold} threshold
 */
function drawThreshold(plot, { axis, value, label, color }) {
  const { ctx: context, bbox: box } = plot;
  const pixel = devicePixelRatio;
  const position = plot.valToPos(value, axis, true);
  const [startX, startY, endX, endY] =
    axis === "x"
      ? [position, box.top + box.height, position, box.top]
      : [box.left, position, box.left + box.width, position];
  context.save();
  Object.assign(context, {
    strokeStyle: getColor(color),
    fillStyle: getColor(color),
    lineWidth: pixel,
    font: `${11 * pixel}px ${FONT_FAMILY}`,
    textAlign: "right",
    textBaseline: axis === "x" ? "top" : "bottom",
  });
  context.setLineDash([4 * pixel, 3 * pixel]);
  context.beginPath();
  context.moveTo(startX, startY);
  context.lineTo(endX, endY);
  context.stroke();
  context.fillText(label, endX - 4 * pixel, endY - 2 * pixel);
  context.restore();
}

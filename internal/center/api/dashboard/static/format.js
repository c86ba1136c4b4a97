// Display formats. A missing number is a dash, never a zero.

const MISSING = "–";
const countFormat = new Intl.NumberFormat();
const measurementFormat = new Intl.NumberFormat(undefined, { maximumSignificantDigits: 3 });
// Coverage must not be rounded up to 100%.
const percentFormat = new Intl.NumberFormat(undefined, { maximumFractionDigits: 2, roundingMode: "trunc" });

/**
 * @param {number | null} count
 * @returns {string}
 */
export function formatCount(count) {
  return count === null ? MISSING : countFormat.format(count);
}

/**
 * @param {number} count
 * @param {string} noun in the singular
 * @returns {string}
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * @param {number | null} percent
 * @returns {string}
 */
export function formatPercent(percent) {
  return percent === null ? MISSING : `${percentFormat.format(percent)}%`;
}

/**
 * @param {number | null} value
 * @param {[threshold: number, size: number, symbol: string][]} units in descending order
 * @returns {string}
 */
function formatMeasurement(value, units) {
  for (const [threshold, size, symbol] of units) {
    if (value !== null && Math.abs(value) >= threshold) return `${measurementFormat.format(value / size)} ${symbol}`;
  }
  return MISSING;
}

/**
 * Only a simulation has intervals under a minute. Its readings stand for longer
 * ones, so their mean power would mean nothing.
 * @param {Info} info
 * @returns {"W" | "Wh"}
 */
function getLoadUnit(info) {
  return info.interval_ms < 60_000 ? "Wh" : "W";
}

/**
 * @param {Info} info
 * @param {number | null} wattHours the energy of one interval
 * @returns {number | null} the load, in the unit of getLoadUnit
 */
export function computeLoad(info, wattHours) {
  return wattHours === null || getLoadUnit(info) === "Wh" ? wattHours : (wattHours * 3_600_000) / info.interval_ms;
}

/**
 * @param {Info} info
 * @param {number | null} load
 * @returns {string}
 */
export function formatLoad(info, load) {
  return formatPrefixed(load, getLoadUnit(info));
}

/**
 * @param {number} kilowatts
 * @returns {string}
 */
export function formatPower(kilowatts) {
  return formatPrefixed(1000 * kilowatts, "W");
}

/** @type {(value: number | null, unit: string) => string} */
function formatPrefixed(value, unit) {
  return formatMeasurement(value, [
    [1e9, 1e9, `G${unit}`],
    [1e6, 1e6, `M${unit}`],
    [1e3, 1e3, `k${unit}`],
    [0, 1, unit],
  ]);
}

/**
 * @param {Info} info
 * @param {number | null} wattHours the energy of one interval
 * @returns {string} the rounded load, and the exact energy
 */
export function formatEnergy(info, wattHours) {
  return `${formatLoad(info, computeLoad(info, wattHours))} (${formatCount(wattHours)} Wh)`;
}

/**
 * @param {number | null} perSecond
 * @returns {string}
 */
export function formatRate(perSecond) {
  return perSecond === null ? MISSING : measurementFormat.format(perSecond);
}

/**
 * @param {number | null} seconds
 * @returns {string}
 */
export function formatDuration(seconds) {
  return formatMeasurement(seconds, [
    [2 * 86_400, 86_400, "days"],
    [2 * 3600, 3600, "h"],
    [300, 60, "min"],
    [0, 1, "s"],
  ]);
}

/** @type {(info: Info, options?: Intl.DateTimeFormatOptions) => Intl.DateTimeFormat} */
function createTimeFormat(info, options) {
  return new Intl.DateTimeFormat(undefined, {
    month: "short",
    day: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    second: info.interval_ms % 60_000 === 0 ? undefined : "2-digit",
    hourCycle: "h23",
    ...options,
  });
}

/**
 * Formats an interval in the browser's time zone.
 * @param {Info} info
 * @param {number} interval
 * @param {"numeric"} [year] shows the year
 * @returns {string}
 */
export function formatInterval(info, interval, year) {
  return createTimeFormat(info, { timeZoneName: "short", year }).formatRange(
    interval * info.interval_ms,
    (interval + 1) * info.interval_ms,
  );
}

/**
 * @param {Info} info
 * @param {string} time in RFC 3339
 * @returns {string}
 */
export function formatTime(info, time) {
  return createTimeFormat(info).format(Date.parse(time));
}

/**
 * @param {number} time in Unix milliseconds
 * @returns {string} the value of a datetime-local input
 */
export function formatInputTime(time) {
  return new Date(time - 60_000 * new Date(time).getTimezoneOffset()).toISOString().slice(0, 19);
}

/**
 * @param {string} code a reason or a kind of finding
 * @returns {string}
 */
export function formatCode(code) {
  return code.replaceAll("_", " ");
}

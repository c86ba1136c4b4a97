// The data on display, and the requests that refresh it.

import { encodeRange, fetchRows, sendRequest } from "./api.js";
import { fetchDirectory } from "./directory.js";
import { fetchPart } from "./failures.js";
import { fetchMeter } from "./meter.js";
import { fetchPhases } from "./phases.js";
import { fetchHistory } from "./steps.js";
import { parseInterval } from "./totals.js";

/** The period of the requests that make the center read something of every neighborhood. */
const SLOW_PERIOD_MS = 10_000;
/** The longest period of the directory, which changes only with an operator's command. */
const DIRECTORY_PERIOD_MS = 30_000;

/**
 * @typedef {object} Snapshot
 * @property {Info} info
 * @property {import("./view.js").View} view
 * @property {number} interval
 * @property {Record<string, string>} range
 * @property {string} historyKey changes with the selection, and with every final outcome
 * @property {number} slowKey changes once in SLOW_PERIOD_MS
 * @property {string} directoryKey changes when directory is due again
 * @property {Directory} directory has the neighborhood of each total
 * @property {Total[]} totals
 * @property {Total[] | Rollup[] | null} history null if the group does not exist
 * @property {PhaseRollup[] | null} phases of a feeder or a substation
 * @property {Overdue[]} overdue
 * @property {Overdue[]} provisional
 * @property {FeederLoad[] | null} feeders
 * @property {string} feederKey changes when feeders is due again
 * @property {Meter | null} meter
 * @property {FogNode[] | null} fogNodes
 * @property {Finding[] | null} findings
 * @property {Collector[] | null} collectors
 * @property {import("./failures.js").Failures} failures the parts that are null or empty because their request failed
 */

/**
 * Fetches what may have changed since previous. It fails only without the center's time or a directory.
 * @param {import("./view.js").View} view
 * @param {Snapshot} [previous]
 * @returns {Promise<Snapshot>}
 */
export async function fetchSnapshot(view, previous) {
  /** @type {Info} */
  const info = await (await sendRequest("info")).json();
  // Until the cutoff an interval is nearly all pending, so the live view waits for that.
  const time = view.time ?? Date.parse(info.now) - info.cutoff_ms - info.interval_ms;
  const interval = Math.min(Math.floor(time / info.interval_ms), parseInterval(info, info.latest_interval_start));
  const range = encodeRange(info, interval, view.intervalCount);
  const firstInterval = interval - view.intervalCount + 1;
  const historyKey = JSON.stringify([info.feed_cursor, view.group, range]);
  const slowKey = Math.floor(Date.now() / SLOW_PERIOD_MS);
  const directoryKey = `${firstInterval} ${Math.floor(Date.now() / Math.min(DIRECTORY_PERIOD_MS, info.interval_ms))}`;
  const isSlowCurrent = previous?.slowKey === slowKey;
  // A row that is not final changes without moving the feed. A provisional one can last for days, so it is
  // fetched less often, but its publication moves the feed and shows at once.
  const isRowCurrent = (/** @type {Total | Rollup} */ row) =>
    row.final || (isSlowCurrent && !("status" in row && row.status === "pending"));
  const hasCurrentTotals =
    previous?.interval === interval &&
    previous.info.feed_cursor === info.feed_cursor &&
    previous.totals.every(isRowCurrent);
  const hasCurrentHistory = previous?.historyKey === historyKey && previous.history?.every(isRowCurrent);
  const fetchHealth = (/** @type {string} */ path) => (info.scopes.includes("health") ? fetchRows(path) : null);
  const single = encodeRange(info, interval, 1);
  const feederRange = view.ranksByPeak ? range : single;
  // A rating changes without moving the feed. A peak is costly, and changes little within SLOW_PERIOD_MS.
  const feederKey = JSON.stringify([feederRange, slowKey, view.ranksByPeak || info.feed_cursor]);
  /** @type {import("./failures.js").Failures} */
  const failures = new Map();
  /** @type {Partial<Record<import("./failures.js").Part, unknown>>} */
  const parameters = {
    totals: single,
    curves: [view.group, range],
    phases: [view.group, range],
    feeders: feederRange,
    meter: view.meterID,
    "names and limits": firstInterval,
  };
  /**
   * @template Result
   * @param {import("./failures.js").Part} part
   * @param {() => Promise<Result> | null} requestPart
   * @param {Result | false} [current] that of previous, if it is still current
   */
  const loadPart = async (part, requestPart, current) =>
    current && !previous?.failures.has(part) ? current : fetchPart(failures, part, parameters[part], requestPart);
  const [totals, history, phases, overdue, provisional, feeders, meter, fogNodes, findings, collectors] =
    await Promise.all([
      loadPart(
        "totals",
        () => fetchRows("totals", { ...single, provisional: "true" }),
        hasCurrentTotals && previous.totals,
      ),
      loadPart("curves", () => fetchHistory(view.group, range), hasCurrentHistory && previous.history),
      loadPart("phases", () => fetchPhases(view.group, range), hasCurrentHistory && previous.phases),
      loadPart("overdue totals", () => fetchRows("overdue")),
      loadPart("provisional totals", () => fetchRows("provisional")),
      loadPart(
        "feeders",
        () => fetchRows("feeders", feederRange),
        previous?.feederKey === feederKey && previous.feeders,
      ),
      loadPart("meter", () => fetchMeter(info, view.meterID)),
      loadPart("fog nodes", () => fetchHealth("fog-nodes")),
      loadPart("findings", () => fetchHealth("findings"), isSlowCurrent && previous.findings),
      loadPart("collectors", () => fetchHealth("collectors"), isSlowCurrent && previous.collectors),
    ]);
  const hasKnownNames = [...(totals ?? []), ...(history ?? [])].every(
    (row) => !row.neighborhood || previous?.directory.has(row.neighborhood),
  );
  const knownDirectory = hasKnownNames ? previous?.directory : undefined;
  const requestDirectory = () => fetchDirectory(info, firstInterval);
  const directory = knownDirectory
    ? ((await loadPart(
        "names and limits",
        requestDirectory,
        previous?.directoryKey === directoryKey && knownDirectory,
      )) ?? knownDirectory)
    : await requestDirectory();
  const keys = { historyKey, slowKey, directoryKey, feederKey };
  const lists = { totals: totals ?? [], overdue: overdue ?? [], provisional: provisional ?? [] };
  const parts = { history, phases, feeders, meter, fogNodes, findings, collectors };
  return { info, view, interval, range, directory, failures, ...keys, ...lists, ...parts };
}

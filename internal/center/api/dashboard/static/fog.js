// The current state of the fog nodes, and the neighborhoods that a failure affects.

import { createElement, getElement, renderLegend, showText, updateChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { renderCellGrid } from "./grid.js";
import { createNeighborhoodButton, createNotice } from "./notices.js";

const GRID_HEIGHT = 140;
const MAX_DESCRIBED_NODES = 20;
const STOPPED_STATES = ["down", "unregistered"];

/** @type {(node: FogNode) => string} */
const formatNode = (node) => `fog-${node.node}${node.name && ` (${node.name})`}`;

/** @type {(info: Info, node: FogNode) => string} */
function describeContact(info, node) {
  if (node.state === "unknown") return "No contact since the center restarted.";
  if (!STOPPED_STATES.includes(node.state)) return "";
  return node.last_contact ? `Last contact: ${formatTime(info, node.last_contact)}.` : "No contact is known.";
}

/**
 * @param {Info} info
 * @param {Directory} directory
 * @param {FogNode[] | null} nodes null if the token lacks the scope
 */
export function renderFogNodes(info, directory, nodes) {
  const cells = (nodes ?? []).map((node) => ({
    label: node.name || formatNode(node),
    detail: node.state,
    block: "",
    className: node.state,
    tooltip: [
      [formatNode(node), node.failure_domain, node.version].filter(Boolean).join(", "),
      node.state === "unknown"
        ? node.state
        : `${node.state}: serves ${node.member_count} of ${node.neighborhoods.length} neighborhoods, leads ${node.leader_count}`,
      describeContact(info, node),
    ].join("\n"),
  }));
  renderCellGrid(getElement("fog-grid"), cells, GRID_HEIGHT);
  renderLegend(
    getElement("fog-legend"),
    cells.map((cell) => cell.className),
  );
  renderStoppedNodes(info, directory, nodes);
}

/**
 * @param {FogNode[]} nodes
 * @returns {Map<string, number>} the number of each neighborhood's replicas among nodes
 */
function countReplicas(nodes) {
  const counts = new Map();
  for (const id of nodes.flatMap((node) => node.neighborhoods)) counts.set(id, (counts.get(id) ?? 0) + 1);
  return counts;
}

/** @type {typeof renderFogNodes} */
function renderStoppedNodes(info, directory, nodes) {
  const { stopped = [], running = [] } = Object.groupBy(nodes ?? [], (node) =>
    STOPPED_STATES.includes(node.state) ? "stopped" : "running",
  );
  const [stoppedCounts, runningCounts] = [stopped, running].map(countReplicas);
  const { unserved = [], minority = [] } = Object.groupBy(stoppedCounts, ([id, stoppedCount]) => {
    const runningCount = runningCounts.get(id) ?? 0;
    if (runningCount === 0) return "unserved";
    return runningCount <= stoppedCount ? "minority" : "majority";
  });
  const describeReplicas = (/** @type {string} */ id) => {
    const [runningCount = 0, stoppedCount = 0] = [runningCounts.get(id), stoppedCounts.get(id)];
    if (runningCount === 0) return "no replica left";
    return runningCount <= stoppedCount ? `${runningCount} of ${runningCount + stoppedCount} replicas left` : "";
  };
  /** @type {(first: string | undefined, second: string | undefined) => number} A missing ID is last. */
  const compareReplicaCounts = (first, second) =>
    first && second
      ? (runningCounts.get(first) ?? 0) - (runningCounts.get(second) ?? 0)
      : Number(!first) - Number(!second);
  // Both lists are cut, so the neighborhoods with the fewest replicas left come first, and so do their nodes.
  const failed = [...stopped, ...running.filter((node) => node.state === "degraded")]
    .map((node) => ({ ...node, neighborhoods: node.neighborhoods.toSorted(compareReplicaCounts) }))
    .sort((first, second) => compareReplicaCounts(first.neighborhoods[0], second.neighborhoods[0]));
  const notices = failed.slice(0, MAX_DESCRIBED_NODES).map((node) =>
    createNotice({
      state: node.state,
      title: `${formatNode(node)} is ${node.state}`,
      subtitle: `affects ${formatCount(node.neighborhoods.length)}`,
      explanation: describeContact(info, node),
      remedy: "Check that it runs, and that it reaches the center and the other replicas.",
      items: node.neighborhoods,
      renderItem: (id) => createNeighborhoodButton(directory, id, describeReplicas(id)),
    }),
  );
  let note = failed.length > notices.length ? `${formatCount(failed.length - notices.length)} more nodes.` : "";
  const unknownCount = running.filter((node) => node.state === "unknown").length;
  if (failed.length + unknownCount === 0)
    note = nodes ? "Every node is in contact now." : "This token lacks the scope “health”.";
  updateChildren(getElement("fog-failures"), [...notices, createElement("p", "note", note)]);
  const consequences = [
    unserved.length && `Neighborhoods with no replica left, whose totals are delayed: ${formatCount(unserved.length)}.`,
    minority.length &&
      `Neighborhoods without a majority of their replicas, whose totals may be late: ${formatCount(minority.length)}.`,
  ];
  const reassurance = unknownCount > 0 ? "" : "Every neighborhood has a majority of its replicas.";
  const consequence = consequences.filter(Boolean).join(" ") || reassurance;
  const formatShare = (/** @type {number} */ count) => `${formatCount(count)} of ${formatCount(nodes?.length ?? 0)}`;
  const warnings = [
    stopped.length && `Fog nodes down: ${formatShare(stopped.length)}. ${consequence}`,
    unknownCount && `Fog nodes not heard from since the center restarted: ${formatShare(unknownCount)}.`,
  ];
  showText("warning", warnings.filter(Boolean).join(" "));
}

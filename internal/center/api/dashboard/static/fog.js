// The current state of the fog nodes, and the neighborhoods that a failure affects.

import { createElement, getElement, renderCellGrid, showText, updateChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createNeighborhoodButton, createNotice } from "./notices.js";

const GRID_HEIGHT = 140;
const MAX_DESCRIBED_NODES = 20;
const STOPPED_STATES = ["down", "unregistered"];

/** @type {(node: FogNode) => string} */
const formatNode = (node) => `fog-${node.node}${node.name && ` (${node.name})`}`;

/** @type {(info: Info, node: FogNode) => string} */
function describeContact(info, node) {
  if (!STOPPED_STATES.includes(node.state)) return "";
  return node.last_contact ? `Last contact: ${formatTime(info, node.last_contact)}.` : "No contact is known.";
}

/**
 * @param {Info} info
 * @param {Names} names
 * @param {FogNode[] | null} nodes null if the token lacks the scope
 */
export function renderFogNodes(info, names, nodes) {
  const cells = (nodes ?? []).map((node) => ({
    label: node.name || formatNode(node),
    detail: node.state,
    block: "",
    className: node.state,
    tooltip: [
      [formatNode(node), node.failure_domain, node.version].filter(Boolean).join(", "),
      `${node.state}: serves ${node.member_count} of ${node.neighborhoods.length} neighborhoods, leads ${node.leader_count}`,
      describeContact(info, node),
    ].join("\n"),
  }));
  renderCellGrid(getElement("fog-grid"), cells, GRID_HEIGHT);
  updateChildren(
    getElement("fog-legend"),
    [...Map.groupBy(cells, (cell) => cell.className)].map(([state, members]) =>
      createElement("li", state, `${formatCount(members.length)} ${state}`),
    ),
  );
  renderFailures(info, names, nodes);
}

/** @type {typeof renderFogNodes} */
function renderFailures(info, names, nodes) {
  const { stopped = [], running = [] } = Object.groupBy(nodes ?? [], (node) =>
    STOPPED_STATES.includes(node.state) ? "stopped" : "running",
  );
  const servedIDs = new Set(running.flatMap((node) => node.neighborhoods));
  const unservedIDs = new Set(stopped.flatMap((node) => node.neighborhoods).filter((id) => !servedIDs.has(id)));
  const failed = [...stopped, ...running.filter((node) => node.state === "degraded")];
  const notices = failed.slice(0, MAX_DESCRIBED_NODES).map((node) =>
    createNotice({
      state: node.state,
      title: `${formatNode(node)} is ${node.state}`,
      subtitle: `affects ${formatCount(node.neighborhoods.length)}`,
      explanation: describeContact(info, node),
      remedy: "Check that it runs, and that it reaches the center and the other replicas.",
      items: node.neighborhoods,
      renderItem: (id) => createNeighborhoodButton(names, id, unservedIDs.has(id) ? "no replica left" : ""),
    }),
  );
  let note = failed.length > notices.length ? `${formatCount(failed.length - notices.length)} more nodes.` : "";
  if (failed.length === 0) note = nodes ? "Every node is in contact now." : "This token lacks the scope “health”.";
  updateChildren(getElement("fog-failures"), [...notices, createElement("p", "note", note)]);
  const consequence =
    unservedIDs.size > 0
      ? `Neighborhoods with no replica left, whose totals are delayed: ${formatCount(unservedIDs.size)}.`
      : "Every neighborhood still has a replica.";
  const warning = `Fog nodes down: ${formatCount(stopped.length)} of ${formatCount(nodes?.length ?? 0)}. ${consequence}`;
  showText("warning", stopped.length > 0 ? warning : "");
}

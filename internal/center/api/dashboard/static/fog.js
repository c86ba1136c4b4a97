// The state of the fog nodes.

import { createElement, getElement, renderCellGrid, updateChildren } from "./dom.js";
import { formatCount } from "./format.js";

const GRID_HEIGHT = 235;
const MAX_NAMED_NODES = 6;

/** @param {FogNode[] | null} nodes null if the token lacks the scope */
export function renderFogNodes(nodes) {
  const cells = (nodes ?? []).map((node) => {
    const label = node.name || `fog-${node.node}`;
    const membership = `in ${node.member_count} of ${node.neighborhoods.length} groups, leads ${node.leader_count}`;
    return {
      label,
      detail: node.state,
      block: "",
      className: node.state,
      tooltip: `${label}${node.failure_domain && ` (${node.failure_domain})`}\n${node.state}: ${membership}`,
    };
  });
  renderCellGrid(getElement("fog-grid"), cells, GRID_HEIGHT);
  updateChildren(
    getElement("fog-legend"),
    [...Map.groupBy(cells, (cell) => cell.className)].map(([state, members]) =>
      createElement("li", state, `${formatCount(members.length)} ${state}`),
    ),
  );
  const failures = cells
    .filter((cell) => !["serving", "idle"].includes(cell.className))
    .map((cell) => `${cell.label} is ${cell.className}`);
  if (failures.length > MAX_NAMED_NODES)
    failures.push(`and ${formatCount(failures.splice(MAX_NAMED_NODES).length)} more`);
  getElement("fog-note").textContent = nodes
    ? `Now: ${failures.join(", ") || "every node is in the active view of all its groups"}.`
    : "This token lacks the scope “health”.";
}

// Classifies nodes, partitions and the cluster. A `color` is a class of console.css.

export const PARTITION_STATES = {
  healthy: { label: "healthy", color: "healthy" },
  moving: { label: "moving", color: "accent" },
  degraded: { label: "degraded", color: "warning" },
  unavailable: { label: "without quorum", color: "critical" },
};

const CLUSTER_STATES = {
  healthy: { label: "Healthy", color: "healthy" },
  degraded: { label: "Degraded", color: "warning" },
  unavailable: { label: "Unavailable", color: "critical" },
};

const NODE_STATES = {
  ready: { label: "ready", color: "healthy" },
  not_ready: { label: "not ready", color: "warning" },
  unknown: { label: "unknown", color: "critical" },
  down: { label: "down", color: "critical" },
};

/** @param {PartitionStatus} partition */
export function getPartitionState({ health, learner }) {
  return health === "healthy" && learner ? PARTITION_STATES.moving : PARTITION_STATES[health];
}

/** @param {Overview} overview @param {string} address */
export function getNodeState({ status }, address) {
  const node = status.nodes.find(({ peerAddress }) => peerAddress === address);
  if (node?.state === "ready" && node.draining) return { label: "draining", color: "accent" };
  return NODE_STATES[node?.state ?? "unknown"];
}

/** @param {Overview} overview @returns {Problem[]} */
export function listProblems({ status, reports }) {
  const action =
    "Check that it runs, that the other nodes can reach its HTTP address, and that it has the same tokens.";
  const failed = reports.filter((report) => report.error);
  return [
    ...status.problems,
    ...failed.map(({ node, error }) => ({ description: `Node ${node} gave no report: ${error}.`, action })),
  ];
}

/**
 * Returns the step that precedes all others in an outage. Most problems of the running nodes are its consequences.
 * @param {Overview} overview
 * @returns {Problem | undefined}
 */
export function findOutageCause({ status }) {
  const silent = status.nodes.filter(({ state }) => state === "down" || state === "unknown");
  if (status.health !== "unavailable" || silent.length === 0) return undefined;
  const names = silent.map(({ peerAddress }) => peerAddress).join(", ");
  return {
    description: `The cluster is unavailable, and ${silent.length} of its ${status.nodes.length} nodes ${silent.length > 1 ? "do" : "does"} not answer.`,
    action: `Start or reconnect ${names}, with the data intact. Keep the other nodes running.`,
  };
}

/** @param {Overview} overview */
export function getClusterState(overview) {
  const { health } = overview.status;
  return CLUSTER_STATES[health === "healthy" && listProblems(overview).length > 0 ? "degraded" : health];
}

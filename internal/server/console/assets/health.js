// Classifies nodes, partitions and the cluster. A `color` is a class of console.css.

export const PARTITION_STATES = {
  healthy: { label: "healthy", color: "healthy" },
  moving: { label: "moving", color: "accent" },
  degraded: { label: "degraded", color: "warning" },
  unavailable: { label: "without quorum", color: "critical" },
};

/** @param {PartitionStatus} partition */
export function getPartitionState({ aliveCount, replicas, learner }) {
  if (aliveCount <= replicas.length / 2) return PARTITION_STATES.unavailable;
  if (aliveCount < replicas.length) return PARTITION_STATES.degraded;
  return learner ? PARTITION_STATES.moving : PARTITION_STATES.healthy;
}

/**
 * Returns the addresses of the live nodes whose report did not fail. The cluster map alone is
 * not enough: without a sequencer quorum it cannot record that a node is down.
 * @param {Overview} overview
 */
export function findReachableNodes({ status, reports }) {
  const reachable = new Set(status.nodes.filter((node) => node.alive).map((node) => node.peerAddress));
  for (const report of reports) if (report.error) reachable.delete(report.node);
  return reachable;
}

/** @param {Overview} overview */
export function listPartitions(overview) {
  const reachable = findReachableNodes(overview);
  return overview.status.partitions.map((partition) => ({
    ...partition,
    aliveCount: partition.replicas.filter((address) => reachable.has(address)).length,
  }));
}

/** @param {Overview} overview @param {string} address */
export function getNodeState({ status, reports }, address) {
  const node = status.nodes.find(({ peerAddress }) => peerAddress === address);
  const report = reports.find((report) => report.node === address);
  if (!node?.alive) return { label: "down", color: "critical" };
  if (report?.error) return { label: "unreachable", color: "critical" };
  if (node.draining) return { label: "draining", color: "accent" };
  if (!report) return { label: "alive", color: "healthy" };
  return report.ready ? { label: "ready", color: "healthy" } : { label: "not ready", color: "warning" };
}

/**
 * Returns each distinct problem once, with the nodes that report it.
 * @param {Overview} overview
 */
export function listProblems({ status, reports }) {
  /** @type {Map<string, Problem & {nodes: string[]}>} */
  const problems = new Map();
  for (const report of reports) {
    for (const problem of report.problems ?? []) {
      const nodes = problems.get(problem.description)?.nodes ?? [];
      problems.set(problem.description, { ...problem, nodes: [...nodes, report.node] });
    }
    if (report.error) {
      const description = `Node ${report.node} gave no report: ${report.error}.`;
      const action =
        "Check that it runs, that the other nodes can reach its HTTP address, and that it has the same tokens.";
      problems.set(description, { description, action, nodes: [status.node] });
    }
  }
  return [...problems.values()];
}

/** @param {Overview} overview */
export function getClusterState(overview) {
  const lacksQuorum = listPartitions(overview).map(getPartitionState).includes(PARTITION_STATES.unavailable);
  if (!overview.status.leader || lacksQuorum) return { label: "Unavailable", color: "critical" };
  const isHealthy = listProblems(overview).length === 0 && overview.reports.every((report) => report.ready);
  return isHealthy ? { label: "Healthy", color: "healthy" } : { label: "Degraded", color: "warning" };
}

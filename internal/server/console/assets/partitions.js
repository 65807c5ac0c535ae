import { createBadge, createElement, getElement, renderChildren } from "./dom.js";
import { getNodeState, getPartitionState, PARTITION_STATES } from "./health.js";

let selectedIndex = 0;

/** @param {Overview} overview */
export function renderPartitions(overview) {
  const { partitions } = overview.status;
  const counts = Object.values(PARTITION_STATES).map((state) => {
    const count = partitions.filter((partition) => getPartitionState(partition) === state).length;
    return createBadge({ label: `${count} ${state.label}`, color: count > 0 ? state.color : "" });
  });
  renderChildren("partition-counts", counts);
  renderChildren("partitions", partitions.map(createPartitionButton));
  renderChildren("replicas", partitions[selectedIndex] ? createReplicaList(overview, partitions[selectedIndex]) : []);
  getElement("partitions").onclick = ({ target }) => {
    if (!(target instanceof HTMLButtonElement)) return;
    selectedIndex = Number(target.textContent);
    renderPartitions(overview);
  };
}

/** @param {PartitionStatus} partition */
function createPartitionButton(partition) {
  const { label, color } = getPartitionState(partition);
  const button = createElement("button", `partition ${color}`, String(partition.partition));
  button.title = `${label}: ${partition.currentCount} of ${partition.replicas.length} replicas current`;
  button.ariaPressed = String(partition.partition === selectedIndex);
  return button;
}

/** @param {Overview} overview @param {PartitionStatus} partition */
function createReplicaList(overview, { partition, replicas, learner }) {
  const badges = replicas.map((address) => {
    const { label, color } = getNodeState(overview, address);
    return createBadge({ label: `${address} ${label}`, color });
  });
  if (learner) badges.push(createBadge({ label: `${learner} learner`, color: "accent" }));
  return [createElement("span", "muted", `Partition ${partition}`), ...badges];
}

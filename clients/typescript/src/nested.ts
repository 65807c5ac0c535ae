// `evolve` can assign a template at any depth, as in `state.user.cart = INITIAL.cart`. Only a scan after each event
// finds it in time. That would make the fold of a large state quadratic, so only small states are scanned.

import { OPAQUE } from "./graph.js";
import { copyNodes, findAncestors, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";

/** A state with more keys and values is not scanned after each event. Shared constants do not count. */
export const MAX_SCANNED_VALUE_COUNT = 64;

/** Each has had over MAX_SCANNED_VALUE_COUNT keys and values. Counting the keys of an object costs their number. */
const largeNodes = new WeakSet<object>();

/** Returns the snapshots of `state` without its constants, or nothing if they exceed MAX_SCANNED_VALUE_COUNT. */
export function scanSmallState(state: unknown, isConstant: (node: object) => boolean): Snapshots | undefined {
  let remainingCount = MAX_SCANNED_VALUE_COUNT;
  const snapshots = takeSnapshots(state, (node) => {
    if (isConstant(node)) return undefined;
    if (largeNodes.has(node) || (Array.isArray(node) && node.length > remainingCount)) remainingCount = -1;
    if (remainingCount < 0) return undefined;
    const snapshot = new Snapshot(node);
    if (snapshot.contents.length > MAX_SCANNED_VALUE_COUNT) largeNodes.add(node);
    if (snapshot.kind === OPAQUE) return undefined;
    remainingCount -= snapshot.contents.length;
    return snapshot;
  });
  return remainingCount < 0 ? undefined : snapshots;
}

/**
 * Returns `state` with each key of `copies` replaced by its value. It copies the objects of `snapshots` that reach one,
 * since they may be frozen or belong to the application.
 */
export function replaceNestedNodes(state: unknown, snapshots: Snapshots, copies: Map<unknown, object>): unknown {
  const parents = [...snapshots.keys()].filter((node) =>
    snapshots.get(node)!.children.some((child) => copies.has(child)),
  );
  const ancestors = findAncestors(parents, snapshots);
  const root = copyNodes(state, ancestors, snapshots, copies);
  for (const node of ancestors) if (Object.isFrozen(node)) Object.freeze(copies.get(node));
  return root;
}

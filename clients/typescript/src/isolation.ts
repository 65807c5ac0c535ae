// `decide` gets the real objects of its states, since a proxy or a copy would behave differently: in
// `structuredClone`, or when compared with a constant. All of them are compared after each call, and restored.

import { copyNodes, findAncestors, takeSnapshots, type Snapshot, type Snapshots } from "./snapshot.js";

/** A state for `decide`, and the current snapshots of its objects. */
export interface IsolatedState {
  state: unknown;
  snapshots: Snapshots;
  /** Reports whether the application has `node` too. */
  isShared(node: object): boolean;
  /** Is called for objects that `decide` has frozen or sealed, or whose contents cannot be restored. */
  replaceDamaged(damaged: Snapshot[]): void;
}

/** Calls `compute`, and returns a function that returns its result or throws its exception. */
export function captureOutcome<Result>(compute: () => Result): () => Result {
  try {
    const result = compute();
    return () => result;
  } catch (error) {
    return () => {
      throw error;
    };
  }
}

/**
 * Calls `decide` and undoes its changes to `states`. A change through one state must not show in another,
 * or in a module-level constant, so `decide` then runs again with copies of the object.
 */
export function runIsolated<Result>(states: IsolatedState[], decide: (states: unknown[]) => Result): Result {
  for (;;) {
    const getResult = captureOutcome(() => decide(states.map(({ state }) => state)));
    const aliased = undoChanges(states);
    if (aliased.length === 0) return getResult();
    states = states.map((isolated) => {
      const state = copyNodes(isolated.state, findAncestors(aliased, isolated.snapshots), isolated.snapshots);
      return { ...isolated, state, snapshots: takeSnapshots(state) };
    });
  }
}

/** Returns the changed objects that the application or several of `states` have. */
function undoChanges(states: IsolatedState[]): object[] {
  const changed: object[] = [];
  const damagedByState = states.map(({ snapshots }) => {
    const damaged: Snapshot[] = [];
    for (const snapshot of snapshots.values()) {
      const hasChanged = snapshot.hasChanged();
      if (hasChanged) changed.push(snapshot.node);
      if ((hasChanged && !snapshot.restoreNode()) || snapshot.hasLostExtensibility()) damaged.push(snapshot);
    }
    return damaged;
  });
  damagedByState.forEach((damaged, index) => damaged.length > 0 && states[index]!.replaceDamaged(damaged));
  return changed.filter(
    (node) =>
      states.some(({ isShared }) => isShared(node)) || states.filter(({ snapshots }) => snapshots.has(node)).length > 1,
  );
}

// `decide` gets the real objects of its states, since a proxy or a copy would behave differently: in
// `structuredClone`, or when compared with a constant. All of them are compared after each call, and restored.

import { copyNodes, findAncestors, takeSnapshots, type Snapshot, type Snapshots } from "./snapshot.js";

/** A state for `decide`, and the current snapshots of its objects. */
export interface IsolatedState {
  state: unknown;
  snapshots: Snapshots;
  /** Is called for objects that `decide` has frozen or sealed, or whose contents cannot be restored. */
  replaceDamaged(damaged: Snapshot[]): void;
}

/**
 * Calls `decide` and undoes its changes to `states`. A change through one state must not show in another,
 * so `decide` then runs again with copies of the object. `isNamed` tells whether it could notice such a copy.
 */
export function runIsolated<Result>(
  states: IsolatedState[],
  decide: (states: unknown[]) => Result,
  isNamed: (node: object) => boolean,
): Result {
  for (;;) {
    let getResult: () => Result;
    try {
      const result = decide(states.map(({ state }) => state));
      getResult = () => result;
    } catch (error) {
      getResult = () => {
        throw error;
      };
    }
    const aliased = undoChanges(states);
    if (aliased.length === 0) return getResult();
    states = states.map(({ state, snapshots, replaceDamaged }) => {
      const copied = findAncestors(aliased, snapshots);
      if ([...copied].some(isNamed))
        throw new TypeError("decide changes a module-level object that two of its states share; expected a copy of it");
      const copy = copyNodes(state, copied, snapshots);
      return { state: copy, snapshots: takeSnapshots(copy), replaceDamaged };
    });
  }
}

/** Returns the changed objects that several of `states` contain. */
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
  return changed.filter((node) => states.filter(({ snapshots }) => snapshots.has(node)).length > 1);
}

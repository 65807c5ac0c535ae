// Immer freezes the constants that a state shares with the application. A later write by `evolve` then throws, and leaves
// no change that a comparison could find. A repetition on writable copies tells that from any other exception.

import { formatCause } from "./error.js";
import { captureOutcome } from "./isolation.js";
import { copyNodes, type Snapshot, type Snapshots } from "./snapshot.js";

const MUTATOR_NAMES = ["set", "add", "delete", "clear"];

/**
 * Calls `evolve` on `state` with a copy of each object in `snapshots`. Returns those that it writes and that were frozen
 * after their snapshots, or none if its exception `cause` was no refused write.
 */
export function findFrozenTargets(
  state: unknown,
  snapshots: Snapshots,
  evolve: (state: unknown) => unknown,
  cause: unknown,
): Set<object> {
  const targets = new Set<object>();
  // A copy fails `===`, so `evolve` may take another branch. After a refused write, frozen copies give the same exception.
  try {
    evolve(createFrozenCopy(state, snapshots));
    return targets;
  } catch (error) {
    if (formatWithoutKey(error) !== formatWithoutKey(cause)) return targets;
  }
  let isCopied = false;
  const wrapCopy = (copy: object, snapshot: Snapshot) =>
    snapshot.hasLostExtensibility() ? interceptWrites(copy, () => isCopied && targets.add(snapshot.node)) : copy;
  // The caller reports the exception of the first call.
  captureOutcome(() => {
    const copy = copyNodes(state, snapshots.keys(), snapshots, undefined, wrapCopy);
    isCopied = true;
    evolve(copy);
  });
  return targets;
}

/** Returns a copy of `state` that refuses the writes which its objects have refused since their `snapshots`. */
function createFrozenCopy(state: unknown, snapshots: Snapshots): unknown {
  const copies = new Map<unknown, object>();
  const root = copyNodes(state, snapshots.keys(), snapshots, copies);
  for (const [node, snapshot] of snapshots) {
    if (!snapshot.hasLostExtensibility()) continue;
    const copy = copies.get(node)!;
    if (node instanceof Map || node instanceof Set)
      Object.defineProperties(copy, Object.getOwnPropertyDescriptors<object>(node));
    if (Object.isFrozen(node)) Object.freeze(copy);
    else if (Object.isSealed(node)) Object.seal(copy);
    else Object.preventExtensions(copy);
  }
  return root;
}

/** A repetition can write another key, such as a generated ID. */
function formatWithoutKey(error: unknown): string {
  return formatCause(error).split(" property ")[0]!;
}

/** Returns a substitute for `node`. It also reports a write that changes nothing, since a frozen object refuses that too. */
export function interceptWrites(node: object, reportWrite: () => void): object {
  if (node instanceof Date || ArrayBuffer.isView(node)) return node;
  if (!(node instanceof Map || node instanceof Set))
    return new Proxy(node, {
      defineProperty(target, key, descriptor) {
        // Object.freeze defines each property without a value.
        if ("value" in descriptor) reportWrite();
        return Reflect.defineProperty(target, key, descriptor);
      },
      deleteProperty(target, key) {
        if (Object.hasOwn(target, key)) reportWrite();
        return Reflect.deleteProperty(target, key);
      },
    });
  for (const name of MUTATOR_NAMES) {
    const method = Reflect.get(node, name);
    const value = (...parameters: unknown[]) => (reportWrite(), method.apply(node, parameters));
    if (method) Object.defineProperty(node, name, { value, writable: true, configurable: true });
  }
  return node;
}

// The rules get the application's real objects, since a proxy or a copy would behave differently: in `structuredClone`,
// or when compared with a constant. So a call can change one through its arguments, which must be undone. It can also
// change the same object by its name, as when it fills a cache, which must stay. Only the first kind changes a copy too.

import { copyNodes, listChanged, listNodes, Snapshot } from "./snapshot.js";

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
 * Undoes those changes of the last call that it has made through its arguments, and returns their objects as `undone`.
 * `changed` are snapshots from before the call. `repeatCall` must replace their objects by means of `copyValue`.
 * `repeated` are the originals that it has changed again.
 */
export function repeatOnCopies<Result>(
  changed: Snapshot[],
  repeatCall: (copyValue: typeof copyNodes) => Result,
): { getResult: () => Result; undone: Set<object>; repeated: Set<object> } {
  const current = changed.map(({ node, kind }) => new Snapshot(node, kind));
  for (const snapshot of changed) snapshot.restoreNode();
  const copies: [original: object, copy: Snapshot][] = [];
  const getResult = captureOutcome(() =>
    repeatCall((root, nodes, snapshots, replacements = new Map()) => {
      const value = copyNodes(root, nodes, snapshots, replacements);
      for (const { node, kind } of changed)
        if (replacements.has(node)) copies.push([node, new Snapshot(replacements.get(node)!, kind)]);
      return value;
    }),
  );
  const undone = new Set(copies.filter(([, copy]) => copy.hasChanged()).map(([original]) => original));
  const repeated = new Set(listNodes(listChanged(changed)));
  for (const snapshot of current) if (!undone.has(snapshot.node)) snapshot.restoreNode();
  return { getResult, undone, repeated };
}

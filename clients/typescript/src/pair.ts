// A resident state is kept twice, and each event is folded into both copies. An object that both contain is the
// application's own, so copies and views must keep its identity.

import { checkCopyable, getKind, isNode, type Kind } from "./graph.js";

/** Two results of the same fold. */
export type StatePair = [state: any, twin: any];

/** Receives an object of the application that a copy or a view contains as it is. */
export type VisitShared = (node: object) => void;

/** Returns an independent copy of a pair, which shares the objects that the pair shares. */
export function copyPair(pair: StatePair, visitShared?: VisitShared): StatePair {
  const copies = new Map<object, { kind: Kind; twin: unknown; copy: object; twinCopy: object }>();
  const buffers = new Set<ArrayBufferLike>();
  const replaceNodes = (contents: unknown[], twinContents: unknown[]) => {
    twinContents.length = contents.length;
    contents.forEach((value, index) => {
      const twin = twinContents[index];
      twinContents[index] = value;
      if (!isNode(value)) return;
      if (value === twin) return visitShared?.(value);
      let entry = copies.get(value);
      if (!entry) {
        const kind = getKind(value);
        checkCopyable(value, kind, buffers);
        const { length } = value as unknown[];
        copies.set(value, (entry = { kind, twin, copy: kind.createEmpty(length), twinCopy: kind.createEmpty(length) }));
      }
      contents[index] = entry.copy;
      twinContents[index] = entry.twinCopy;
    });
  };
  const [root, twinRoot] = [[pair[0]], [pair[1]]];
  replaceNodes(root, twinRoot);
  copies.forEach(({ kind, twin, copy, twinCopy }, node) => {
    const contents = kind.readContents(node);
    const twinContents = contents.some(isNode) && haveSameClass(node, twin) ? kind.readContents(twin) : [];
    replaceNodes(contents, twinContents);
    kind.writeContents(copy, contents);
    kind.writeContents(twinCopy, twinContents);
  });
  return [root[0], twinRoot[0]];
}

/** It is false only in the pair of a fold that is not deterministic. */
export function haveSameClass(node: object, twin: unknown): boolean {
  return isNode(twin) && Object.getPrototypeOf(node) === Object.getPrototypeOf(twin);
}

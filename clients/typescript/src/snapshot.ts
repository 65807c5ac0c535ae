// Records the objects of a value, to find and undo changes to them, and to copy some of them.

import { getKind, haveSameElements, isNode, OPAQUE, type Kind } from "./graph.js";

/** The contents of one object at one moment. */
export class Snapshot {
  readonly contents: unknown[];
  /** The objects among the contents. */
  readonly children: object[] = [];
  readonly canChange: boolean;
  readonly #prototype: object | null;
  readonly #keyCount: number;
  readonly #isExtensible: boolean;

  constructor(
    readonly node: object,
    readonly kind: Kind = getKind(node),
  ) {
    this.contents = kind.readContents(node);
    const { contents, children } = this;
    for (let index = 0; index < contents.length; index++) {
      const value = contents[index];
      if (typeof value === "object" ? value !== null : typeof value === "function") children.push(value as object);
    }
    this.#prototype = Object.getPrototypeOf(node);
    this.#keyCount = countKeys(node);
    this.#isExtensible = Object.isExtensible(node);
    // Object.freeze does not protect the contents of a Map, Set or Date.
    this.canChange = !Object.isFrozen(node) || node instanceof Map || node instanceof Set || node instanceof Date;
  }

  hasChanged(): boolean {
    const { node, kind, contents } = this;
    if (!this.canChange) return false;
    if (Object.getPrototypeOf(node) !== this.#prototype) return true;
    const isEqual = kind.hasContents?.(node, contents) ?? haveSameElements(kind.readContents(node), contents);
    // Immer freezes a collection by adding properties that hide its methods.
    return !isEqual || (countKeys(node) !== this.#keyCount && !this.hasLostExtensibility());
  }

  /** Reports whether the object was frozen or sealed since, which cannot be undone. */
  hasLostExtensibility(): boolean {
    return this.#isExtensible && !Object.isExtensible(this.node);
  }

  /** Reports false if the object refuses its previous contents, as a frozen one does. */
  restoreNode(): boolean {
    if (!this.hasChanged()) return true;
    const { node, kind } = this;
    try {
      Object.setPrototypeOf(node, this.#prototype);
      if (kind !== OPAQUE) for (const key of Reflect.ownKeys(node)) Reflect.deleteProperty(node, key);
      kind.writeContents(node, this.contents);
    } catch {
      return false;
    }
    return !this.hasChanged();
  }
}

/** Counts the properties that contents omit, with others. Listing the names of an array would cost a string per element. */
function countKeys(node: object): number {
  const isIndexed = Array.isArray(node) || ArrayBuffer.isView(node);
  return (
    (isIndexed ? Object.values(node) : Object.getOwnPropertyNames(node)).length +
    Object.getOwnPropertySymbols(node).length
  );
}

/** Has a snapshot of each object that a value reaches. */
export type Snapshots = Map<object, Snapshot>;

/** Returns the snapshots of `root` in breadth-first order. It omits an object for which `takeSnapshot` returns none. */
export function takeSnapshots(
  root: unknown,
  takeSnapshot = (node: object): Snapshot | undefined => new Snapshot(node),
): Snapshots {
  const snapshots: Snapshots = new Map();
  const visitNode = (node: object) => {
    const snapshot = !snapshots.has(node) && takeSnapshot(node);
    if (snapshot) snapshots.set(node, snapshot);
  };
  if (isNode(root)) visitNode(root);
  for (const { children } of snapshots.values()) children.forEach(visitNode);
  return snapshots;
}

export function listChanged(snapshots: Iterable<Snapshot>): Snapshot[] {
  const changed: Snapshot[] = [];
  for (const snapshot of snapshots) if (snapshot.hasChanged()) changed.push(snapshot);
  return changed;
}

export function listNodes(snapshots: Snapshot[]): object[] {
  return snapshots.map(({ node }) => node);
}

/** Returns those of `nodes` that are in `snapshots`, and the objects in `snapshots` that reach them. */
export function findAncestors(nodes: Iterable<object>, snapshots: Snapshots): Set<object> {
  const ancestors = new Set([...nodes].filter((node) => snapshots.has(node)));
  if (ancestors.size === 0) return ancestors;
  const parents = new Map<object, object[]>();
  for (const { node, children } of snapshots.values())
    for (const child of children) parents.get(child)?.push(node) ?? parents.set(child, [node]);
  for (const node of ancestors) for (const parent of parents.get(node) ?? []) ancestors.add(parent);
  return ancestors;
}

/**
 * Returns `root` with a copy in place of each of `nodes`, as `snapshots` have recorded them. `nodes` must include
 * their ancestors. `replacements` receives the copies. `wrapCopy` may substitute each while it is empty.
 */
export function copyNodes(
  root: unknown,
  nodes: Iterable<object>,
  snapshots: Snapshots,
  replacements = new Map<unknown, object>(),
  wrapCopy = (copy: object, _snapshot: Snapshot) => copy,
): unknown {
  const copied = Array.from(nodes, (node) => snapshots.get(node)!);
  for (const snapshot of copied)
    replacements.set(snapshot.node, wrapCopy(snapshot.kind.createEmpty(snapshot.contents.length), snapshot));
  const replaceValue = (value: unknown) => (isNode(value) && replacements.get(value)) || value;
  for (const { node, kind, contents, children } of copied)
    kind.writeContents(replacements.get(node)!, children.length > 0 ? contents.map(replaceValue) : contents);
  return replaceValue(root);
}

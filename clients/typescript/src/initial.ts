// `initialState: { status: OPEN, lines: [] }` needs `OPEN` shared and `lines` copied, and nothing in the value says so.
// So a state starts as `initialState` itself, and gets a copy of an object when `evolve` changes it; see evolve.ts.
//
// That check costs the size of the shared objects for each event. So a state gets copies of a large `initialState` at once,
// apart from the objects that `evolve` can name. `evolve` cannot tell those copies from their originals. If `decide`
// could, it receives the original of each copy that is still unchanged.

import type { Captures } from "./captures.js";
import { isNode } from "./graph.js";
import { StatePair } from "./pair.js";
import { copyNodes, findAncestors, listChanged, originals, takeStateSnapshots, type Snapshots } from "./snapshot.js";

/** The size, as in StatePair, up to which a state starts without copies. */
const MAX_SHARED_SIZE = 64;

/** The initial state of one fold. */
export class InitialState {
  /** As at the registration. */
  readonly snapshots: Snapshots;
  #copiedNodes?: Set<object>;

  constructor(
    private readonly foldName: string,
    private readonly value: unknown,
    private readonly getEvolveCaptures: () => Captures,
  ) {
    this.snapshots = takeStateSnapshots(value);
  }

  /** The objects of which each state starts with a copy. */
  get copiedNodes(): Set<object> {
    return (this.#copiedNodes ??= this.#findCopiedNodes());
  }

  #findCopiedNodes(): Set<object> {
    const snapshots = [...this.snapshots.values()];
    if (snapshots.reduce((size, { contents }) => size + 1 + contents.length, 0) <= MAX_SHARED_SIZE) return new Set();
    const { nodes } = this.getEvolveCaptures();
    const unnamed = snapshots.filter(({ node, canChange }) => canChange && !nodes.has(node));
    return findAncestors(
      unnamed.map(({ node }) => node),
      this.snapshots,
    );
  }

  /** Returns `initialState` itself. */
  getValue(): unknown {
    if (listChanged(this.snapshots.values()).length === 0) return this.value;
    throw new TypeError(`initialState of fold "${this.foldName}" has changed since register; expected a constant`);
  }

  createPair(): StatePair {
    const value = this.getValue();
    if (this.copiedNodes.size === 0) return new StatePair(value, value);
    const createCopy = () => {
      const copies = new Map<unknown, object>();
      const state = copyNodes(value, this.copiedNodes, this.snapshots, copies);
      for (const node of this.copiedNodes) originals.set(copies.get(node)!, node);
      return state;
    };
    return new StatePair(createCopy(), createCopy());
  }

  /** Returns `state`, whose objects are in `snapshots`, with the original of each unchanged copy. It changes no object. */
  restoreIdentities(state: unknown, snapshots: Snapshots): unknown {
    const getOriginal = (value: unknown) => (isNode(value) && originals.get(value)) || value;
    const isUnchanged = (copy: object) => {
      const [{ contents }, initial] = [snapshots.get(copy)!, this.snapshots.get(originals.get(copy)!)!.contents];
      return (
        contents.length === initial.length &&
        contents.every((value, index) => Object.is(getOriginal(value), initial[index]))
      );
    };
    const copies = [...snapshots.keys()].filter((node) => originals.has(node));
    const changed = findAncestors(
      copies.filter((copy) => !isUnchanged(copy)),
      snapshots,
    );
    const unchanged = new Map(copies.filter((copy) => !changed.has(copy)).map((copy) => [copy, originals.get(copy)!]));
    const parents = [...findAncestors(unchanged.keys(), snapshots)].filter((node) => !unchanged.has(node));
    return copyNodes(state, parents, snapshots, unchanged);
  }
}

/** Numbers the objects of the initial states of a decider, equally in all processes with the same code. */
export class Constants {
  readonly #nodes: object[] = [];
  readonly #indexes = new Map<object, number>();

  addNodes({ snapshots }: InitialState): void {
    for (const node of snapshots.keys())
      if (!this.#indexes.has(node)) this.#indexes.set(node, this.#nodes.push(node) - 1);
  }

  findIndex(node: object): number | undefined {
    return this.#indexes.get(node);
  }

  getValue(index: number): unknown {
    return this.#nodes[index];
  }
}

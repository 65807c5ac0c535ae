// A state that is large, or that refers to module-level objects, stays in the worker and is folded in place.
// The gateway holds only its name. It is kept twice, and each event is folded into both copies:
// an object that both contain is the application's own, so copies and views must keep its identity.

import { checkCopyable, getKind, isNode, type Kind } from "./graph.js";

/** Starts the name of a resident state. No encoded state starts with it. */
export const RESIDENT_PREFIX = "@";

/** The gateway uses a working and a committed state of an item, and rarely an earlier one. Older ones are garbage. */
const MAX_ITEM_STATE_COUNT = 4;
/** A state is not evicted this soon after its use, so that a command whose states exceed the bounds still runs. */
const MIN_IDLE_MS = 1000;
const NODE_BYTES = 48;
const VALUE_BYTES = 16;

/** Two results of the same fold. */
export type StatePair = [state: any, twin: any];

export class ResidentState {
  /** An estimate, which is renewed whenever the events since the last one could have doubled it. */
  byteCount = 0;
  usedAt = 0;
  /** Set once it was too large to export, or had an identity. Another attempt would cost milliseconds. */
  isUnexportable = false;
  #unmeasuredEventCount = 0;

  constructor(
    readonly itemKey: string,
    public pair: StatePair,
  ) {}

  /** Returns the growth of byteCount. */
  recordEvents(count: number): number {
    if ((this.#unmeasuredEventCount += count) * 8 * NODE_BYTES < this.byteCount) return 0;
    const previous = this.byteCount;
    this.byteCount = this.#unmeasuredEventCount = 0;
    const nodes = new Set<object>([[this.pair[0]]]);
    const countValue = (value: unknown) => {
      this.byteCount += 2 * VALUE_BYTES + (typeof value === "string" ? value.length : 0);
      if (isNode(value)) nodes.add(value);
    };
    for (const node of nodes) {
      this.byteCount += 2 * NODE_BYTES;
      if (ArrayBuffer.isView(node)) this.byteCount += 2 * node.byteLength;
      else if (node instanceof Map) node.forEach((value, key) => (countValue(key), countValue(value)));
      else (node instanceof Set ? node : Object.values(node)).forEach(countValue);
    }
    return this.byteCount - previous;
  }
}

/** The resident states of one decider. The gateway rebuilds one that is lost, so any may be dropped. */
export class ResidentStates {
  /** In the order of their last use. */
  readonly #states = new Map<string, ResidentState>();
  readonly #namesByItem = new Map<string, Set<string>>();
  #lastNumber = 0;
  #byteCount = 0;

  constructor(private readonly maxByteCount: number) {}

  /** Returns the name of the new state. */
  addState(itemKey: string, pair: StatePair): string {
    const name = RESIDENT_PREFIX + ++this.#lastNumber;
    const names = (this.#namesByItem.get(itemKey) ?? new Set()).add(name);
    this.#namesByItem.set(itemKey, names);
    this.#states.set(name, new ResidentState(itemKey, pair));
    this.recordEvents(name, 0);
    this.markUsed(name);
    for (const other of names) if (names.size > MAX_ITEM_STATE_COUNT && this.#isIdle(other)) this.dropState(other);
    return name;
  }

  findState(name: string | undefined): ResidentState | undefined {
    return name?.startsWith(RESIDENT_PREFIX) ? this.#states.get(name) : undefined;
  }

  markUsed(name: string | undefined): void {
    const state = this.findState(name);
    if (!state) return;
    state.usedAt = performance.now();
    this.#states.delete(name!);
    this.#states.set(name!, state);
  }

  recordEvents(name: string, count: number): void {
    this.#byteCount += this.#states.get(name)!.recordEvents(count);
  }

  dropState(name: string | undefined): void {
    const state = this.findState(name);
    if (!state) return;
    this.#states.delete(name!);
    this.#byteCount -= state.byteCount;
    const names = this.#namesByItem.get(state.itemKey)!;
    if (names.delete(name!) && names.size === 0) this.#namesByItem.delete(state.itemKey);
  }

  dropAllStates(): void {
    for (const name of this.#states.keys()) this.dropState(name);
  }

  /** Drops the least recently used states beyond maxByteCount. */
  evictStates(): void {
    for (const name of this.#states.keys()) {
      if (this.#byteCount <= this.maxByteCount || !this.#isIdle(name)) return;
      this.dropState(name);
    }
  }

  #isIdle(name: string): boolean {
    return performance.now() - this.#states.get(name)!.usedAt >= MIN_IDLE_MS;
  }
}

/** Returns an independent copy of a pair, which shares the objects that the pair shares. */
export function copyPair(pair: StatePair): StatePair {
  const copies = new Map<object, { kind: Kind; twin: unknown; copy: object; twinCopy: object }>();
  const buffers = new Set<ArrayBufferLike>();
  const replaceNodes = (contents: unknown[], twinContents: unknown[]) => {
    twinContents.length = contents.length;
    contents.forEach((value, index) => {
      const twin = twinContents[index];
      twinContents[index] = value;
      if (!isNode(value) || value === twin) return;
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

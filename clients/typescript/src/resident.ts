// A state that is large, or that refers to module-level objects, stays in the worker and is folded in place.
// The gateway holds only its name.

import { isNode } from "./graph.js";
import type { StatePair } from "./pair.js";

/** Starts the name of a resident state. No encoded state starts with it. */
export const RESIDENT_PREFIX = "@";

/** The gateway uses a working and a committed state of an item, and rarely an earlier one. Older ones are garbage. */
const MAX_ITEM_STATE_COUNT = 4;
/** A state is idle this long after its last use. A changed one is also measured at this interval. */
const MIN_IDLE_MS = 1000;
/** The states of a step are kept this long after the last progress of a lost one. Its command may have ended. */
const MAX_REBUILD_PAUSE_MS = 10_000;
/** Each includes the state and its twin. */
const NODE_BYTES = 200;
const VALUE_BYTES = 32;

export class ResidentState {
  /** An estimate, as of the last measureState. */
  byteCount = 0;
  usedAt = 0;
  /** Set once it was too large to export, or had an identity. Another attempt would cost milliseconds. */
  isUnexportable = false;
  /** False once it had too many values for a scan after each event. Absent until its first event. */
  isSmall?: boolean;

  constructor(
    readonly itemKey: string,
    public pair: StatePair,
  ) {}

  /** Returns the growth of byteCount. */
  measureState(): number {
    const previous = this.byteCount;
    this.byteCount = 0;
    const nodes = new Set<object>([[this.pair[0]]]);
    const countValue = (value: unknown) => {
      this.byteCount += VALUE_BYTES + (typeof value === "string" ? 2 * value.length : 0);
      if (isNode(value)) nodes.add(value);
    };
    for (const node of nodes) {
      this.byteCount += NODE_BYTES;
      if (ArrayBuffer.isView(node)) this.byteCount += 2 * node.byteLength;
      else if (node instanceof Map) node.forEach((value, key) => (countValue(key), countValue(value)));
      else if (node instanceof Set) node.forEach(countValue);
      // The forEach of an array visits its holes too.
      else if (Array.isArray(node)) Object.values(node).forEach(countValue);
      else for (const key in node) (countValue(key), countValue(Object.getOwnPropertyDescriptor(node, key)?.value));
    }
    return this.byteCount - previous;
  }
}

/** A step that could not run. Its other states must not be evicted while the gateway rebuilds the lost ones. */
interface BlockedStep {
  itemKeys: string[];
  lostKeys: Set<string>;
  progressTime: number;
}

/** The resident states of one decider. The gateway rebuilds one that is lost, so any may be dropped. */
export class ResidentStates {
  /** In the order of their last use. */
  readonly #states = new Map<string, ResidentState>();
  readonly #namesByItem = new Map<string, Set<string>>();
  /** Has the time of the first change of each state since it was measured, in that order. */
  readonly #changeTimes = new Map<string, number>();
  readonly #blockedSteps = new Map<string, BlockedStep>();
  #lastNumber = 0;
  #byteCount = 0;

  constructor(private readonly maxByteCount: number) {}

  /** Returns the name of the new state. */
  addState(itemKey: string, pair: StatePair): string {
    const name = RESIDENT_PREFIX + ++this.#lastNumber;
    const names = (this.#namesByItem.get(itemKey) ?? new Set()).add(name);
    this.#namesByItem.set(itemKey, names);
    this.#states.set(name, new ResidentState(itemKey, pair));
    this.#byteCount += this.#states.get(name)!.measureState();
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

  recordChange(name: string): void {
    if (!this.#changeTimes.has(name)) this.#changeTimes.set(name, performance.now());
  }

  get hasBlockedSteps(): boolean {
    return this.#blockedSteps.size > 0;
  }

  /** Keeps the states of `itemKeys` until a command has run on those items. */
  recordLoss(itemKeys: string[], lostKeys: string[]): void {
    this.#blockedSteps.set(`${itemKeys}`, { itemKeys, lostKeys: new Set(lostKeys), progressTime: performance.now() });
  }

  recordFold(itemKey: string): void {
    for (const step of this.#blockedSteps.values())
      if (step.lostKeys.has(itemKey)) step.progressTime = performance.now();
  }

  recordCommand(itemKeys: string[]): void {
    this.#blockedSteps.delete(`${itemKeys}`);
    for (const { lostKeys } of this.#blockedSteps.values()) for (const key of itemKeys) lostKeys.delete(key);
  }

  dropState(name: string | undefined): void {
    const state = this.findState(name);
    if (!state) return;
    this.#states.delete(name!);
    this.#changeTimes.delete(name!);
    this.#byteCount -= state.byteCount;
    const names = this.#namesByItem.get(state.itemKey)!;
    if (names.delete(name!) && names.size === 0) this.#namesByItem.delete(state.itemKey);
  }

  dropAllStates(): void {
    for (const name of this.#states.keys()) this.dropState(name);
    this.#blockedSteps.clear();
  }

  /** Drops the least recently used states beyond maxByteCount. */
  evictStates(): void {
    const now = performance.now();
    for (const [name, changeTime] of this.#changeTimes) {
      if (now - changeTime < MIN_IDLE_MS) break;
      this.#changeTimes.delete(name);
      this.#byteCount += this.#states.get(name)!.measureState();
    }
    const keptKeys = new Set<string>();
    for (const [key, { itemKeys, progressTime }] of this.#blockedSteps) {
      if (now - progressTime > MAX_REBUILD_PAUSE_MS) this.#blockedSteps.delete(key);
      else for (const itemKey of itemKeys) keptKeys.add(itemKey);
    }
    for (const [name, { itemKey }] of this.#states) {
      if (this.#byteCount <= this.maxByteCount || !this.#isIdle(name)) return;
      if (!keptKeys.has(itemKey)) this.dropState(name);
    }
  }

  #isIdle(name: string): boolean {
    return performance.now() - this.#states.get(name)!.usedAt >= MIN_IDLE_MS;
  }
}

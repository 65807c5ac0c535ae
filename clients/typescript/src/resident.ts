// A state that is no short primitive stays in the worker and is folded in place. The gateway holds only its name.

import { isHeapFull } from "./cache.js";
import type { WireEvent } from "./codec.js";
import { BASE_STATE_BYTES, type FoldedState } from "./state.js";

/** Starts the name of a resident state. No encoded state starts with it. */
export const RESIDENT_PREFIX = "@";

/** The gateway uses a working and a committed state of an item, and rarely an earlier one. Older ones are garbage. */
const MAX_ITEM_STATE_COUNT = 4;
/** A state is idle this long after its last use. */
const MIN_IDLE_MS = 1000;
/** The states of a step are kept this long after the last progress of a lost one. Its command may have ended. */
const MAX_REBUILD_PAUSE_MS = 10_000;

interface ResidentState {
  itemKey: string;
  state: FoldedState<WireEvent>;
  /** The state's part of the total. */
  byteCount: number;
  usedAt: number;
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
  readonly #blockedSteps = new Map<string, BlockedStep>();
  #lastNumber = 0;
  #byteCount = 0;

  constructor(private readonly maxByteCount: number) {}

  /** Returns the name of the new state. */
  addState(itemKey: string, state: FoldedState<WireEvent>): string {
    const name = RESIDENT_PREFIX + ++this.#lastNumber;
    const names = (this.#namesByItem.get(itemKey) ?? new Set()).add(name);
    this.#namesByItem.set(itemKey, names);
    this.#states.set(name, { itemKey, state, byteCount: 0, usedAt: 0 });
    this.markUsed(name);
    for (const other of names) if (names.size > MAX_ITEM_STATE_COUNT && this.#isIdle(other)) this.dropState(other);
    return name;
  }

  /** Returns nothing for a state that is dropped. */
  findState(name: string): FoldedState<WireEvent> | undefined {
    return this.#states.get(name)?.state;
  }

  /** Also updates the state's size. */
  markUsed(name: string): void {
    const resident = this.#states.get(name);
    if (!resident) return;
    const byteCount = BASE_STATE_BYTES + resident.state.byteCount;
    this.#byteCount += byteCount - resident.byteCount;
    resident.byteCount = byteCount;
    resident.usedAt = performance.now();
    this.#states.delete(name);
    this.#states.set(name, resident);
  }

  get hasBlockedSteps(): boolean {
    return this.#blockedSteps.size > 0;
  }

  /** Keeps the states of `itemKeys` until a command has run on those items. */
  recordLoss(itemKeys: string[], lostKeys: string[]): void {
    this.#blockedSteps.set(`${itemKeys}`, { itemKeys, lostKeys: new Set(lostKeys), progressTime: performance.now() });
  }

  /** Returns the largest number of states of the item that a command needs whose state of it is lost. */
  countAwaitedStates(itemKey: string): number {
    let count = 0;
    for (const { itemKeys, lostKeys } of this.#blockedSteps.values())
      if (lostKeys.has(itemKey)) count = Math.max(count, itemKeys.filter((key) => key === itemKey).length);
    return count;
  }

  recordFold(itemKey: string): void {
    for (const step of this.#blockedSteps.values())
      if (step.lostKeys.has(itemKey)) step.progressTime = performance.now();
  }

  recordCommand(itemKeys: string[]): void {
    this.#blockedSteps.delete(`${itemKeys}`);
    for (const { lostKeys } of this.#blockedSteps.values()) for (const key of itemKeys) lostKeys.delete(key);
  }

  dropState(name: string): void {
    const state = this.#states.get(name);
    if (!state) return;
    this.#states.delete(name);
    this.#byteCount -= state.byteCount;
    const names = this.#namesByItem.get(state.itemKey)!;
    if (names.delete(name) && names.size === 0) this.#namesByItem.delete(state.itemKey);
  }

  /** Drops each state of the item that needs a refold for `takeCount` states, so that the gateway copies none of them. */
  dropUnpreparedStates(itemKey: string, takeCount: number): void {
    for (const name of this.#namesByItem.get(itemKey) ?? [])
      if (this.findState(name)!.estimateRefoldMs(takeCount) > 0) this.dropState(name);
  }

  dropAllStates(): void {
    for (const name of this.#states.keys()) this.dropState(name);
    this.#blockedSteps.clear();
  }

  /** Drops the least recently used states beyond maxByteCount, and half of the rest if the heap is filling up. */
  evictStates(): void {
    const maxByteCount = Math.min(this.maxByteCount, isHeapFull() ? this.#byteCount / 2 : Infinity);
    const now = performance.now();
    const keptKeys = new Set<string>();
    for (const [key, { itemKeys, progressTime }] of this.#blockedSteps) {
      if (now - progressTime > MAX_REBUILD_PAUSE_MS) this.#blockedSteps.delete(key);
      else for (const itemKey of itemKeys) keptKeys.add(itemKey);
    }
    for (const [name, { itemKey }] of this.#states) {
      if (this.#byteCount <= maxByteCount || !this.#isIdle(name)) return;
      if (!keptKeys.has(itemKey)) this.dropState(name);
    }
  }

  #isIdle(name: string): boolean {
    return performance.now() - this.#states.get(name)!.usedAt >= MIN_IDLE_MS;
  }
}

// The states of the commands that run in their caller. All calls share an item's state and its reads.

import { addAbortListener, removeAbortListener } from "./abort.js";
import { Cache, isHeapFull } from "./cache.js";
import type { Client } from "./client.js";
import { encodeEvent, type WireEvent } from "./codec.js";
import { FoldReader } from "./decide.js";
import { TagstoreError } from "./error.js";
import type { FoldItem } from "./fold.js";
import { BASE_STATE_BYTES, FoldedState, type StateRules } from "./state.js";
import type { QueryItem } from "./types.js";

/** Calls beyond this number do not wait for a write, since they would take all of a decider's permits from other items. */
const MAX_WAITER_COUNT = 1024;

/** Continues a call, or fails it with the error of a read. */
type Waiter = (ended: { isWrite?: true; error?: unknown }) => void;

/** The state of one item. One read or one append changes it at a time, and calls wait for that in order. */
export class CachedFold {
  state: FoldedState<WireEvent>;
  /** `state` has the item's events through this position. It is -1 before the first read. */
  position = -1;
  /** Two executions with the same version have seen the same events. */
  version = 0;
  /** The next decision needs a state at or beyond this position. */
  minPosition = 0;
  /** Asks for a read at any position, since other writers have had time to commit. */
  isOutdated = false;
  change?: "read" | "write";
  readonly waiters = new Set<Waiter>();
  readonly #reader = new FoldReader();

  constructor(
    readonly item: QueryItem,
    private readonly rules: StateRules<WireEvent>,
    private readonly updateSize: () => void,
  ) {
    this.state = new FoldedState(rules);
  }

  /** Starts a read, unless the state is ready for `takeCount` calls of takeState or is changing already. */
  refreshState(client: Client, takeCount: number): void {
    if (this.change) return;
    if (this.state.estimateRefoldMs(takeCount) === Infinity) {
      this.state.reportRefoldFromLog();
      this.#resetState();
      this.state.addSpares(takeCount);
    }
    if (this.position >= this.minPosition && !this.isOutdated) return;
    this.isOutdated = false;
    this.change = "read";
    this.#readEvents(client).then(
      () => this.#endChange({}),
      (error) => this.#endChange({ error }),
    );
  }

  /**
   * Folds the events of a decision. Returns the function to call with the position of their commit, or without one after
   * a failure. If it throws, the state is that of the log.
   */
  beginWrite(events: WireEvent[]): (lastPosition?: number) => void {
    const next = this.state.copyState() ?? this.state;
    const discardNext = () => next === this.state && this.#resetState();
    try {
      next.foldEvents(events);
    } catch (error) {
      discardNext();
      throw error;
    }
    this.change = "write";
    return (lastPosition) => {
      if (lastPosition) [this.state, this.position, this.version] = [next, lastPosition, this.version + 1];
      else discardNext();
      // The caller first finishes the other items of its append.
      queueMicrotask(() => this.#endChange({ isWrite: true }));
    };
  }

  #resetState(): void {
    [this.state, this.position, this.version] = [new FoldedState(this.rules), -1, this.version + 1];
  }

  async #readEvents(client: Client): Promise<void> {
    const [query, after] = [{ items: [this.item] }, Math.max(this.position, 0)];
    for await (const page of this.#reader.readPages(client, query, after, () => this.#resetState())) {
      try {
        this.version += page.events.length;
        this.state.foldEvents(page.events.map(encodeEvent) as WireEvent[]);
      } catch (error) {
        this.#resetState();
        // A later page may have the tombstone of an event in the cached state.
        if (after > 0) return this.#readEvents(client);
        throw error;
      }
      this.position = Math.max(this.position, page.position);
      if (this.waiters.size === 0) return;
    }
  }

  #endChange(ended: Parameters<Waiter>[0]): void {
    this.change = undefined;
    this.updateSize();
    // A failed read counts for all its waiters, even if the first of them starts the next one.
    const hasFailed = "error" in ended;
    for (const waiter of hasFailed ? [...this.waiters] : this.waiters) {
      if (this.change && !hasFailed) return;
      this.waiters.delete(waiter);
      waiter(ended);
    }
  }
}

/** The states of one decider. */
export class FoldCache {
  readonly #folds: Cache<CachedFold>;

  constructor(
    private readonly client: Client,
    readonly timeoutMs: number,
    maxByteCount: number,
  ) {
    this.#folds = new Cache(maxByteCount);
  }

  /** The result stays usable after its eviction. `key` identifies the item. */
  openFold(key: string, { fold, tags }: FoldItem, rules: StateRules<WireEvent>): CachedFold {
    const found = this.#folds.findValue(key);
    if (found) return found;
    if (isHeapFull()) this.#folds.dropValues();
    const updateSize = () => this.#folds.setValue(key, cached, BASE_STATE_BYTES + cached.state.byteCount);
    const cached = new CachedFold({ types: fold.types, tags }, rules, updateSize);
    updateSize();
    return cached;
  }

  /** Calls `execute` at a moment at which each of `folds` has a state for each of its occurrences. */
  runWhenReady<Result>(folds: CachedFold[], signal: AbortSignal | undefined, execute: () => Result): Promise<Result> {
    const deadline = performance.now() + this.timeoutMs;
    let changing: CachedFold | undefined;
    let failedFolds: CachedFold[] | undefined;
    let abortWait: () => void;
    return new Promise<Result>((resolve, reject) => {
      const continueCall: Waiter = (ended) => {
        // A fold's exception may come from a read that began before an erasure. The next read begins after this call.
        if ("error" in ended) {
          if (ended.error instanceof TagstoreError || failedFolds?.includes(changing!)) return reject(ended.error);
          (failedFolds ??= []).push(changing!);
        }
        if (ended.isWrite && performance.now() > deadline) return reject(buildOverloadedError(changing!));
        try {
          for (const fold of folds) fold.refreshState(this.client, folds.filter((other) => other === fold).length);
          changing = folds.find(({ change }) => change);
          if (!changing) resolve(execute());
          else if (changing.change === "write" && changing.waiters.size >= MAX_WAITER_COUNT)
            reject(buildOverloadedError(changing));
          else changing.waiters.add(continueCall);
        } catch (error) {
          reject(error);
        }
      };
      abortWait = () => changing?.waiters.delete(continueCall) && reject(signal!.reason);
      addAbortListener(signal, abortWait);
      continueCall({});
    }).finally(() => removeAbortListener(signal, abortWait));
  }
}

export function buildOverloadedError({ item }: CachedFold, retryAfterMs?: number): TagstoreError {
  const message = `too many commands wait to write the folded item ${JSON.stringify(item)}`;
  return new TagstoreError(
    "overloaded",
    `${message}; compare a total instead, or register the decider with its folds`,
    { retryAfterMs },
  );
}

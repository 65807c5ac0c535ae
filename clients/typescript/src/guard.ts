// `decide` may change its states, and none of that may stay. It gets copies or views of the objects that belong to a state.
// Those that the state shares with the application must keep their identity, so it gets them as they are, and they are compared.

import type { Constants } from "./constants.js";
import { formatCause } from "./error.js";
import { captureOutcome, repeatOnCopies } from "./isolation.js";
import type { StatePair, VisitShared } from "./pair.js";
import {
  copyNodes,
  findAncestors,
  listChanged,
  listNodes,
  Snapshot,
  takeSnapshots,
  type Snapshots,
} from "./snapshot.js";
import { Views } from "./view.js";

/** After comparing this many values, a task compares the shared objects of its other decisions once, at its end. */
const MAX_COMPARED_COUNT = 16_384;

/** One state of a decision. */
export interface StateSource {
  /** Present if a copy is expensive. */
  pair?: StatePair;
  copyState(visitShared?: VisitShared): unknown;
}

type Decide<Result> = (states: unknown[]) => Result;

/** Runs the decisions of one decider, and discards their changes. */
export class DecisionGuard {
  /** The time of the task's comparisons, which the next task would repeat. It is 0 if each decision is compared. */
  overheadMs = 0;
  /** Has the latest snapshot of each shared object. */
  readonly #snapshots = new WeakMap<object, Snapshot>();
  /** Has shared objects that reach only frozen ones. */
  readonly #immutableNodes = new WeakSet<object>();
  /** Has the shared objects that finishTask compares. */
  #deferred: Snapshots = new Map();
  #comparedCount = 0;
  /** Set once a decision may have changed a shared object through its state. */
  #comparesAll = false;
  /** Cleared once `decide` has had another outcome on views than on real objects. */
  #usesViews = true;
  #hasDamagedTwin = false;
  #templateCount = 0;

  constructor(private readonly constants: Constants) {}

  runDecide<Result extends { fields: string }>(sources: StateSource[], decide: Decide<Result>): Result {
    // What `decide` has changed may have become a template, of which it gets a view or a copy.
    if (this.#usesViews && this.#templateCount !== this.constants.templateCount) this.#comparesAll = false;
    this.#templateCount = this.constants.templateCount;
    const isDeferred = this.#isDeferring;
    const shared: Snapshots = isDeferred ? this.#deferred : new Map();
    const visitShared = (node: object) => this.#measureOverhead(() => this.#addSnapshots(node, shared));
    const runOnCopies = () => captureOutcome(() => decide(sources.map((source) => source.copyState(visitShared))));
    const readStates = (select: (pair: StatePair) => unknown) =>
      sources.map((source) => (source.pair ? select(source.pair) : source.copyState(visitShared)));
    const runOnViews = () => {
      const views = new Views(visitShared);
      const getResult = captureOutcome(() => decide(readStates((pair) => views.getView(...pair))));
      return views.needsCopy || isProxyRefusal(getResult) ? undefined : getResult;
    };
    const listChanges = () => (isDeferred ? [] : this.#measureOverhead(() => listChanged(shared.values())));

    let getResult = this.#usesViews && sources.some(({ pair }) => pair) ? runOnViews() : undefined;
    const isViewResult = getResult !== undefined;
    let changed = listChanges();
    if (!getResult && changed.length === 0) [getResult, changed] = [runOnCopies(), listChanges()];
    if (!getResult || changed.length > 0) return this.#undoChanges(changed, shared, sources, decide, getResult);
    if (!isViewResult) return getResult();

    // `decide` may have caught the exception of a built-in function that refuses a proxy, which no trap sees. It has not
    // tried to write, so it can run on the twins. If that differs, a second run on views rules out time and randomness.
    const outcome = formatOutcome(getResult);
    const getTwinResult = captureOutcome(() => decide(readStates((pair) => pair[1])));
    if (formatOutcome(getTwinResult) !== outcome && formatOutcome(runOnViews() ?? getTwinResult) === outcome)
      [this.#usesViews, this.#hasDamagedTwin, this.#comparesAll] = [false, true, true];
    return getResult();
  }

  /** Undoes the changes that no decision has compared. Reports whether the task's results and states are invalid. */
  finishTask(): boolean {
    const changed = listChanged(this.#deferred.values());
    for (const snapshot of changed) snapshot.restoreNode();
    const isInvalid = changed.length > 0 || this.#hasDamagedTwin;
    this.#comparesAll ||= changed.length > 0;
    [this.#deferred, this.#comparedCount, this.#hasDamagedTwin] = [new Map(), 0, false];
    this.overheadMs = 0;
    return isInvalid;
  }

  get #isDeferring(): boolean {
    return !this.#comparesAll && this.#comparedCount > MAX_COMPARED_COUNT;
  }

  #measureOverhead<Value>(compute: () => Value): Value {
    const start = performance.now();
    const value = compute();
    if (!this.#comparesAll) this.overheadMs += performance.now() - start;
    return value;
  }

  /** Adds the current snapshots of the objects that `root` reaches. The constants compare theirs at the end of a task. */
  #addSnapshots(root: object, shared: Snapshots): void {
    let canChange = false;
    const pending = [root];
    for (const node of pending) {
      if (this.#immutableNodes.has(node)) continue;
      if (shared.has(node) || (this.#isDeferring && this.constants.isShared(node))) {
        canChange = true;
        continue;
      }
      const snapshot = this.#getCurrentSnapshot(node);
      shared.set(node, snapshot);
      canChange ||= snapshot.canChange;
      this.#comparedCount += 1 + snapshot.contents.length;
      for (const child of snapshot.children) pending.push(child);
    }
    if (!canChange) this.#immutableNodes.add(root);
  }

  #getCurrentSnapshot(node: object): Snapshot {
    let snapshot = this.#snapshots.get(node);
    if (!snapshot || snapshot.hasChanged() || snapshot.hasLostExtensibility())
      this.#snapshots.set(node, (snapshot = new Snapshot(node)));
    return snapshot;
  }

  /** Returns the result of `decide` on states that have copies of the shared objects that it changes through them.
   * `getResult` is absent if the call that made the changes has stopped for lack of a copy. */
  #undoChanges<Result>(
    changed: Snapshot[],
    shared: Snapshots,
    sources: StateSource[],
    decide: Decide<Result>,
    getResult?: () => Result,
  ): Result {
    const detached = new Set<object>();
    const visitShared = (node: object) => this.#addSnapshots(node, shared);
    const runDetached = (nodes: Iterable<object>, copyValue = copyNodes) =>
      decide(
        sources.map((source) => {
          const state = source.copyState(visitShared);
          const snapshots = takeSnapshots(state, (node) => shared.get(node) ?? new Snapshot(node));
          return copyValue(state, findAncestors(nodes, snapshots), snapshots);
        }),
      );
    for (; changed.length > 0; changed = listChanged(shared.values())) {
      const nodes = listNodes(changed);
      const repetition = repeatOnCopies(changed, (copyValue) => runDetached([...detached, ...nodes], copyValue));
      const undone = nodes.filter((node) => repetition.undone.has(node) && !detached.has(node));
      for (const snapshot of changed) if (!repetition.undone.has(snapshot.node)) this.constants.acceptChange(snapshot);
      if (undone.length === 0 && getResult) break;
      this.#comparesAll ||= undone.length > 0;
      for (const node of undone) detached.add(node);
      for (const node of nodes) shared.set(node, this.#getCurrentSnapshot(node));
      getResult = undone.length === nodes.length ? repetition.getResult : captureOutcome(() => runDetached(detached));
    }
    return getResult!();
  }
}

function isProxyRefusal(getResult: () => unknown): boolean {
  try {
    return (getResult(), false);
  } catch (error) {
    return error instanceof TypeError || error instanceof DOMException;
  }
}

function formatOutcome(getResult: () => { fields: string }): string {
  try {
    return getResult().fields;
  } catch (error) {
    return formatCause(error);
  }
}

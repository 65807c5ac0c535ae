// `decide` may change its states, and none of that may stay. It gets copies or views of the objects that belong to a state.
// Those that the state shares with the application must keep their identity, so it gets them as they are, and they are compared.

import type { Constants } from "./constants.js";
import { formatCause } from "./error.js";
import { captureOutcome, repeatOnCopies } from "./isolation.js";
import type { StatePair, VisitShared } from "./pair.js";
import type { RepeatCall } from "./repetition.js";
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

/** One state of a decision. */
export interface StateSource {
  /** Present if a copy is expensive. */
  pair?: StatePair;
  copyState(visitShared?: VisitShared): unknown;
}

type Decide<Result> = (states: unknown[]) => Result;

/** What is known about the runs of `decide` for one decision. */
class GuardedCall {
  /** Has the shared objects that it has received, apart from `watchedRoots` and what they reach. */
  readonly shared: Snapshots = new Map();
  /** The constants have the snapshots of these, which are needed only after a change. */
  readonly watchedRoots = new Set<object>();
  /** Has those of `shared` that each run changes by name. */
  readonly tables = new Set<object>();
  /** Set if the constants were unchanged after its last run. */
  hasComparedConstants = false;
}

/** Runs the decisions of one decider, and discards their changes. */
export class DecisionGuard {
  /** Has the latest snapshot of each shared object. */
  readonly #snapshots = new WeakMap<object, Snapshot>();
  /** Has shared objects that reach only frozen ones. */
  readonly #immutableNodes = new WeakSet<object>();
  /** Cleared once `decide` has had another outcome on views than on real objects. */
  #usesViews = true;
  #hasDamagedTwin = false;

  constructor(private readonly constants: Constants) {}

  runDecide<Result extends { fields: string }>(sources: StateSource[], decide: Decide<Result>): Result {
    const call = new GuardedCall();
    const getResult = captureOutcome(() => this.#runIsolated(sources, decide, call));
    const repeatCall: RepeatCall = (mapState) => {
      const mapSource = (source: StateSource): StateSource => ({
        copyState: (visitShared) => mapState(source.copyState(visitShared)),
      });
      return this.#runIsolated(sources.map(mapSource), decide, new GuardedCall());
    };
    // The changes that remain were made by name.
    if (call.hasComparedConstants) this.constants.markFrozenConstants();
    else this.constants.checkChanges(repeatCall, call.tables);
    return getResult();
  }

  #runIsolated<Result extends { fields: string }>(
    sources: StateSource[],
    decide: Decide<Result>,
    call: GuardedCall,
  ): Result {
    const visitShared = (node: object) => this.#addSnapshots(node, call.shared, call.watchedRoots);
    const runOnCopies = () => captureOutcome(() => decide(sources.map((source) => source.copyState(visitShared))));
    const readStates = (select: (pair: StatePair) => unknown) =>
      sources.map((source) => (source.pair ? select(source.pair) : source.copyState(visitShared)));
    const runOnViews = () => {
      const views = new Views(visitShared);
      const getResult = captureOutcome(() => decide(readStates((pair) => views.getView(...pair))));
      return views.needsCopy || isProxyRefusal(getResult) ? undefined : getResult;
    };
    const listChanges = () => this.#listChanges(call);

    let getResult = this.#usesViews && sources.some(({ pair }) => pair) ? runOnViews() : undefined;
    const isViewResult = getResult !== undefined;
    let changed = listChanges();
    if (!getResult && changed.length === 0) [getResult, changed] = [runOnCopies(), listChanges()];
    if (!getResult || changed.length > 0) return this.#undoChanges(changed, call, sources, decide, getResult);
    if (!isViewResult) return getResult();

    // `decide` may have caught the exception of a built-in function that refuses a proxy, which no trap sees. It has not
    // tried to write, so it can run on the twins. If that differs, a second run on views rules out time and randomness.
    const outcome = formatOutcome(getResult);
    call.hasComparedConstants = false;
    const getTwinResult = captureOutcome(() => decide(readStates((pair) => pair[1])));
    if (formatOutcome(getTwinResult) !== outcome && formatOutcome(runOnViews() ?? getTwinResult) === outcome)
      [this.#usesViews, this.#hasDamagedTwin] = [false, true];
    return getResult();
  }

  /** Reports whether the task's results and states are invalid. */
  finishTask(): boolean {
    const isInvalid = this.#hasDamagedTwin;
    this.#hasDamagedTwin = false;
    return isInvalid;
  }

  #listChanges(call: GuardedCall): Snapshot[] {
    const { shared, watchedRoots } = call;
    call.hasComparedConstants = watchedRoots.size > 0 && this.constants.listChanges().length === 0;
    if (!call.hasComparedConstants) for (const root of watchedRoots) this.#addSnapshots(root, shared);
    return listChanged(shared.values());
  }

  /** Adds the snapshots of the objects that `root` reaches. With `watchedRoots`, it stops at those that the constants watch. */
  #addSnapshots(root: object, shared: Snapshots, watchedRoots?: Set<object>): void {
    let canChange = false;
    const pending = [root];
    for (const node of pending) {
      if (this.#immutableNodes.has(node)) continue;
      if (shared.has(node) || (this.constants.isDeeplyWatched(node) && watchedRoots?.add(node))) {
        canChange = true;
        continue;
      }
      const snapshot = this.constants.findSnapshot(node) ?? this.#getCurrentSnapshot(node);
      shared.set(node, snapshot);
      canChange ||= snapshot.canChange;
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
    call: GuardedCall,
    sources: StateSource[],
    decide: Decide<Result>,
    getResult?: () => Result,
  ): Result {
    const { shared, tables } = call;
    call.hasComparedConstants = false;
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
      for (const node of repetition.repeated) if (!repetition.undone.has(node)) tables.add(node);
      if (undone.length === 0 && getResult) break;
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

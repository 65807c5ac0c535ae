// `initialState: { status: OPEN, lines: [] }` needs `OPEN` shared and `lines` copied, and nothing in the value says so.
// So a state starts as `initialState` itself, and gets a copy of a shared object once a call changes that through the state.
// Only objects that have been in a state are ever read here. What else the rules use is the application's concern.

import { collectNodes } from "./graph.js";
import { captureOutcome, repeatOnCopies } from "./isolation.js";
import { StatePair } from "./pair.js";
import { findAncestors, listChanged, listNodes, Snapshot, takeStateSnapshots, type Snapshots } from "./snapshot.js";

/** Protects the objects that the states of one decider share with the application. */
export class StateGuard {
  /** Has the shared objects of which a state has got a copy, once there is one. */
  templates?: WeakSet<object>;
  /** Has the latest snapshot of each shared object. */
  readonly #snapshots = new WeakMap<object, Snapshot>();
  /** Has the shared objects that can change, apart from those of the initial states. */
  readonly #discovered = new Set<WeakRef<object>>();
  /** Numbers the objects of the initial states, equally in all processes with the same code. */
  readonly #initialNodes: object[] = [];
  readonly #initialIndexes = new Map<object, number>();
  #damage?: TypeError;

  constructor(initialStates: unknown[]) {
    for (const [node, snapshot] of initialStates.flatMap((state) => [...takeStateSnapshots(state)])) {
      if (!this.#initialIndexes.has(node)) this.#initialIndexes.set(node, this.#initialNodes.push(node) - 1);
      this.#snapshots.set(node, snapshot);
    }
  }

  /** Returns the number of an object of an initial state. */
  findIndex(node: object): number | undefined {
    return this.#initialIndexes.get(node);
  }

  getValue(index: number): unknown {
    return this.#initialNodes[index];
  }

  /** Must be called whenever the application has run, since it may change its own objects. */
  acceptChanges(): void {
    for (const reference of this.#discovered) {
      const node = reference.deref();
      if (!node) this.#discovered.delete(reference);
      else if (this.#snapshots.get(node)!.hasChanged()) this.#snapshots.set(node, new Snapshot(node));
    }
  }

  /** Throws if an object of the application may have lost its contents. No answer is reliable after that. */
  checkIntegrity(): void {
    if (this.#damage) throw this.#damage;
  }

  /** Throws, and makes checkIntegrity throw from now on. `subject` names the function. */
  reportChange(subject: string): never {
    throw (this.#damage = new TypeError(`${subject} changes an object outside its state; expected a copy of it`));
  }

  /** Scans `pair`, unless its last scan is current. */
  scanPair(pair: StatePair): void {
    if (!pair.isScanned || listChanged(pair.shared).length > 0) this.recordScan(pair, this.takeSnapshots(pair));
  }

  copyPair(pair: StatePair): StatePair {
    this.scanPair(pair);
    return new StatePair(pair.copyState(), pair.copyState());
  }

  /** Returns the current snapshots of `state`, which is or follows that of `pair`. Throws for what a state must not have. */
  takeSnapshots(pair: StatePair, state = pair.state): Snapshots {
    return takeStateSnapshots(state, (node) => pair.snapshots.get(node) ?? this.#snapshots.get(node));
  }

  /**
   * Throws if `evolve`, which has led from the state of `pair` to `snapshots`, has changed a shared object that it has
   * brought in. An earlier call may also have changed that by name, so `evolve` is repeated on its old contents.
   */
  checkEntries(subject: string, pair: StatePair, snapshots: Snapshots, evolve: () => unknown): void {
    const changed: Snapshot[] = [];
    for (const [node, snapshot] of snapshots) {
      const known = pair.snapshots.has(node) ? undefined : this.#snapshots.get(node);
      if (known && known !== snapshot && this.findIndex(node) === undefined && known.hasChanged()) changed.push(known);
    }
    if (changed.length > 0 && repeatOnCopies(changed, evolve).repeated.size > 0) this.reportChange(subject);
  }

  /** Returns the shared objects of `pair` that no state had before. `snapshots` are those of its state. */
  recordScan(pair: StatePair, snapshots: Snapshots): object[] {
    const discovered: object[] = [];
    pair.recordScan(snapshots);
    for (const snapshot of pair.shared) {
      const { node } = snapshot;
      const known = this.#snapshots.get(node);
      if (known === snapshot) continue;
      if (!known && snapshot.canChange) {
        discovered.push(node);
        this.#discovered.add(new WeakRef(node));
      } else if (this.#initialIndexes.has(node) && known!.hasChanged()) {
        throw (this.#damage = new TypeError("an initialState has changed since register; expected a constant"));
      }
      this.#snapshots.set(node, snapshot);
    }
    return discovered;
  }

  /**
   * Calls `call` with the states of `pairs`, which must be scanned. If it changes shared objects through them,
   * the result is that of a repetition on copies of the states, which have copies of the `detached` objects.
   * `getEventCount` tells whether a repetition has ended earlier, so that its changes are not comparable.
   */
  runCall<Result>(
    subject: string,
    pairs: StatePair[],
    call: (states: unknown[]) => Result,
    getEventCount = () => 0,
  ): { getResult(): Result; detached: object[] } {
    let shared = pairs.length === 1 ? pairs[0]!.shared : pairs.flatMap((pair) => pair.shared);
    const [detached, accepted] = [new Set<object>(), new Set<object>()];
    const isInitial = (node: object) => this.#initialIndexes.has(node);
    let getResult = captureOutcome(() => call(pairs.map(({ state }) => state)));
    for (let changed; (changed = listChanged(shared)).length > 0;) {
      const nodes = listNodes(changed);
      if (nodes.some((node) => detached.has(node) || accepted.has(node))) this.reportChange(subject);
      this.templates ??= new WeakSet();
      for (const { snapshots } of pairs) for (const node of findAncestors(nodes, snapshots)) this.templates.add(node);
      const eventCount = getEventCount();
      let repeatedResult: unknown;
      const { undone, repeated, ...repetition } = repeatOnCopies(changed, (copyValue) => {
        const result = call(pairs.map((pair) => pair.copyState([...detached, ...nodes], copyValue)));
        return (repeatedResult = result);
      });
      if (getEventCount() < eventCount) {
        // The first call went past a reset, whose template it had changed.
        if (undone.size === 0 && !nodes.every(isInitial)) this.reportChange(subject);
        for (const snapshot of changed) snapshot.restoreNode();
      } else {
        for (const node of undone) detached.add(node);
        const named = nodes.filter((node) => !undone.has(node));
        if (named.length === 0) {
          getResult = repetition.getResult;
          continue;
        }
        // The call has changed these by name, as in a plain fold. But it may also have put one into its state
        // again, or have taken a wrong path after reading an object that it had changed through its state.
        const resultNodes = collectNodes(repeatedResult);
        for (const node of named) {
          if (isInitial(node) || resultNodes.has(node) || (undone.size > 0 && !repeated.has(node)))
            this.reportChange(subject);
          accepted.add(node);
          this.#snapshots.set(node, new Snapshot(node));
        }
        shared = shared.map((snapshot) =>
          accepted.has(snapshot.node) ? this.#snapshots.get(snapshot.node)! : snapshot,
        );
      }
      getResult = captureOutcome(() => call(pairs.map((pair) => pair.copyState([...detached]))));
    }
    return { getResult, detached: [...detached] };
  }

  /** Calls `decide` with the states of `pairs`, and discards its changes to them. */
  runDecide<Result>(pairs: StatePair[], decide: (states: unknown[]) => Result): Result {
    const distinct = [...new Set(pairs)];
    for (const pair of distinct) this.scanPair(pair);
    const getCall = captureOutcome(() => this.runCall("decide", pairs, decide));
    const hasChanged = distinct.filter((pair) => pair.undoPrivateChanges()).length > 0;
    if (!hasChanged || distinct.length === pairs.length) return getCall().getResult();
    // The query names an item twice, and a change through one state must not show in the other.
    return this.runDecide(
      pairs.map((pair) => this.copyPair(pair)),
      decide,
    );
  }
}

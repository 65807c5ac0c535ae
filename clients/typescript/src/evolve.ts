// `evolve` may change its state in place, also a part that the application and other states share. Such a call is
// discarded: the shared object gets its contents back, the state gets a copy of it, and the call is repeated.
// There are two ways to know which objects to compare, and each step takes the cheaper one: scan the state for its
// shared objects after each event, or watch all objects that `evolve` can name.

import { ignoreException, type Captures } from "./captures.js";
import { collectNodes, getKind, isNode, listChildren, OPAQUE } from "./graph.js";
import { captureOutcome } from "./isolation.js";
import type { StatePair } from "./pair.js";
import { copyNodes, findAncestors, listChanged, Snapshot, takeSnapshots, takeStateSnapshots } from "./snapshot.js";
import type { Snapshots } from "./snapshot.js";

/** A state up to this size is always scanned. */
export const MAX_SMALL_SIZE = 128;
/** Larger watched objects are compared once per step. A comparison per event would make a fold quadratic. */
const MAX_SIZE_PER_EVENT = 1024;

type Evolve = (state: unknown) => unknown;

/** Objects outside the states that could become part of one. */
class WatchedObjects {
  /** Has only those that can change. */
  readonly snapshots: Snapshots = new Map();
  /** The cost of comparing them, as StatePair.size. */
  size = 0;
  readonly #visited = new WeakSet<object>();

  constructor({ nodes }: Captures) {
    for (const node of nodes) this.addNode(node);
  }

  hasNode(node: object): boolean {
    return this.#visited.has(node);
  }

  /** Adds the data that `root` reaches. */
  addNode(root: object): void {
    const takeSnapshot = (node: object) => {
      if (this.#visited.has(node)) return undefined;
      this.#visited.add(node);
      // An object of the runtime may throw.
      return ignoreException(() => (getKind(node) === OPAQUE ? undefined : new Snapshot(node)));
    };
    for (const snapshot of takeSnapshots(root, takeSnapshot).values()) {
      if (!snapshot.canChange) continue;
      this.snapshots.set(snapshot.node, snapshot);
      this.size += 1 + snapshot.contents.length;
    }
  }

  /** Accepts changes that no state has made, such as a new entry in a cache. */
  acceptChanges(changed: Snapshot[]): void {
    for (const { node, contents } of changed) {
      this.size -= 1 + contents.length;
      this.snapshots.delete(node);
      this.#visited.delete(node);
      this.addNode(node);
    }
  }
}

/** Folds events for one fold, so that no object of the application changes. */
export class Evolver {
  #watched?: WatchedObjects;
  /** The objects that `evolve` has changed while they were not in its state, such as a cache. No state may have one. */
  readonly #outsideNodes = new WeakSet<object>();

  constructor(
    private readonly foldName: string,
    private readonly getCaptures: () => Captures,
    /** Receives the reason why an object of the application has lost its contents, and throws. */
    private readonly reportDamage: (message: string) => never,
  ) {}

  /** Scans `pair`, unless its last scan is current. */
  scanPair(pair: StatePair): void {
    if (pair.isScanned) return;
    pair.scanState();
    for (const { node } of pair.shared) this.#watched?.addNode(node);
    if (!pair.shared.some(({ node }) => this.#outsideNodes.has(node))) return;
    pair.isScanned = false;
    this.#throwOutsideChange();
  }

  /** Changes `pair`, also if this throws. */
  foldEvents<Event>(
    pair: StatePair,
    events: readonly Event[],
    applyEvent: (state: unknown, event: Event) => unknown,
  ): void {
    const watched = (this.#watched ??= new WatchedObjects(this.getCaptures()));
    const calls = events.map((event) => (state: unknown) => applyEvent(state, event));
    if (pair.size === 0) this.scanPair(pair);
    const isScanCheaper = () => pair.size <= MAX_SMALL_SIZE || pair.size * calls.length <= watched.size;
    while (calls.length > 0 && isScanCheaper()) this.#foldScanned(pair, calls.shift()!, watched);
    if (calls.length === 0) return;
    // The application has run since the last step.
    watched.acceptChanges(listChanged(watched.snapshots.values()));
    pair.isScanned = false;
    if (watched.size > MAX_SIZE_PER_EVENT && this.#foldWatched(pair, calls, watched)) return;
    for (const call of calls) while (!this.#foldWatched(pair, [call], watched));
  }

  #foldScanned(pair: StatePair, evolve: Evolve, watched: WatchedObjects): void {
    if (isNode(pair.state)) this.scanPair(pair);
    const getNext = captureOutcome(() => evolve(pair.state));
    const written = listChanged(pair.shared);
    pair.isScanned = false;
    if (written.length > 0) {
      this.#restoreNodes(written);
      const copied = findAncestors(listNodes(written), pair.snapshots);
      [pair.state, pair.twin] = [pair.copyState(copied), pair.copyState(copied)];
      return this.#foldScanned(pair, evolve, watched);
    }
    const next = getNext();
    const previous = pair.snapshots;
    if (!isNode(next) && previous.size === 0) return void (pair.state = pair.twin = next);
    const snapshots = takeStateSnapshots(next, previous);
    // The call that brings an object in may also have changed it.
    const entered = [...snapshots.keys()].flatMap((node) =>
      previous.has(node) ? [] : (watched.snapshots.get(node) ?? []),
    );
    const stale = listChanged(entered);
    if (stale.length > 0) this.#acceptUnlessWritten(stale, () => evolve(pair.copyState()), watched);
    [pair.state, pair.twin] = [next, evolve(pair.twin)];
    pair.scanState(snapshots);
    for (const { node } of pair.shared) watched.addNode(node);
    if (listChanged(pair.shared).length > 0) this.#throwOutsideChange();
  }

  /** Tells a change by `repeatCall` from an earlier one by the application, by repeating it on the old contents. */
  #acceptUnlessWritten(stale: Snapshot[], repeatCall: () => unknown, watched: WatchedObjects): void {
    const current = stale.map(({ node }) => new Snapshot(node));
    for (const snapshot of stale) snapshot.restoreNode();
    const restored = stale.map(({ node }) => new Snapshot(node));
    captureOutcome(repeatCall);
    if (listChanged(restored).length > 0) {
      this.#restoreNodes(restored);
      this.#throwOutsideChange();
    }
    for (const snapshot of current) snapshot.restoreNode();
    watched.acceptChanges(stale);
  }

  /** Reports false if `calls` have changed a shared object. `pair` is then as before, with a copy of it after a single call. */
  #foldWatched(pair: StatePair, calls: Evolve[], watched: WatchedObjects): boolean {
    const applyCalls = (state: unknown) => calls.reduce((state, call) => call(state), state);
    let next: unknown;
    const getNext = captureOutcome(() => (next = applyCalls(pair.state)));
    const changed = listChanged(watched.snapshots.values());
    if (!changed.every(({ node }) => this.#outsideNodes.has(node))) {
      // The twin is still the state before the calls.
      const before = collectNodes(pair.twin, (node) => watched.snapshots.get(node)?.children ?? listChildren(node));
      const after = collectNodes([pair.state, next]);
      // Within several calls, an object may also have entered the state and left it.
      const written = changed.filter(
        ({ node }) => before.has(node) || after.has(node) || (calls.length > 1 && !this.#outsideNodes.has(node)),
      );
      if (written.length > 0) {
        this.#restoreNodes(written);
        if (calls.length === 1 && !written.some(({ node }) => before.has(node))) this.#throwOutsideChange();
        const snapshots = takeStateSnapshots(pair.twin);
        const copied = findAncestors(calls.length === 1 ? listNodes(written) : [], snapshots);
        for (const node of snapshots.keys()) if (!watched.hasNode(node) && !after.has(node)) copied.add(node);
        [pair.state, pair.twin] = [copyNodes(pair.twin, copied, snapshots), copyNodes(pair.twin, copied, snapshots)];
        return false;
      }
      for (const { node } of changed) this.#outsideNodes.add(node);
    }
    [pair.state, pair.twin] = [getNext(), applyCalls(pair.twin)];
    watched.acceptChanges(changed);
    return true;
  }

  #restoreNodes(snapshots: Snapshot[]): void {
    if (snapshots.filter((snapshot) => !snapshot.restoreNode()).length > 0)
      this.reportDamage(
        `evolve of fold "${this.foldName}" has changed and frozen a shared object; expected a copy of it`,
      );
  }

  #throwOutsideChange(): never {
    throw new TypeError(`evolve of fold "${this.foldName}" changes an object outside its state; expected a copy of it`);
  }
}

function listNodes(snapshots: Snapshot[]): object[] {
  return snapshots.map(({ node }) => node);
}

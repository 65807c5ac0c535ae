// `evolve` may change its state in place, also a part that the application and other states share. After such a call,
// the state gets a copy of the changed object, and the shared one gets its contents back. There are two exact
// ways to know which objects to compare, and each event takes the cheaper one: scan the state for its shared objects,
// or watch all objects that `evolve` can name.

import { ignoreException, type Captures } from "./captures.js";
import { collectNodes, getKind, isNode, listChildren, OPAQUE } from "./graph.js";
import type { Constants } from "./initial.js";
import type { StatePair } from "./pair.js";
import { copyNodes, findAncestors, listChanged, Snapshot, takeSnapshots, takeStateSnapshots } from "./snapshot.js";
import type { Snapshots } from "./snapshot.js";

/** A state up to this size is always scanned. */
export const MAX_SMALL_SIZE = 128;

/** Objects outside the states that could become part of one. */
class WatchedObjects {
  /** Has only those that can change. */
  readonly snapshots: Snapshots = new Map();
  /** The cost of comparing them, as StatePair.size. */
  size = 0;
  /** False if `evolve` may get others. */
  isComplete: boolean;
  readonly #visited = new WeakSet<object>();

  constructor({ nodes, isComplete, hasUnsetVariable }: Captures) {
    this.isComplete = isComplete && !hasUnsetVariable;
    for (const node of nodes) this.addNode(node);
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
    private readonly constants: Constants,
    /** Receives the reason why an object of the application may have lost its contents, and throws. */
    private readonly reportDamage: (message: string) => never,
  ) {}

  /** Scans `pair`, unless its last scan is current. */
  scanPair(pair: StatePair): void {
    if (pair.isScanned) return;
    const { unscannedEventCount } = pair;
    pair.scanState();
    this.#refuseOutsideNodes(pair);
    const watched = this.#watched;
    if (!watched || unscannedEventCount === 0) return;
    if (pair.shared.every(({ node, canChange }) => !canChange || watched.snapshots.has(node))) return;
    watched.isComplete = false;
    // A later event than the one that brought the object in may have changed it.
    if (unscannedEventCount > 1)
      this.reportDamage(
        `evolve of fold "${this.foldName}" has put a module-level object into a large state, and could not reach it at first; ` +
          "expected one that is frozen or exists before register",
      );
  }

  /** Changes `pair`, also if this throws. */
  foldEvents<Event>(
    pair: StatePair,
    events: readonly Event[],
    applyEvent: (state: unknown, event: Event) => unknown,
  ): void {
    const watched = (this.#watched ??= new WatchedObjects(this.getCaptures()));
    if (pair.size === 0) this.scanPair(pair);
    let isWatching = false;
    for (const event of events) {
      const evolve = (state: unknown) => applyEvent(state, event);
      if (!watched.isComplete || pair.size <= Math.max(MAX_SMALL_SIZE, watched.size)) {
        this.#foldScanned(pair, evolve, watched);
        isWatching = false;
        continue;
      }
      if (!isWatching) watched.acceptChanges(listChanged(watched.snapshots.values()));
      if (pair.unscannedEventCount === 0) for (const { node } of pair.shared) watched.addNode(node);
      this.#foldWatched(pair, evolve, watched);
      isWatching = true;
    }
  }

  #foldScanned(pair: StatePair, evolve: (state: unknown) => unknown, watched: WatchedObjects): void {
    if (isNode(pair.state)) this.scanPair(pair);
    const { shared, snapshots: previous } = pair;
    let written: Snapshot[] = [];
    pair.isScanned = false;
    pair.state = this.#copyWritten(pair.state, evolve, () => (written = listChanged(shared)), previous);
    if (!isNode(pair.state) && previous.size === 0) return void (pair.twin = pair.state);
    const snapshots = takeStateSnapshots(pair.state, previous);
    pair.twin = this.#copyWritten(pair.twin, evolve, () => listChanged(written), previous);
    pair.scanState(snapshots);
    // The call that has brought an object in may also have changed it.
    for (const snapshot of pair.shared) {
      const { node } = snapshot;
      if (previous.has(node)) continue;
      if (snapshot.hasChanged() || watched.snapshots.get(node)?.hasChanged()) this.#outsideNodes.add(node);
      watched.addNode(node);
    }
    this.#refuseOutsideNodes(pair);
  }

  #foldWatched(pair: StatePair, evolve: (state: unknown) => unknown, watched: WatchedObjects): void {
    let [written, outside]: [Snapshot[], Snapshot[]] = [[], []];
    const findWritten = () => {
      const changed = listChanged(watched.snapshots.values());
      outside = changed;
      if (changed.every(({ node }) => this.#outsideNodes.has(node))) return written;
      // The twin is still the state before the event.
      const before = collectNodes(pair.twin, (node) => watched.snapshots.get(node)?.children ?? listChildren(node));
      outside = changed.filter(({ node }) => !before.has(node));
      return (written = changed.filter(({ node }) => before.has(node)));
    };
    pair.isScanned = false;
    pair.unscannedEventCount++;
    pair.state = this.#copyWritten(pair.state, evolve, findWritten, watched.snapshots);
    for (const { node } of outside) this.#outsideNodes.add(node);
    pair.twin = this.#copyWritten(pair.twin, evolve, () => listChanged(written), watched.snapshots);
    watched.acceptChanges(outside);
  }

  /** Returns the result of `evolve`, with copies of the shared objects that it has changed, and restores those. */
  #copyWritten(
    state: unknown,
    evolve: (state: unknown) => unknown,
    findWritten: () => Snapshot[],
    known: Snapshots,
  ): unknown {
    let written: Snapshot[] | undefined;
    try {
      const next = evolve(state);
      written = findWritten();
      if (written.length === 0) return next;
      const snapshots = takeStateSnapshots(next, known);
      const writtenNodes = written.map(({ node }) => node);
      return copyNodes(next, findAncestors(writtenNodes, snapshots), snapshots);
    } finally {
      if ((written ?? findWritten()).filter((snapshot) => !snapshot.restoreNode()).length > 0)
        this.reportDamage(
          `evolve of fold "${this.foldName}" has changed and frozen a shared object; expected a copy of it`,
        );
    }
  }

  #refuseOutsideNodes(pair: StatePair): void {
    const changed = pair.shared.filter(({ node }) => this.#outsideNodes.has(node));
    if (changed.length === 0) return;
    pair.isScanned = false;
    const message = `evolve of fold "${this.foldName}" changes an object outside its state, or the program does; expected a copy of it`;
    // Encoded states refer to a constant too, and are not scanned.
    if (changed.some(({ node }) => this.constants.findIndex(node) !== undefined)) this.reportDamage(message);
    throw new TypeError(message);
  }
}

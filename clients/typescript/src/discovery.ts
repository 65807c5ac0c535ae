// Finds the module-level objects that `evolve` puts into a state: those that two folds of the same events have in common.
// Each must be found with the contents that it had before the next event, so a small state is scanned after each one.

import type { Constants } from "./constants.js";
import { OPAQUE } from "./graph.js";
import { captureOutcome } from "./isolation.js";
import { MAX_SCANNED_VALUE_COUNT } from "./nested.js";
import type { StatePair } from "./pair.js";
import type { RepeatCall } from "./repetition.js";
import { listChanged, Snapshot, takeSnapshots, type Snapshots } from "./snapshot.js";

/** Watches the objects that both states of `pair` have. Reports whether the rest is small. */
export function discoverInPair(constants: Constants, [state, twin]: StatePair): boolean {
  const snapshots = scanState(constants, state);
  watchCommonNodes(constants, twin, snapshots);
  return hasFewValues(snapshots) || isSmallState(constants, state);
}

/** Reports whether `state` can be scanned after each event. */
export function isSmallState(constants: Constants, state: unknown): boolean {
  return hasFewValues(scanState(constants, state, MAX_SCANNED_VALUE_COUNT));
}

/**
 * Watches the objects that `eventCount` events put into a state while it is small, without a comparison of the constants
 * for each event. `createFold` returns a call that folds the first events into a new copy of that state.
 */
export function discoverInTrials(
  constants: Constants,
  eventCount: number,
  createFold: (eventCount: number) => RepeatCall,
): void {
  // A state also seems large if it has taken a large module-level object. The next trial then gets further.
  for (let previousCount = 0; ;) {
    const firstSnapshots: Snapshots = new Map();
    let scannedCount = 0;
    let foldedCount = eventCount;
    visitStates(createFold(eventCount), (state) => {
      const snapshots = scanState(constants, state);
      for (const [node, snapshot] of snapshots) if (!firstSnapshots.has(node)) firstSnapshots.set(node, snapshot);
      scannedCount++;
      if (!hasFewValues(snapshots) || hasChangedSmallConstant(constants, state, snapshots)) foldedCount = scannedCount;
      return scannedCount < foldedCount;
    });
    // The twin's fold throws if it needs a table that was filled only once. The next attempt keeps that table.
    let twins: unknown[] = [];
    for (let twinCount = -1; twinCount < twins.length && twins.length < scannedCount;)
      [twinCount, twins] = [twins.length, discoverInTwin(constants, createFold(foldedCount), firstSnapshots)];
    // Marks the frozen constants, so that they do not end the next trial.
    if (foldedCount < eventCount) constants.checkChanges(createFold(foldedCount));
    if (foldedCount === eventCount || scannedCount <= previousCount || !isSmallState(constants, twins.at(-1))) return;
    previousCount = scannedCount;
  }
}

/** Returns the states of `repeatFold`. It runs on the earlier contents of all objects, so that none gets an event twice. */
function discoverInTwin(constants: Constants, repeatFold: RepeatCall, firstSnapshots: Snapshots): unknown[] {
  const changed = [
    ...listChanged(firstSnapshots.values()).filter(({ node }) => !constants.isShared(node)),
    ...constants.listChanges().map(({ snapshot }) => snapshot),
  ];
  const current = changed.map(({ node }) => new Snapshot(node));
  for (const snapshot of changed) snapshot.restoreNode();
  const twins: unknown[] = [];
  visitStates(repeatFold, (twin) => {
    watchCommonNodes(constants, twin, firstSnapshots);
    twins.push(twin);
    return true;
  });
  for (const snapshot of current) snapshot.restoreNode();
  if (changed.length > 0) constants.checkChanges(repeatFold);
  return twins;
}

/** Calls `visitState` after each event of `fold`, until it reports false. The fold after the trials reports any exception. */
function visitStates(fold: RepeatCall, visitState: (state: unknown) => boolean): void {
  const mapState = (state: unknown, isIntermediate?: boolean) => {
    if (isIntermediate && !visitState(state)) throw new Error("the trial has ended");
    return state;
  };
  captureOutcome(() => visitState(fold(mapState)));
}

/** Watches the objects of `snapshots` that `twin` has too. */
function watchCommonNodes(constants: Constants, twin: unknown, snapshots: Snapshots): void {
  const common = [...scanState(constants, twin).keys()].filter((node) => snapshots.has(node));
  constants.watchNodes(twin, common, snapshots);
}

/**
 * Either change ends a trial: a scan omits a layout that `evolve` has assigned to a shared constant,
 * and a frozen constant can end the twin's fold before it takes a layout.
 */
function hasChangedSmallConstant(constants: Constants, state: unknown, ownSnapshots: Snapshots): boolean {
  let [remainingCount, hasChanged] = [MAX_SCANNED_VALUE_COUNT, false];
  takeSnapshots(state, (node) => {
    const snapshot = constants.findSnapshot(node);
    if (!snapshot || snapshot.contents.length > remainingCount) return ownSnapshots.get(node);
    remainingCount -= snapshot.contents.length;
    hasChanged ||= snapshot.hasChanged() || constants.isNewlyFrozen(node);
    return snapshot;
  });
  return hasChanged;
}

/** Returns the snapshots of `state`, without shared constants, functions and class instances. It stops beyond `maxValueCount`. */
function scanState(constants: Constants, state: unknown, maxValueCount = Infinity): Snapshots {
  let valueCount = 0;
  return takeSnapshots(state, (node) => {
    if (valueCount > maxValueCount || constants.isShared(node)) return undefined;
    const snapshot = new Snapshot(node);
    if (snapshot.kind === OPAQUE) return undefined;
    valueCount += snapshot.contents.length;
    return snapshot;
  });
}

function hasFewValues(snapshots: Snapshots): boolean {
  let valueCount = 0;
  for (const { contents } of snapshots.values()) valueCount += contents.length;
  return valueCount <= MAX_SCANNED_VALUE_COUNT;
}

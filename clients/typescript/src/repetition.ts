// A change to a constant is undone, and its call then runs again. That would erase a table that the rules fill only once,
// behind a flag. So the call is first repeated on the earlier contents, and a change that it does not repeat stays.

import { captureOutcome } from "./isolation.js";
import { copyNodes, findAncestors, listChanged, listNodes, Snapshot, takeSnapshots } from "./snapshot.js";

/** Each candidate costs a repetition. With more, the changes are reported as ambiguous. */
const MAX_CANDIDATE_COUNT = 8;

/** Runs a call again. It passes each state through `mapState` before a rule gets it. */
export type RepeatCall = (mapState: (state: unknown) => unknown) => unknown;

/**
 * Returns those of `changed`, the snapshots from before a call, whose objects `repeatCall` does not change again.
 * More than one is ambiguous: the lack of one change may have prevented another. Leaves the objects as the call has left them.
 */
export function findUnrepeatedChanges(changed: Snapshot[], repeatCall: RepeatCall): Snapshot[] {
  const current = changed.map(({ node }) => new Snapshot(node));
  const listUnrepeated = (kept?: Snapshot) => {
    const restored = changed.filter((snapshot) => snapshot !== kept);
    let unrepeated = restored;
    for (const listRepeated of [listRepeatedOnOriginals, listRepeatedOnCopies]) {
      if (unrepeated.length === 0) break;
      for (const snapshot of restored) snapshot.restoreNode();
      const repeated = new Set(listRepeated(restored, repeatCall));
      unrepeated = unrepeated.filter((snapshot) => !repeated.has(snapshot));
      for (const snapshot of current) snapshot.restoreNode();
    }
    return unrepeated;
  };
  const candidates = listUnrepeated();
  if (candidates.length <= 1 || candidates.length > MAX_CANDIDATE_COUNT) return candidates;
  const table = candidates.find((candidate) => listUnrepeated(candidate).length === 0);
  return table ? [table] : candidates;
}

/** An object that was frozen after its change still has that change, and a further write to it throws. */
function listRepeatedOnOriginals(restored: Snapshot[], repeatCall: RepeatCall): Snapshot[] {
  const frozen = new Set(listChanged(restored));
  try {
    repeatCall((state) => state);
  } catch {
    return listChanged(restored);
  }
  return listChanged(restored).filter((snapshot) => !frozen.has(snapshot));
}

/** Finds the writes that only a copy gets again: if the original is frozen, or is the key of a memo that records them. */
function listRepeatedOnCopies(restored: Snapshot[], repeatCall: RepeatCall): Snapshot[] {
  const snapshotsByNode = new Map(restored.map((snapshot) => [snapshot.node, snapshot]));
  const copies: [original: Snapshot, copy: Snapshot][] = [];
  const substituteCopies = (state: unknown) => {
    const snapshots = takeSnapshots(state, (node) => snapshotsByNode.get(node) ?? new Snapshot(node));
    const replacements = new Map<unknown, object>();
    const root = copyNodes(state, findAncestors(listNodes(restored), snapshots), snapshots, replacements);
    for (const original of restored)
      if (replacements.has(original.node)) copies.push([original, new Snapshot(replacements.get(original.node)!)]);
    return root;
  };
  captureOutcome(() => repeatCall(substituteCopies));
  return copies.filter(([, copy]) => copy.hasChanged()).map(([original]) => original);
}

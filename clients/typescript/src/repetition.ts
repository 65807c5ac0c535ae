// A change to a constant is undone, and its call then runs again on a copy. That is right only for a write through a state.
// It would erase a table that the rules fill once, behind a flag, and a copy does not stop any other write by name.
// So the call is first repeated on the earlier contents, to find out how it has made each change.

import { formatCause } from "./error.js";
import { interceptWrites } from "./frozen.js";
import { copyNodes, findAncestors, listChanged, listNodes, Snapshot, takeSnapshots } from "./snapshot.js";

/** Each candidate costs a repetition. More are not tried one by one. */
const MAX_CANDIDATE_COUNT = 8;

/** Replaces a state before a rule gets it. `isIntermediate` is set for the result of an earlier event of the call. */
type MapState = (state: unknown, isIntermediate?: boolean) => unknown;

/** Runs a call again. */
export type RepeatCall = (mapState: MapState) => unknown;

/** A change that is in neither list is one that each call makes by name. */
export interface ChangeOrigins {
  /** The objects whose copies the call changes too. */
  writtenThroughState: Snapshot[];
  /** The objects that no repetition changes. */
  unrepeated: Snapshot[];
  /** Set if `unrepeated` may include a write through a state, which a missing change or a frozen object has prevented. */
  isAmbiguous: boolean;
}

/**
 * `changed` and `frozen` are snapshots from before a call, of the objects that it has changed or frozen.
 * Leaves the objects as the call has left them.
 */
export function classifyChanges(changed: Snapshot[], frozen: Snapshot[], repeatCall: RepeatCall): ChangeOrigins {
  const current = changed.map(({ node }) => new Snapshot(node));
  const classifyOthers = (kept?: Snapshot): ChangeOrigins => {
    const restored = changed.filter((snapshot) => snapshot !== kept);
    const runRestored = <Result>(repeat: () => Result) => {
      for (const snapshot of restored) snapshot.restoreNode();
      const result = repeat();
      for (const snapshot of current) snapshot.restoreNode();
      return result;
    };
    const { repeated, exception } = runRestored(() => repeatOnOriginals(restored, repeatCall));
    const unrepeated = new Set(restored.filter((snapshot) => !repeated.has(snapshot)));
    const written = new Set<Snapshot>();
    let mayHaveEndedEarly = exception !== undefined;
    for (const substitution of listSubstitutions(frozen)) {
      const repetition = runRestored(() => repeatWithSubstitution(restored, substitution, unrepeated, repeatCall));
      for (const snapshot of repetition.written) {
        written.add(snapshot);
        unrepeated.delete(snapshot);
      }
      if (written.size > 0 && unrepeated.size === 0) break;
      // The exception also occurs without any frozen object.
      if (substitution.frozen.length === frozen.length && repetition.exception === exception) mayHaveEndedEarly = false;
    }
    const isAmbiguous = unrepeated.size > (mayHaveEndedEarly ? 0 : 1);
    return { writtenThroughState: [...written], unrepeated: [...unrepeated], isAmbiguous };
  };
  const origins = classifyOthers();
  // The lack of one table may have prevented the other changes.
  if (changed.length === 1 || origins.unrepeated.length > MAX_CANDIDATE_COUNT) return origins;
  for (const table of origins.unrepeated) {
    const others = classifyOthers(table);
    if (others.unrepeated.length === 0)
      return { ...others, unrepeated: [table], isAmbiguous: origins.isAmbiguous && origins.unrepeated.length === 1 };
  }
  return origins;
}

/** An object that was frozen after its change still has that change, and a further write to it throws. */
function repeatOnOriginals(restored: Snapshot[], repeatCall: RepeatCall) {
  const frozen = new Set(listChanged(restored));
  const exception = captureException(() => repeatCall((state) => state));
  const repeated = listChanged(restored).filter((snapshot) => exception !== undefined || !frozen.has(snapshot));
  return { repeated: new Set(repeated), exception };
}

/** Selects the copies of one repetition. It always copies the changed objects. */
interface Substitution {
  /** Finds an object that an earlier event has taken by name, at the cost of a scan of the state for each event. */
  includesIntermediateStates: boolean;
  /** A write to one of these would end the repetition. Its copy accepts that, but fails `===`. */
  frozen: Snapshot[];
  /** Receives those of `frozen` that the call writes. */
  targets?: Set<Snapshot>;
}

function* listSubstitutions(frozen: Snapshot[]): Generator<Substitution> {
  for (const includesIntermediateStates of [false, true]) yield { includesIntermediateStates, frozen: [] };
  if (frozen.length === 0) return;
  const targets = new Set<Snapshot>();
  yield { includesIntermediateStates: true, frozen, targets };
  if (targets.size > 0) yield { includesIntermediateStates: true, frozen: [...targets] };
  if (frozen.length > MAX_CANDIDATE_COUNT) return;
  for (const snapshot of frozen) yield { includesIntermediateStates: true, frozen: [snapshot] };
}

/** `written` has some of `restored` whose copies `repeatCall` changes, if there are any, and all such among `required`. */
function repeatWithSubstitution(
  restored: Snapshot[],
  { includesIntermediateStates, frozen, targets }: Substitution,
  required: Set<Snapshot>,
  repeatCall: RepeatCall,
): { written: Set<Snapshot>; exception?: string } {
  const snapshotsByNode = new Map(restored.map((snapshot) => [snapshot.node, snapshot]));
  const frozenByNode = new Map(frozen.map((snapshot) => [snapshot.node, snapshot]));
  const copies: [original: Snapshot, copy: Snapshot][] = [];
  const written = new Set<Snapshot>();
  const collectWrites = () => {
    for (const [original, copy] of copies) if (copy.hasChanged()) written.add(original);
  };
  let isComplete = !includesIntermediateStates;
  const substituteCopies: MapState = (state, isIntermediate) => {
    if (isIntermediate && !isComplete && required.size === 0) {
      collectWrites();
      isComplete = written.size > 0;
    }
    if (isIntermediate && isComplete) return state;
    const snapshots = takeSnapshots(state, (node) => snapshotsByNode.get(node) ?? new Snapshot(node));
    const replacements = new Map<unknown, object>();
    const copied = findAncestors(listNodes([...restored, ...frozen]), snapshots);
    let isCopied = false;
    const root = copyNodes(state, copied, snapshots, replacements, (copy, { node }) => {
      const target = frozenByNode.get(node);
      return targets && target ? interceptWrites(copy, () => isCopied && targets.add(target)) : copy;
    });
    isCopied = true;
    for (const original of restored)
      if (replacements.has(original.node)) copies.push([original, new Snapshot(replacements.get(original.node)!)]);
    return root;
  };
  const exception = captureException(() => repeatCall(substituteCopies));
  collectWrites();
  return { written, exception };
}

/** Returns the text of the exception of `call`, if it throws. */
function captureException(call: () => unknown): string | undefined {
  try {
    return void call();
  } catch (error) {
    return formatCause(error);
  }
}

// A shared object is protected from the first scan that finds it in a state. So a state is scanned after each event.
// That would make the fold of a large state quadratic, so beyond a budget its events form a batch, with one scan.
// What that misses, and why no linear fold can find it, is in journal/bug-typescript-unseen-layout-change.md.

import { isNode, listChildren } from "./graph.js";
import type { StateGuard } from "./guard.js";
import type { StatePair } from "./pair.js";
import { listChanged } from "./snapshot.js";

/** A state up to this size, as in StatePair, is scanned after each event. */
export const MAX_SMALL_SIZE = 128;
/** Bounds the total size of the scans per event of a larger state. A fold of a single step gets it anew. */
const SCAN_BUDGET = 65_536;
/** A fold takes no further step after this time. Scans of a large state do not count, since they would repeat. */
const MAX_FOLD_DURATION_MS = 50;

/** The events of consecutive steps, and how far they are folded. */
interface Progress<Event> {
  events: Event[];
  /** Has the index in `events` after each step. */
  stepEnds: Set<number>;
  foldedCount: number;
  remainingMs: number;
}

/** Folds events for one fold, so that no object of the application changes. */
export class Evolver<Event> {
  /** Has the shared objects that a batch has brought in. That batch may have changed them before their first snapshot. */
  readonly #unverified = new WeakSet<object>();

  constructor(
    private readonly subject: string,
    private readonly initialState: unknown,
    private readonly applyEvent: (state: unknown, event: Event) => unknown,
    private readonly guard: StateGuard,
    private readonly trustsRules: boolean,
  ) {}

  /** Folds the first of `steps`, at least one, and returns their number. It changes `pair`, also if it throws. */
  foldSteps(pair: StatePair, steps: Event[][]): number {
    let eventCount = 0;
    const stepEnds = steps.map(({ length }) => (eventCount += length));
    const events = steps.length === 1 ? steps[0]! : steps.flat();
    const progress = { events, stepEnds: new Set(stepEnds), foldedCount: 0, remainingMs: MAX_FOLD_DURATION_MS };
    if (steps.length === 1) pair.scannedSize = 0;
    if (!this.#isTrusted(pair)) this.guard.scanPair(pair);
    do {
      const isSmall = pair.size <= MAX_SMALL_SIZE;
      const isBatch = !isSmall && (this.#isTrusted(pair) || (pair.scannedSize += pair.size) > SCAN_BUDGET);
      const deadline = performance.now() + progress.remainingMs;
      this.#foldNextEvents(pair, progress, isBatch);
      if (isSmall) progress.remainingMs = deadline - performance.now();
      if (isBatch) progress.remainingMs = 0;
    } while (!isFinished(progress, progress.foldedCount));
    return stepEnds.indexOf(progress.foldedCount) + 1;
  }

  /** Reports whether `pair` needs no scans; see RegisterOptions.trustsDecide. */
  #isTrusted({ size, shared }: StatePair): boolean {
    return this.trustsRules && size > MAX_SMALL_SIZE && !shared.some(({ canChange }) => canChange);
  }

  /** Folds one event, or a batch. A batch ends with a reset, so that a scan precedes the next change to its template. */
  #foldNextEvents(pair: StatePair, progress: Progress<Event>, isBatch: boolean): void {
    const { guard, subject } = this;
    const { events, foldedCount: start } = progress;
    let end = isBatch ? events.length : start + 1;
    let [callCount, isReset] = [0, false];
    const applyEvents = ([state]: unknown[]) => {
      const deadline = callCount++ === 0 ? performance.now() + progress.remainingMs : undefined;
      for (let index = start; index < end;) {
        const previous = state;
        state = this.applyEvent(state, events[index++]!);
        if (isBatch && this.#isReset(previous, state)) [end, isReset] = [index, true];
        if (deadline === undefined || (index < end && !progress.stepEnds.has(index))) continue;
        progress.remainingMs = deadline - performance.now();
        if (isFinished(progress, index)) end = index;
      }
      return state;
    };
    const { getResult, detached } = guard.runCall(subject, [pair], applyEvents, () => end);
    if (detached.some((node) => this.#unverified.has(node))) guard.reportChange(subject);
    const isTrusted = this.#isTrusted(pair);
    const state = getResult();
    const repeatEvents = (state: unknown) => events.slice(start, end).reduce(this.applyEvent, state);
    const snapshots = isReset || !isTrusted ? guard.takeSnapshots(pair, state) : undefined;
    if (!isTrusted) guard.checkEntries(subject, pair, snapshots!, () => repeatEvents(pair.copyState(detached)));
    pair.twin =
      snapshots?.size === 0 ? state : repeatEvents(detached.length > 0 ? pair.copyState(detached) : pair.twin);
    [pair.state, pair.isScanned, progress.foldedCount] = [state, false, end];
    if (!snapshots) return;
    const discovered = guard.recordScan(pair, snapshots);
    if (listChanged(pair.shared).length > 0) guard.reportChange(subject);
    if (end > start + 1) for (const node of discovered) this.#unverified.add(node);
  }

  /** Reports whether `state` is the initial one or a template, or has a template as a new field, as in `{ ...INITIAL }`. */
  #isReset(previous: unknown, state: unknown): boolean {
    if (state === previous || !isNode(state)) return false;
    if (state === this.initialState) return true;
    const known = this.guard.templates;
    const templates = known ? [state, ...listChildren(state)].filter((node) => known.has(node)) : [];
    if (templates.length === 0) return false;
    const kept = new Set(isNode(previous) ? listChildren(previous) : []);
    return templates.some((node) => !kept.has(node));
  }
}

function isFinished({ events, stepEnds, remainingMs }: Progress<unknown>, index: number): boolean {
  return index === events.length || (remainingMs <= 0 && stepEnds.has(index));
}

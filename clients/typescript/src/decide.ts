import { isAbortReason } from "./abort.js";
import { waitForRetry } from "./backoff.js";
import { loadCaptureSearch, usesThis } from "./captures.js";
import type { Client } from "./client.js";
import { hasCode, TagstoreError } from "./error.js";
import { loadInspector } from "./inspector.js";
import { copyQuery } from "./request.js";
import { takeSnapshots } from "./snapshot.js";
import { UndoLog } from "./undo.js";
import { checkDefinition, checkFields, refusePromise } from "./validation.js";
import type { AppendResult, CallOptions, Event, Limit, Query, SequencedEvent } from "./types.js";

/** Keeps a page of maximum-size events below the maximum string length of V8. */
const PAGE_SIZE = 256;
const DEFAULT_MAX_EXECUTION_COUNT = 100;

/** The events to append, if any, and the value to return to the caller. */
export interface Decision<E extends Event, Result> {
  events?: readonly E[];
  limits?: readonly Limit[];
  result: Result;
}

/** Returns `decision`, or throws `invalid_argument` for one whose events or limits would be ignored. */
export function checkDecision<Value extends Decision<Event, unknown>>(decision: Value): Value {
  checkFields<Decision<Event, unknown>>("the decision", decision, { events: true, limits: true, result: true });
  for (const name of ["events", "limits"] as const) {
    if (!Array.isArray(decision[name] ?? []))
      throw new TagstoreError("invalid_argument", `the field "${name}" of the decision is not an array`);
  }
  return decision;
}

/** A decision over the state folded from the events that match `query`. */
export interface Decider<E extends Event, State, Result> {
  query: Query;
  initialState: State;
  /** Is called once per event, in position order. */
  evolve(state: State, event: SequencedEvent<E>): State;
  /**
   * Is called again after each conflict, so it must not have side effects. Its changes to `state` are undone.
   * If that is impossible, as for a private field or a change after an `await`, the conflict is thrown.
   */
  decide(state: State): Decision<E, Result> | Promise<Decision<E, Result>>;
}

/** The options of Client.decide. */
export interface DecideOptions extends CallOptions {
  /** The number of executions after which a conflict is thrown. Default 100. */
  maxExecutionCount?: number;
}

/** Describes the last execution of a decision. */
export interface Outcome<Result> {
  result: Result;
  /** Absent if the decision had no events. */
  commit?: AppendResult;
  /** The position of the state that the decision saw. */
  decidedAt: number;
  executionCount: number;
}

/** Has the call that has changed each part of an initialState. */
const changingCalls = new WeakMap<object, object>();

/** Returns a function that records this call's changes to `initialState`, and throws if another call has made any. */
function watchInitialState(initialState: unknown): () => void {
  const snapshots = takeSnapshots(initialState);
  const call = {};
  return () => {
    for (const [node, snapshot] of snapshots) {
      if (!changingCalls.has(node) && snapshot.hasChanged()) changingCalls.set(node, call);
      if ((changingCalls.get(node) ?? call) !== call)
        throw new TagstoreError(
          "invalid_argument",
          "another call has changed initialState; expected a new one per call",
        );
    }
  };
}

/** Implements Client.decide. After a conflict it reads only the events that it has not folded yet. */
export async function runDecision<E extends Event, State, Result>(
  client: Client<E>,
  decider: Decider<E, State, Result>,
  options: DecideOptions,
): Promise<Outcome<Result>> {
  checkFields("the options", options, { signal: true, maxExecutionCount: true });
  checkDefinition("the decider", decider, { query: true, initialState: true, evolve: true, decide: true });
  const { signal, maxExecutionCount = DEFAULT_MAX_EXECUTION_COUNT } = options;
  // The condition must be the query that was read, also if the caller reuses its object.
  const query = copyQuery(decider.query);
  const { evolve, decide } = decider;
  const checkInitialState = watchInitialState(decider.initialState);
  let state = decider.initialState;
  const connectInspector = await loadInspector();
  const searchCaptures = await loadCaptureSearch();
  let after = 0;
  for (let executionCount = 1; ; executionCount++) {
    for (let hasMore = true; hasMore;) {
      const page = await client.read({ query, after, limit: PAGE_SIZE }, { signal });
      checkInitialState();
      for (const event of page.events) state = refusePromise("evolve", evolve.call(decider, state, event));
      checkInitialState();
      after = page.position;
      hasMore = page.events.length === PAGE_SIZE;
    }
    const undoLog = new UndoLog(state, connectInspector);
    const decision = decide.call(decider, state);
    undoLog.recordChanges();
    const awaited = await decision;
    const { events, limits, result } = checkDecision(awaited);
    checkInitialState();
    const outcome = { result, decidedAt: after, executionCount };
    if (!events?.length) return outcome;
    undoLog.findObstacles(awaited !== decision);
    try {
      const commit = await client.append(
        { events, limits, condition: { failIfEventsMatch: query, after } },
        { signal },
      );
      return { ...outcome, commit };
    } catch (error) {
      if (isAbortReason(error, signal) || !(hasCode(error, "conflict") && executionCount < maxExecutionCount))
        throw error;
      const obstacle = undoLog.undoChanges(() => searchCaptures(usesThis(`${decide}`) ? [decide, decider] : [decide]));
      if (obstacle) {
        const message = `the decision cannot be repeated, because ${obstacle}; call decide again with a new initialState`;
        throw new TagstoreError("conflict", message, { cause: error, position: error.position });
      }
      await waitForRetry(executionCount - 1, error.retryAfterMs, signal);
    }
  }
}

import { waitForRetry } from "./backoff.js";
import type { Client } from "./client.js";
import { hasCode } from "./error.js";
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

/** A decision over the state folded from the events that match `query`. */
export interface Decider<E extends Event, State, Result> {
  query: Query;
  initialState: State;
  /** Is called once per event, in position order. */
  evolve(state: State, event: SequencedEvent<E>): State;
  /** Is called again after each conflict, so it must not change `state` or have side effects. */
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

/** Implements Client.decide. After a conflict it reads only the events that it has not folded yet. */
export async function runDecision<E extends Event, State, Result>(
  client: Client<E>,
  decider: Decider<E, State, Result>,
  { signal, maxExecutionCount = DEFAULT_MAX_EXECUTION_COUNT }: DecideOptions,
): Promise<Outcome<Result>> {
  const { query } = decider;
  let state = decider.initialState;
  let after = 0;
  for (let executionCount = 1; ; executionCount++) {
    for (let hasMore = true; hasMore;) {
      const page = await client.read({ query, after, limit: PAGE_SIZE }, { signal });
      for (const event of page.events) state = decider.evolve(state, event);
      after = page.position;
      hasMore = page.events.length === PAGE_SIZE;
    }
    const { events, limits, result } = await decider.decide(state);
    const outcome = { result, decidedAt: after, executionCount };
    if (!events?.length) return outcome;
    try {
      const commit = await client.append(
        { events, limits, condition: { failIfEventsMatch: query, after } },
        { signal },
      );
      return { ...outcome, commit };
    } catch (error) {
      if (!(hasCode(error, "conflict") && executionCount < maxExecutionCount)) throw error;
      await waitForRetry(executionCount - 1, error.retryAfterMs, signal);
    }
  }
}

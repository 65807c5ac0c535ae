import { isAbortReason } from "./abort.js";
import { waitForRetry } from "./backoff.js";
import type { Client } from "./client.js";
import { getErasure } from "./erasure.js";
import { hasCode, TagstoreError } from "./error.js";
import { copyJSON } from "./json.js";
import { copyQuery } from "./request.js";
import { createStateRules, FoldedState, type StateDefinition } from "./state.js";
import { checkDefinition, checkFields } from "./validation.js";
import type {
  AppendResult,
  CallOptions,
  Event,
  Limit,
  Query,
  ReadRequest,
  ReadResult,
  SequencedEvent,
} from "./types.js";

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
export interface Decider<E extends Event, State, Result> extends StateDefinition<State, SequencedEvent<E>> {
  query: Query;
  /** Is called again after each conflict, so it must not have side effects. It may change `state`. */
  decide(state: State): Decision<E, Result> | Promise<Decision<E, Result>>;
}

/** The options of Client.decide. */
export interface DecideOptions extends CallOptions {
  /** The number of executions after which a conflict is thrown. Default 100. */
  maxExecutionCount?: number;
  /** Declares that `decide` changes no state, which then needs no copy and no refold after a conflict. Default false. */
  trustsDecide?: boolean;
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

function copySequencedEvent<E extends Event>(event: SequencedEvent<E>): SequencedEvent<E> {
  const { tags, data, metadata } = event;
  const copy = { ...event };
  if (tags) copy.tags = [...tags];
  if (data) copy.data = data instanceof Uint8Array ? data.slice() : copyJSON(data);
  if (metadata) copy.metadata = { ...metadata };
  return copy;
}

/** Yields the pages of a forward read whose positions are from `client`. */
export async function* readPages<E extends Event>(
  client: Client<E>,
  request: ReadRequest,
  options?: CallOptions,
): AsyncGenerator<ReadResult<E>, void> {
  for (let { after } = request, hasMore = true; hasMore;) {
    const page = await client.read({ ...request, after, clusterId: client.clusterId, limit: PAGE_SIZE }, options);
    [after, hasMore] = [page.position, page.events.length === PAGE_SIZE];
    yield page;
  }
}

/** Reads the events of one state, which must not keep what an erasure has removed. */
export class FoldReader {
  /** All events of the state were read after this position had committed. */
  #erasedThrough = 0;

  /** Yields pages without tombstones. After a new one, it calls `resetState` and starts again from position 0. */
  async *readPages<E extends Event>(
    client: Client<E>,
    query: Query,
    after: number,
    resetState: () => void,
    options?: CallOptions,
  ): AsyncGenerator<ReadResult<E>, void> {
    for await (const page of readPages(client, { query: { ...query, includesErasures: true }, after }, options)) {
      if (page.events.some((event) => event.position > this.#erasedThrough && getErasure(event))) {
        this.#erasedThrough = await client.head(options);
        resetState();
        return yield* this.readPages(client, query, 0, resetState, options);
      }
      yield { ...page, events: page.events.filter((event) => !getErasure(event)) };
    }
  }
}

/** Implements Client.decide without a command. After a conflict it reads only the new events, unless the state is lost. */
export async function runDecision<E extends Event, State, Result>(
  client: Client<E>,
  decider: Decider<E, State, Result>,
  options: DecideOptions,
): Promise<Outcome<Result>> {
  checkFields("the options", options, { signal: true, maxExecutionCount: true, trustsDecide: true });
  checkDefinition("the decider", decider, { query: true, initialState: true, evolve: true, clone: true, decide: true });
  const { signal, maxExecutionCount = DEFAULT_MAX_EXECUTION_COUNT, trustsDecide } = options;
  // The condition must be the query that was read, also if the caller reuses its object.
  const query = { ...copyQuery(decider.query), includesErasures: true };
  const { decide } = decider;
  const rules = createStateRules("Client.decide", decider, copySequencedEvent<E>, trustsDecide);
  let state = new FoldedState(rules);
  let after = 0;
  const reader = new FoldReader();
  const resetState = () => void ([state, after] = [new FoldedState(rules), 0]);
  for (let executionCount = 1; ; executionCount++) {
    if (state.isLost) {
      state.reportRefoldFromLog();
      resetState();
    }
    for await (const page of reader.readPages(client, query, after, resetState, { signal })) {
      state.foldEvents(page.events);
      after = page.position;
    }
    const { events, limits, result } = checkDecision(await decide.call(decider, state.takeState() as State));
    const outcome = { result, decidedAt: after, executionCount };
    if (!events?.length) return outcome;
    try {
      const commit = await client.append(
        { events, limits, condition: { failIfEventsMatch: query, after, clusterId: client.clusterId } },
        { signal },
      );
      return { ...outcome, commit };
    } catch (error) {
      if (isAbortReason(error, signal) || !(hasCode(error, "conflict") && executionCount < maxExecutionCount))
        throw error;
      await waitForRetry(executionCount - 1, error.retryAfterMs, signal);
    }
  }
}

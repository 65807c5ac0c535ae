import { appendEvents, sendCheck } from "./append.js";
import { checkQuantity, decodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import type { CommandOptions } from "./command.js";
import { runDecision, type DecideOptions, type Decider, type Outcome } from "./decide.js";
import { DirectRunner } from "./direct.js";
import { TagstoreError } from "./error.js";
import { Estimates } from "./estimates.js";
import { createFold, type Fold, type FoldDefinition } from "./fold.js";
import { DeciderHandle, type RegisterOptions } from "./handle.js";
import { resolveOptions } from "./options.js";
import {
  copyAppendRequest,
  copyCountRequest,
  copyEraseRequest,
  copyGroup,
  copyQuery,
  copyReadRequest,
  copyTimeRange,
} from "./request.js";
import { ResidentStates } from "./resident.js";
import { definedDeciders, Rules, type CommandDecider, type Defined, type Item } from "./rules.js";
import { subscribeToEvents } from "./subscribe.js";
import { TaskRunner } from "./task.js";
import { createTotal, type TotalDefinition } from "./total.js";
import { Transport } from "./transport.js";
import type {
  AppendRequest,
  AppendResult,
  CallOptions,
  CheckRequest,
  CheckResult,
  ClientOptions,
  CountRequest,
  CountResult,
  EraseRequest,
  EraseResult,
  Event,
  KeyStatus,
  PositionRange,
  Query,
  ReadRequest,
  ReadResult,
  SubscribeRequest,
  TimeRange,
  Update,
} from "./types.js";
import { captureOutcome, checkFields, checkTypes, getSignal } from "./validation.js";
import { Worker } from "./worker.js";

const DEFAULT_MAX_STATE_BYTES = 256 << 20;

/**
 * A client of one cluster. E is the application's union of events, which is checked at compile time only.
 *
 * A request is copied at the call, and an unknown field in it is an error. Concurrent calls share batch requests, and
 * have no order. Beyond 4,096 unanswered appends or 16 MiB, and as many reads, calls wait in the process, and fail with
 * `overloaded` if that takes longer than both timeouts. Calls that need a partition without a quorum do not stop the
 * others. An abort throws the signal's reason, except that it ends a subscription normally, and gives `outcome_unknown`
 * for a call that may commit.
 */
export class Client<E extends Event = Event> {
  readonly #transport: Transport;
  readonly #estimates = new Estimates();
  /** Those of the deciders that run without a registration. */
  readonly #handles = new WeakMap<object, DeciderHandle<unknown, unknown>>();

  constructor(options: ClientOptions) {
    this.#transport = new Transport(resolveOptions(options));
  }

  /**
   * The ID of the cluster, or "" before its first answer. Store it with positions. If another cluster takes
   * over the endpoints, every call fails with `cluster_changed`.
   */
  get clusterId(): string {
    return this.#transport.clusterId;
  }

  /** Commits the events at most once. Any error except `outcome_unknown` means that they never commit. */
  async append(request: AppendRequest<E>, options: CallOptions = {}): Promise<AppendResult> {
    return appendEvents(this.#transport, request, getSignal(options));
  }

  /** Throws `conflict` or `limit_exceeded` unless all guards hold at one position. It writes nothing. */
  async check(request: CheckRequest, options: CallOptions = {}): Promise<CheckResult> {
    request = copyAppendRequest(request as AppendRequest);
    for (const bounds of [request.condition, ...(request.limits ?? [])]) this.#transport.nameHistory(bounds);
    return sendCheck(this.#transport, encodeJSON(request), { signal: getSignal(options) });
  }

  /** Returns whether an append with the key has committed, where, and its `result`. One in flight may still commit. */
  async lookupKey(idempotencyKey: string, options: CallOptions = {}): Promise<KeyStatus> {
    return this.#transport.executeCall({
      path: "/v1/key",
      body: encodeJSON({ idempotencyKey }),
      signal: getSignal(options),
    });
  }

  /** Returns all selected events in memory. A truncated response is read again, never returned. */
  async read(request: ReadRequest = {}, options: CallOptions = {}): Promise<ReadResult<E>> {
    request = copyReadRequest(request);
    this.#transport.nameHistory(request);
    const call = {
      path: "/v1/read",
      // A batch takes no times.
      operation: request.since || request.until ? undefined : "read",
      body: encodeJSON(request),
      signal: getSignal(options),
    } as const;
    const result = await this.#transport.executeCall<{ events: WireEvent[]; position: number }>(call);
    return { ...result, events: result.events.map(decodeEvent<E>), clusterId: this.clusterId };
  }

  /** Returns the bounds of the events that have committed in `times`, for a count or a subscription. */
  async findRange(times: TimeRange, options: CallOptions = {}): Promise<PositionRange> {
    const body = encodeJSON(copyTimeRange(times));
    return this.#transport.executeCall({ path: "/v1/range", body, signal: getSignal(options) });
  }

  /** Returns the total of each item without reading its events. */
  async count(request: CountRequest, options: CallOptions = {}): Promise<CountResult> {
    request = copyCountRequest(request);
    this.#transport.nameHistory(request);
    const call = {
      path: "/v1/count",
      operation: "count",
      body: encodeJSON(request),
      signal: getSignal(options),
    } as const;
    const result = await this.#transport.executeCall<CountResult>(call);
    result.totals.forEach(checkQuantity);
    return { ...result, clusterId: this.clusterId };
  }

  /** Requires the admin right. A failed call may have erased some of the events: repeat it. */
  async erase(request: EraseRequest, options: CallOptions = {}): Promise<EraseResult> {
    const body = encodeJSON(copyEraseRequest(request));
    return this.#transport.executeCall({ path: "/v1/erase", body, isLong: true, signal: getSignal(options) });
  }

  /** Returns the position of the last committed event. */
  async head(options: CallOptions = {}): Promise<number> {
    const { position } = await this.#transport.executeCall<{ position: number }>({
      path: "/v1/head",
      signal: getSignal(options),
    });
    return position;
  }

  /** Yields stored and then live events, resuming without gap or repetition until `signal` aborts. */
  subscribe(request: SubscribeRequest = {}, options: CallOptions = {}): AsyncGenerator<Update<E>, void> {
    // The arguments are copied at the call, and the first iteration throws if they are invalid.
    const getArguments = captureOutcome(() => {
      checkFields("the request", request, { query: true, group: true, after: true });
      const { query = { items: [] }, group, after } = request;
      return { query: copyQuery(query), group: group && copyGroup(group), after, signal: getSignal(options) };
    });
    return this.#iterateUpdates(getArguments);
  }

  async *#iterateUpdates(
    getArguments: () => SubscribeRequest & CallOptions & { query: Query },
  ): AsyncGenerator<Update<E>, void> {
    const { after = 0, signal, ...selection } = getArguments();
    try {
      // A fixed position, unlike the server's fromNow, survives the loss of the first connection.
      const start = after === "now" ? `${await this.head({ signal })}@${this.clusterId}` : after;
      yield* subscribeToEvents<E>(this.#transport, selection, start, signal);
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  /**
   * Runs `command` in this process until it commits or is refused, without a registration. It commits at most once, and
   * any error except `outcome_unknown` means that this call never commits it.
   *
   * A committed key returns its original positions and result with `commit.duplicate`, also after a deploy. With another
   * command and other events, it gives `idempotency_key_reused`. `decider_failed` follows an exception, an invalid event
   * or result, a bound or sum that is no safe integer, and a million comparisons of one total. `overloaded` follows 32
   * executions. A decider runs 2,048 commands at a time, and 1,024 may wait to write one folded item. Waiting commands
   * fail with `overloaded` after both timeouts.
   */
  decide<Command, Items extends readonly Item[], Result>(
    decider: CommandDecider<E, Command, Items, Result> & Defined,
    command: NoInfer<Command>,
    options?: CommandOptions,
  ): Promise<Outcome<Result>>;
  /**
   * Reads, decides, and appends on the condition that nothing matching has committed since. Repeats after a conflict.
   * It has no key of its own: after `outcome_unknown`, append the error's `request` again, since a second call would make
   * a second decision.
   */
  decide<State, Result>(decider: Decider<E, State, Result>, options?: DecideOptions): Promise<Outcome<Result>>;
  async decide(decider: any, commandOrOptions?: any, options?: CommandOptions): Promise<Outcome<unknown>> {
    if (typeof decider?.query !== "function") return runDecision(this, decider, commandOrOptions ?? {});
    let handle = this.#handles.get(decider);
    if (!handle) this.#handles.set(decider, (handle = new DeciderHandle(this.#createRunner(new Rules(decider)))));
    return handle.decide(commandOrOptions, options);
  }

  #createRunner(rules: Rules, maxStateBytes = DEFAULT_MAX_STATE_BYTES): DirectRunner {
    return new DirectRunner(this, this.#transport, this.#estimates, rules, maxStateBytes);
  }

  /** Returns the count and the sum of the quantities of the events with one of `types`, for a rule to compare. */
  defineTotal(definition: { types?: readonly E["type"][] }): TotalDefinition {
    checkFields("the total", definition, { types: true });
    checkTypes("the total", definition.types);
    return createTotal(definition.types ?? []);
  }

  /** Returns a fold for the query of a decider. */
  defineFold<State, Type extends E["type"] = E["type"]>(definition: FoldDefinition<E, State, Type>): Fold<State> {
    return createFold<State>(definition);
  }

  /** Returns `decider`, for `decide` and `register`. Its rules get a copy of each command, which is decoded from its JSON. */
  defineDecider<Command, const Items extends readonly Item[], Result>(
    decider: CommandDecider<E, Command, Items, Result>,
  ): CommandDecider<E, Command, Items, Result> & Defined {
    definedDeciders.add(decider);
    return decider as typeof decider & Defined;
  }

  /**
   * With `folds`, makes this process a worker of `decider` until the handle is closed. A command whose query has a total
   * still runs in the caller. After a lost gateway, the worker registers at the next endpoint and resends its commands.
   * If that is refused, commands fail with that error, and it is tried every second.
   *
   * With `trustsPeers`, the worker may also run the commands of others. Change `version` with any setting that the rules
   * read, and with any WebAssembly, `node:vm` or `eval` code that they call. Without `node:inspector`, set `codeId`.
   */
  async register<Command, const Items extends readonly Item[], Result>(
    decider: CommandDecider<E, Command, Items, Result> &
      NoInfer<[Extract<Command, object>] extends [never] ? unknown : Defined>,
    options: RegisterOptions = {},
  ): Promise<DeciderHandle<Command, Result>> {
    if (Object.hasOwn(options, "trustsCommandCopies"))
      throw new TagstoreError(
        "invalid_argument",
        `remove the option trustsCommandCopies, and register the result of Client.defineDecider; see "Upgrade" in CHANGELOG.md`,
      );
    checkFields("the options", options, { codeId: true, maxStateBytes: true, trustsDecide: true, trustsPeers: true });
    const rules = new Rules(decider, options.trustsDecide);
    const { maxStateBytes = DEFAULT_MAX_STATE_BYTES } = options;
    if (!(maxStateBytes >= 0))
      throw new TagstoreError("invalid_argument", `maxStateBytes is ${maxStateBytes}; expected 0 or more`);
    const tasks = decider.folds && new TaskRunner(rules, new ResidentStates(maxStateBytes));
    const worker = tasks && (await Worker.register(this.#transport, tasks, options));
    return new DeciderHandle(this.#createRunner(rules, maxStateBytes), worker);
  }
}

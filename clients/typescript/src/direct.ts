// Runs a command in its caller, on cached states and estimated totals. Nothing that an execution returns or throws is
// an answer until the store has confirmed, at one position, everything that it has seen.

import { isAbortReason } from "./abort.js";
import { sendAppend, sendCheck } from "./append.js";
import { waitForRetry, waitForSettlement } from "./backoff.js";
import type { Client } from "./client.js";
import type { WireEvent } from "./codec.js";
import { convertRuleError, type PreparedCommand } from "./command.js";
import { createCommandHasher } from "./command_hash.js";
import type { Outcome } from "./decide.js";
import { hasCode, TagstoreError } from "./error.js";
import type { Estimate, Estimates } from "./estimates.js";
import { convertFailure } from "./fence.js";
import { selectEvents } from "./fold.js";
import { buildOverloadedError, FoldCache, type CachedFold } from "./fold_cache.js";
import { parseJSON } from "./json.js";
import { replayCommand, type Replay } from "./replay.js";
import { toQueryItem, type EncodedDecision, type Rules } from "./rules.js";
import { Guard, GuardedTotal, ZERO_TOTAL, type TotalItem } from "./total.js";
import type { Transport } from "./transport.js";
import type { AppendResult, CheckResult, KeyStatus, Total } from "./types.js";

const MAX_EXECUTION_COUNT = 32;
/** Bound the waits of a call for the client's own appends, such as those of the other buyers that a refund has woken. */
const MAX_WAIT_COUNT = 4;
const MAX_WAIT_MS = 250;
/**
 * A failure reports only guarded totals, so a rule that compares them in sequence learns one per execution.
 * After this many failures every total has a guard, at least that of UNREACHABLE_COUNT.
 */
const MAX_PARTIAL_REPORT_COUNT = 2;
const UNREACHABLE_COUNT = 2 ** 52;
const NO_GUARDS = '"limits":[]';

/** A total of a call's query. */
interface TotalInput {
  item: TotalItem;
  /** The JSON of the query item. */
  key: string;
  /** Is kept here too, since the client may evict it. */
  estimate?: Estimate;
  /** That of the current execution. */
  guard: Guard;
  /** What the events of that execution add. */
  own: Total;
  /** The value in the last failure, if that had one. */
  reported?: Total;
}

/** What the calls of one decider share. */
export class DirectRunner {
  readonly folds: FoldCache;
  readonly hashCommand: (command: unknown) => string;
  /**
   * By the index of a total in the query: whether the rule has refused after each failure of its guard. That failure should
   * then fence the key. A fence without a refusal costs a request, and stops the concurrent calls with its key.
   */
  readonly hasAlwaysRefused: boolean[] = [];

  constructor(
    readonly client: Client,
    readonly transport: Transport,
    readonly estimates: Estimates,
    readonly rules: Rules,
    maxStateBytes: number,
  ) {
    const { attemptTimeoutMs, retryTimeoutMs } = transport.options;
    this.folds = new FoldCache(client, Math.max(attemptTimeoutMs, retryTimeoutMs), maxStateBytes);
    this.hashCommand = createCommandHasher(rules.decider.name);
  }

  runCommand(command: PreparedCommand): Promise<Outcome<any>> {
    return new DirectCall(this, command).run();
  }
}

/** All executions of one command. They have one fence token and call ID, and no append follows the fence of the answer. */
class DirectCall {
  readonly #totals: TotalInput[] = [];
  readonly #folds: CachedFold[] = [];
  /** One for each item of the query. */
  readonly #inputs: (TotalInput | CachedFold)[];
  #hash?: string;
  /** Those of the states in the current execution. */
  #foldPositions: number[] = [];
  #executionCount = 0;
  #conflictCount = 0;
  #waitCount = 0;
  #reportCount = 0;
  /** That of the last failed guard of an append, if the rule has then refused. That guard of the next append fences the key. */
  #refusedTotalIndex?: number;
  /** A failure of an append may fence nothing, and a duplicate of its request may commit later. */
  #hasSentAppend = false;
  /** The position of the last failure that has reported totals. */
  #reportedAt?: number;
  /** The failed guard of the last append, until the next execution. The folds had `foldVersionSum` in that append. */
  #failedGuard?: { totalIndex: number; hasFencedKey: boolean; foldVersionSum: number };

  constructor(
    private readonly runner: DirectRunner,
    private readonly command: PreparedCommand,
  ) {
    this.#inputs = command.items.map((item) => {
      if ("fold" in item) {
        const rules = runner.rules.getStateRules(item.fold);
        const fold = runner.folds.openFold(JSON.stringify([rules.id, item.tags]), item, rules);
        return (this.#folds.push(fold), fold);
      }
      const input = { item, key: JSON.stringify(toQueryItem(item)), guard: new Guard(ZERO_TOTAL), own: ZERO_TOTAL };
      return (this.#totals.push(input), input);
    });
  }

  async run(): Promise<Outcome<unknown>> {
    const { call, idempotencyKey, queryError } = this.command;
    try {
      if (queryError) return await this.#throwUnlessCommitted(queryError);
      while (this.#executionCount < MAX_EXECUTION_COUNT) {
        call.signal?.throwIfAborted();
        const outcome = await (this.#folds.length > 0 ? this.#executeOnFolds() : this.#execute());
        if (outcome) return outcome;
      }
      const message =
        `decider "${this.runner.rules.decider.name}" has run ${MAX_EXECUTION_COUNT} times, and each time a total or fold had changed its outcome; ` +
        "compare totals with fewer bounds, or register a decider of folds";
      return await this.#refuseOverload(new TagstoreError("overloaded", message));
    } catch (error) {
      if (error instanceof UsedKey) return this.#answerFromKey(error.status);
      throw convertFailure(call, error, ["fenced"], idempotencyKey);
    }
  }

  async #executeOnFolds(): Promise<Outcome<unknown> | undefined> {
    const { signal } = this.command.call;
    let isExecuted = false;
    try {
      return await this.runner.folds.runWhenReady(this.#folds, signal, () => ((isExecuted = true), this.#execute()));
    } catch (error) {
      if (!isExecuted && hasCode(error, "overloaded") && !isAbortReason(error, signal))
        return this.#refuseOverload(error);
      const isLasting = !(error instanceof TagstoreError) || hasCode(error, "invalid_argument");
      if (isExecuted || !isLasting || isAbortReason(error, signal)) throw error;
      return this.#throwUnlessCommitted(convertRuleError("a fold", error));
    }
  }

  /** Runs the rule before its first await. Returns nothing if the rule must run again. */
  async #execute(): Promise<Outcome<unknown> | undefined> {
    const { rules, estimates } = this.runner;
    const { value, call } = this.command;
    this.#executionCount++;
    const foldVersionSum = this.#folds.reduce((sum, { version }) => sum + version, 0);
    for (const input of this.#totals) {
      input.estimate = estimates.findValue(input.key) ?? input.estimate;
      const reported = this.#failedGuard?.hasFencedKey ? input.reported : undefined;
      input.guard = new Guard(reported ?? input.estimate?.total ?? ZERO_TOTAL);
      if (this.#reportCount >= MAX_PARTIAL_REPORT_COUNT) input.guard.compareCount(UNREACHABLE_COUNT);
    }
    this.#foldPositions = this.#folds.map(({ position }) => position);
    const endWrites: ((lastPosition?: number) => void)[] = [];
    let decision: EncodedDecision | undefined;
    let failure: unknown;
    try {
      const states = this.#inputs.map((input) =>
        "guard" in input ? new GuardedTotal(input.guard) : input.state.takeState(),
      );
      decision = rules.decideCommand(value, states);
      for (const input of this.#totals)
        if (input.guard.isBounded)
          input.own = input.guard.addEvents(selectEvents(input.item.total, input.item.tags, decision.events));
      if (decision.events.length > 0) this.#settleFailedGuard(false, foldVersionSum);
      const competitor = decision.events.length > 0 && this.#findCompetingAppend();
      if (competitor) return this.#waitForAppend(competitor);
      if (this.#folds.length > 0) this.#beginWrites(decision, endWrites);
    } catch (cause) {
      [decision, failure] = [undefined, convertRuleError("decide", cause)];
    }
    const isFinal = this.#settleFailedGuard(true, foldVersionSum);
    // Other commands pass one that may need a lost partition. Its condition detects their events.
    const releaseFolds = () => endWrites.splice(0).forEach((endWrite) => endWrite());
    let commit: AppendResult | undefined;
    let decidedAt: number;
    try {
      try {
        if (decision?.events.length) commit = await this.#appendEvents(decision, releaseFolds);
      } catch (cause) {
        // A duplicate of that request may commit until the key is fenced.
        call.isInDoubt ||= hasCode(cause, "conflict", "limit_exceeded");
        if (hasCode(cause, "limit_exceeded")) this.#recordFailedGuard(cause, foldVersionSum);
        if (!hasCode(cause, "invalid_argument", "permission_denied") || isAbortReason(cause, call.signal)) throw cause;
        // An invalid or forbidden event follows from the estimates, as an exception does.
        failure = cause.code === "permission_denied" ? cause : convertRuleError("decide", cause);
      }
      if (commit?.duplicate) throw new UsedKey();
      decidedAt = commit ? commit.firstPosition - 1 : isFinal ? this.#reportedAt! : await this.#confirmGuards();
    } catch (error) {
      return this.#handleFailure(error);
    } finally {
      for (const endWrite of endWrites) endWrite(commit && !commit.duplicate ? commit.lastPosition : undefined);
    }
    // The condition has proven that no other writer's event matches a fold up to this position.
    for (const [index, fold] of this.#folds.entries())
      if (fold.position >= this.#foldPositions[index]!) fold.position = Math.max(fold.position, decidedAt);
    if (failure) throw failure;
    const outcome: Outcome<unknown> = {
      result: decodeResult(decision!),
      decidedAt,
      executionCount: this.#executionCount,
    };
    if (commit) outcome.commit = commit;
    return outcome;
  }

  #recordFailedGuard({ totals = [], limitIndex = 0, hasFencedKey = false }: TagstoreError, foldVersionSum: number) {
    const guarded = this.#totals.filter(({ guard }) => guard.isBounded);
    const failed = guarded[limitIndex - (totals.length - guarded.length)];
    this.#failedGuard = failed && { totalIndex: this.#totals.indexOf(failed), hasFencedKey, foldVersionSum };
  }

  /** Reports whether the execution follows a failed guard, and is a refusal which that failure has made final. */
  #settleFailedGuard(isRefusal: boolean, foldVersionSum: number): boolean {
    const failed = this.#failedGuard;
    if (!failed) return false;
    this.#failedGuard = undefined;
    const { hasAlwaysRefused } = this.runner;
    const isReported = this.#totals.every(isConfirmed);
    if (isReported || failed.hasFencedKey)
      hasAlwaysRefused[failed.totalIndex] = isReported && isRefusal && hasAlwaysRefused[failed.totalIndex] !== false;
    this.#refusedTotalIndex = isReported && isRefusal ? failed.totalIndex : undefined;
    const isFinal = failed.hasFencedKey && isReported && isRefusal && foldVersionSum === failed.foldVersionSum;
    if (isFinal) this.command.call.isInDoubt = false;
    return isFinal;
  }

  #findCompetingAppend(): Promise<void> | undefined {
    // After a failed guard the next check could fail again, whereas an append either commits or is refused.
    if (this.#reportCount > 0) return;
    for (const { estimate, guard } of this.#totals) {
      const competitor = estimate?.findCompetingAppend(guard);
      if (competitor && this.#waitCount++ < MAX_WAIT_COUNT) return competitor;
    }
  }

  /** After a timeout the call waits no more. */
  async #waitForAppend(append: Promise<void>): Promise<undefined> {
    if (!(await waitForSettlement(append, MAX_WAIT_MS, this.command.call.signal))) this.#waitCount = MAX_WAIT_COUNT;
  }

  #beginWrites(decision: EncodedDecision, endWrites: ((lastPosition?: number) => void)[]): void {
    let events: WireEvent[] | undefined;
    for (const fold of new Set(this.#folds)) {
      const { tags = [] } = fold.item;
      if (selectEvents(fold.item, tags, decision.events).length > 0)
        endWrites.push(fold.beginWrite(selectEvents(fold.item, tags, (events ??= parseJSON(decision.eventsText)))));
    }
  }

  /** Returns the JSON fields that confirm what the execution has seen. Its guards follow the limits of `decision`. */
  #encodeGuards(decision?: EncodedDecision): string {
    const limits = decision ? [...decision.limits] : [];
    for (const [index, { key, guard, own }] of this.#totals.entries()) {
      const expectsRefusal = this.runner.hasAlwaysRefused[index] || index === this.#refusedTotalIndex;
      const fenceField = decision && expectsRefusal ? ',"fencesKey":true' : "";
      if (guard.isBounded)
        limits.push(`{"item":${key}${guard.encodeBounds(decision ? own : ZERO_TOTAL)}${fenceField}}`);
    }
    if (this.#folds.length === 0) return `"limits":[${limits}]`;
    const condition = {
      failIfEventsMatch: { items: this.#folds.map(({ item }) => item), includesErasures: true },
      itemAfter: this.#foldPositions,
      clusterId: this.runner.transport.clusterId,
    };
    return `"limits":[${limits}],"condition":${JSON.stringify(condition)}`;
  }

  #appendEvents(decision: EncodedDecision, onClusterFailure: () => void): Promise<AppendResult> {
    const { idempotencyKey, call } = this.command;
    const fields =
      `${decision.fields},${this.#encodeGuards(decision)},"commandHash":"${this.#commandHash}","isProvisional":true,` +
      `"idempotencyKey":${JSON.stringify(idempotencyKey)}${this.#isKeyUnused ? ',"isNewKey":true' : ""}`;
    this.#hasSentAppend = true;
    const append = sendAppend(this.runner.transport, call, fields, onClusterFailure);
    for (const { estimate, guard, own } of this.#totals)
      if (guard.isBounded && own.count > 0) estimate?.trackAppend(own, append);
    return append;
  }

  /** A refusal needs none. */
  get #commandHash(): string {
    return (this.#hash ??= this.runner.hashCommand(this.command.value));
  }

  /** True if no other call has the key, and no send of this one may commit. */
  get #isKeyUnused(): boolean {
    return this.command.call.isNewKey && !this.#hasSentAppend && !this.command.call.isInDoubt;
  }

  /** Returns a position at which the guards of the execution held, and fences the key. */
  async #confirmGuards(): Promise<number> {
    if (this.#reportedAt === undefined || this.#folds.length > 0 || !this.#totals.every(isConfirmed))
      return this.#checkGuards(this.#encodeGuards());
    await this.#fenceKey();
    return this.#reportedAt;
  }

  /** Returns the position of the check. The key is then fenced, so no lost send can commit. */
  async #checkGuards(guardFields: string): Promise<number> {
    const status = await this.#sendCheck(guardFields);
    if (status.committed) throw new UsedKey(status);
    this.command.call.isInDoubt = false;
    return status.position;
  }

  #sendCheck(guardFields: string): Promise<CheckResult> {
    const { transport } = this.runner;
    const { idempotencyKey, call } = this.command;
    const keyFields = this.#isKeyUnused
      ? ""
      : `,"idempotencyKey":${JSON.stringify(idempotencyKey)},${transport.fenceTokens.nameCall(call)}`;
    return sendCheck(transport, `{${guardFields}${keyFields}}`, call);
  }

  async #fenceKey(): Promise<void> {
    if (!this.#isKeyUnused) await this.#checkGuards(NO_GUARDS);
  }

  /** An earlier release of the application may have committed the command. */
  async #throwUnlessCommitted(error: unknown): Promise<never> {
    await this.#fenceKey();
    throw error;
  }

  /** Ends the call at a bound of this process. A fence keeps `error` definite. */
  async #refuseOverload(error: unknown): Promise<never> {
    if (this.command.call.isInDoubt) await this.#fenceKey();
    throw error;
  }

  /** Prepares the next execution after a failed guard, and throws for any other error. */
  async #handleFailure(error: unknown): Promise<undefined> {
    const { signal } = this.command.call;
    if (isAbortReason(error, signal)) throw error;
    if (hasCode(error, "idempotency_key_reused")) throw new UsedKey();
    if (hasCode(error, "conflict")) return this.#handleConflict(error);
    if (!hasCode(error, "limit_exceeded") || !error.totals) throw error;
    this.#reportedAt = error.position ?? 0;
    this.#reportCount++;
    const totals = error.totals.splice(
      error.totals.length - this.#totals.filter(({ guard }) => guard.isBounded).length,
    );
    for (const input of this.#totals) {
      input.reported = input.guard.isBounded ? totals.shift() : undefined;
      if (input.reported)
        input.estimate = this.runner.estimates.recordTotal(input.key, input.reported, this.#reportedAt);
    }
    // The rule on the exact log then gives these events, and they exceed a limit of the decision.
    if (this.#totals.every(isConfirmed)) await this.#throwUnlessCommitted(error);
  }

  async #handleConflict({ position, itemIndex = 0, retryAfterMs = 0 }: TagstoreError): Promise<undefined> {
    const { signal, startTime } = this.command.call;
    const conflicting = this.#folds[itemIndex]!;
    // The first conflict may only mean that one cached state was old.
    const isFirst = this.#conflictCount++ === 0;
    for (const fold of isFirst ? [conflicting] : this.#folds) fold.minPosition = Math.max(fold.minPosition, position!);
    if (isFirst) return;
    if (performance.now() + retryAfterMs > startTime + this.runner.folds.timeoutMs)
      return this.#refuseOverload(buildOverloadedError(conflicting, retryAfterMs));
    await waitForRetry(this.#conflictCount - 2, retryAfterMs, signal);
    // A conflict names one item, and the states of the others may be old too.
    for (const fold of this.#folds) fold.isOutdated = true;
  }

  /** Returns the stored outcome if the key has committed this command, or another one with the same events. */
  async #answerFromKey(status?: KeyStatus): Promise<Outcome<unknown>> {
    const { client, transport, rules } = this.runner;
    const { idempotencyKey, call } = this.command;
    let replay: Replay = { verdict: "same" };
    call.isInDoubt = true;
    try {
      status ??= await this.#sendCheck(NO_GUARDS);
      if (!status.committed) throw new Error("the lookup has not found the used key");
      if (status.commandHash !== this.#commandHash)
        replay = await replayCommand(client, transport, rules, this.command, status);
    } catch (cause) {
      throw convertFailure(call, cause, [], idempotencyKey);
    }
    const { firstPosition, lastPosition, commandHash, result, erased } = status;
    const details = { position: firstPosition, lastPosition, result };
    if (replay.verdict === "other") {
      const message = `idempotencyKey "${idempotencyKey}" has committed another command at position ${firstPosition}`;
      throw new TagstoreError("idempotency_key_reused", message, details);
    }
    if (replay.verdict === "unknown") {
      const message =
        `idempotencyKey "${idempotencyKey}" has committed at positions ${firstPosition} to ${lastPosition}, but an erasure has since ` +
        "removed data of that commit or of a fold, so the client cannot tell whether that was this command; read those events";
      throw new TagstoreError("outcome_unknown", message, { ...details, idempotencyKey });
    }
    // A plain append may have stored no result.
    const hasNoReceipt = commandHash === undefined && result === undefined && !erased;
    return {
      result: replay.decision && hasNoReceipt ? decodeResult(replay.decision) : result,
      commit: { firstPosition, lastPosition, duplicate: true },
      decidedAt: firstPosition - 1,
      executionCount: this.#executionCount + (replay.decision ? 1 : 0),
    };
  }
}

/** Ends the executions of a call whose key has committed. */
class UsedKey {
  constructor(readonly status?: KeyStatus) {}
}

/** Reports whether the last failure has shown the guard to hold. */
function isConfirmed({ guard, reported }: TotalInput): boolean {
  return !guard.isBounded || (reported !== undefined && guard.admitsTotal(reported));
}

function decodeResult({ resultText }: EncodedDecision): unknown {
  return resultText && parseJSON(resultText);
}

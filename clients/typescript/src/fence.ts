// The refusal of a key fences it: a send with an earlier token fails with `fenced`. A call keeps the latest
// token that its process knew at its start. A fence that follows it either came during the call, and must
// end it, or came before and was unknown to the process. So a call continues only if it is younger than the fence.

import { isAbortReason } from "./abort.js";
import { waitForRetry } from "./backoff.js";
import type { ResendWaiter } from "./call_limiter.js";
import { formatCause, hasCode, isTransient, TagstoreError, type ErrorCode } from "./error.js";
import type { AppendRequest } from "./types.js";

/** A delayed answer makes a call seem older, so one comparison does not end it. */
const MAX_FENCED_COUNT = 3;

const MAX_CALL_ID = 2 ** 32 - 1;

/** What all sends of one append or command share. */
export interface FencedCall {
  /** True if the key was generated for this call. */
  readonly isNewKey: boolean;
  readonly signal?: AbortSignal;
  readonly startTime: number;
  token: string;
  nameFields: string | undefined;
  /** True while a send may have committed, or may still commit. */
  isInDoubt: boolean;
  /** That of a command's limiter. */
  waitForResend: ResendWaiter | undefined;
}

/** Returns the error of a call that ends with `cause`. `finalCodes` are the refusals that also apply to a delayed send. */
export function convertFailure(
  call: FencedCall,
  cause: unknown,
  finalCodes: ErrorCode[],
  idempotencyKey: string,
  getRequest?: () => AppendRequest,
): unknown {
  const isAborted = isAbortReason(cause, call.signal);
  if (!call.isInDoubt || (!isAborted && hasCode(cause, ...finalCodes))) return cause;
  // A gateway has found the key's commit, and cannot compare the command with it.
  if (!isAborted && hasCode(cause, "outcome_unknown") && cause.lastPosition) {
    const { message, position, lastPosition } = cause;
    return new TagstoreError("outcome_unknown", message.replace(/^outcome_unknown: /, ""), {
      position,
      lastPosition,
      idempotencyKey,
    });
  }
  const message = `the ${getRequest ? "append" : "command"} with idempotencyKey "${idempotencyKey}" may commit; its last send failed with ${formatCause(cause)}`;
  const retryAfterMs = !isAborted && isTransient(cause) ? cause.retryAfterMs : undefined;
  const details = getRequest ? { request: getRequest() } : { idempotencyKey, retryAfterMs };
  return new TagstoreError("outcome_unknown", message, { cause, ...details });
}

/** Holds the latest fence token of a client, and numbers its calls. A token is `POSITION.INDEX`. */
export class FenceTokens {
  #position = 0;
  #index = 1;
  /** A value that the cluster has issued to this client only, or "". */
  #callScope = "";
  #lastCallId = 0;

  /** A generated key is resent for `timeoutMs` after its first fence. */
  constructor(private readonly timeoutMs: number) {}

  get needsCallScope(): boolean {
    return !this.#callScope || this.#lastCallId === MAX_CALL_ID;
  }

  recordCallScope(scope: string | null | undefined): void {
    if (this.needsCallScope && scope && /^[1-9]\d*$/.test(scope)) [this.#callScope, this.#lastCallId] = [scope, 0];
  }

  /** Returns the JSON fields that name `call`. Without a scope, another call may have the same ID. */
  nameCall(call: FencedCall): string {
    return (call.nameFields ??= this.needsCallScope
      ? `"callId":${Math.floor(Math.random() * 2 ** 32)}`
      : `"callScope":"${this.#callScope}","callId":${++this.#lastCallId}`);
  }

  get latestToken(): string {
    return `${this.#position}.${this.#index}`;
  }

  recordToken(token = "0.1"): void {
    this.recordPosition(...(token.split(".").map(Number) as [number, number]));
  }

  recordPosition(position: number, index = 1): void {
    if (position > this.#position || (position === this.#position && index > this.#index))
      [this.#position, this.#index] = [position, index];
  }

  startCall(isNewKey: boolean, signal?: AbortSignal): FencedCall {
    return {
      isNewKey,
      signal,
      token: this.latestToken,
      startTime: performance.now(),
      isInDoubt: false,
      nameFields: undefined,
      waitForResend: undefined,
    };
  }

  /** Returns a unique key, which the cluster `clusterId` need not search for before the latest position. */
  generateKey(clusterId: string): string {
    return crypto.randomUUID() + (clusterId && `@${clusterId.slice(0, 8)}:${this.#position}`);
  }

  /** Runs `send` with the JSON fields of `call`, and again after a fence that may precede the call. */
  async runCall<Result>(call: FencedCall, send: (fenceFields: string) => Promise<Result>): Promise<Result> {
    const { isNewKey, signal, startTime } = call;
    for (let fencedCount = 0, deadline = Infinity; ;) {
      try {
        return await send(`"fenceToken":"${call.token}",${this.nameCall(call)}`);
      } catch (error) {
        if (isAbortReason(error, signal)) throw error;
        if (error instanceof TagstoreError) this.recordToken(error.fenceToken);
        if (!hasCode(error, "fenced")) throw error;
        const isLater = performance.now() - startTime < (error.fenceAgeMs ?? 0);
        // The latest token may also pass a fence that was set after this error, and whose age is unknown.
        if (isNewKey) {
          if (performance.now() >= deadline)
            throw new TagstoreError("unavailable", `the generated key was still fenced after ${this.timeoutMs} ms`);
          if (fencedCount++ === 0) deadline = performance.now() + this.timeoutMs;
          else await waitForRetry(fencedCount, undefined, signal);
          call.token = this.latestToken;
        } else if (error.fenceToken && isLater && !error.hasEqualCallId) call.token = error.fenceToken;
        else if (++fencedCount === MAX_FENCED_COUNT)
          throw isLater || error.isFenceAssumed ? buildUnprovenError() : error;
      }
    }
  }
}

/** The fence stops all sends of the call, but `fenced` would also state that the key was refused in another call. */
function buildUnprovenError(): TagstoreError {
  const message = "the cluster cannot tell whether another call with the idempotency key was refused during this one";
  return new TagstoreError("unavailable", `${message}; the key is unused, and a new call may use it`);
}

import { parseJSON } from "./json.js";
import type { AppendRequest, Total } from "./types.js";

const TRANSIENT_CODES = ["overloaded", "unavailable", "outcome_unknown"] as const;
const CODES = [
  ...TRANSIENT_CODES,
  "conflict",
  "limit_exceeded",
  "fenced",
  "idempotency_key_reused",
  "decider_failed",
  "invalid_argument",
  "cluster_changed",
  "read_only",
  "unauthenticated",
  "permission_denied",
] as const;

/** Every code except `outcome_unknown` guarantees that the call did not commit and never will. */
export type ErrorCode = (typeof CODES)[number];

type ErrorDetails = Pick<
  TagstoreError,
  | "position"
  | "lastPosition"
  | "fenceToken"
  | "fenceAgeMs"
  | "isFenceAssumed"
  | "hasEqualCallId"
  | "hasFencedKey"
  | "result"
  | "retryAfterMs"
  | "limitIndex"
  | "total"
  | "totals"
  | "itemIndex"
  | "request"
  | "idempotencyKey"
> & {
  cause?: unknown;
};

/** A failed call. */
export class TagstoreError extends Error {
  override readonly name = "TagstoreError";
  /**
   * A matching event's position for `conflict`; the original append's for `idempotency_key_reused`, and for
   * `outcome_unknown` if an erasure hides which command the key has committed.
   */
  declare readonly position?: number;
  /** The last position of the original append, for `idempotency_key_reused`. */
  declare readonly lastPosition?: number;
  /** The stored result of the command that has committed, for `idempotency_key_reused` from a registered decider. */
  declare readonly result?: unknown;
  /** The suggested delay for `overloaded` and `conflict`, and for `outcome_unknown` from a registered decider. */
  declare readonly retryAfterMs?: number;
  /** The fence of the key, for `conflict`, `limit_exceeded` and `fenced`. The client uses them itself. */
  declare readonly fenceToken?: string;
  declare readonly fenceAgeMs?: number;
  declare readonly isFenceAssumed?: boolean;
  declare readonly hasEqualCallId?: boolean;
  declare readonly hasFencedKey?: boolean;
  /** The index of the violated limit, for `limit_exceeded`. */
  declare readonly limitIndex?: number;
  /** The total including the refused events, for `limit_exceeded`. */
  declare readonly total?: Total;
  /** For `limit_exceeded` from a check or a command: the total of each limit at `position`, without the refused events. Beyond 2^53 it is rounded. */
  declare readonly totals?: Total[];
  /** The index of the condition's item that the event at `position` matches, for `conflict`. */
  declare readonly itemIndex?: number;
  /** The append with its idempotency key, for `outcome_unknown`. Append it again to learn the outcome. */
  declare readonly request?: AppendRequest;
  /** The key of a registered decider's command, for `outcome_unknown`. Repeat the command with it to learn the outcome. */
  declare readonly idempotencyKey?: string;

  constructor(
    readonly code: ErrorCode,
    message: string,
    { cause, request, ...details }: ErrorDetails = {},
  ) {
    super(`${code}: ${message}`, cause === undefined ? undefined : { cause });
    Object.assign(this, details);
    // Not enumerable, so that logging the error does not log event data.
    Object.defineProperty(this, "request", { value: request });
  }
}

/** Returns the text of any thrown value or abort reason, and never throws. */
export function formatCause(cause: unknown): string {
  try {
    return String(cause);
  } catch {
    return `a value of type ${typeof cause}`;
  }
}

/** Reports whether `error` is a TagstoreError with one of `codes`. */
export function hasCode(error: unknown, ...codes: ErrorCode[]): error is TagstoreError {
  return error instanceof TagstoreError && codes.includes(error.code);
}

/** Reports whether `error` describes the state of the cluster, so that an unchanged resend can succeed. */
export function isTransient(error: unknown): error is TagstoreError {
  return hasCode(error, ...TRANSIENT_CODES);
}

/** Reports whether a gateway has answered that it could not complete the call, which may need a partition without a quorum. */
export function isClusterFailure(error: unknown): boolean {
  return hasCode(error, "unavailable", "outcome_unknown") && error.cause === undefined;
}

/** Reports whether another endpoint may accept the call. One may have an outdated tokens file, or belong to another cluster. */
export function isEndpointRefusal(error: unknown): error is TagstoreError {
  return hasCode(error, "unauthenticated", "cluster_changed");
}

/** The cause of a failure whose response has no error code, as from a proxy. */
export class HttpStatusError extends Error {
  constructor(
    readonly status: number,
    body: string,
  ) {
    super(`HTTP status ${status}: ${body}`);
  }
}

/** Reports whether `error` has no code of the server, and an HTTP status of a client error. */
export function isProxyRefusal({ cause }: TagstoreError): boolean {
  return cause instanceof HttpStatusError && cause.status < 500 && cause.status !== 408 && cause.status !== 429;
}

/** Returns the error in a response body, or undefined if it has no known code, as in a proxy's error page. */
export function parseError(body: string): TagstoreError | undefined {
  try {
    return convertError(parseJSON(body).error);
  } catch {
    return undefined;
  }
}

/** Converts the `error` field of a response, unless it has no known code. */
export function convertError(
  fields: { code?: ErrorCode; message?: string; total?: Total; totals?: Total[] } = {},
): TagstoreError | undefined {
  const { code, message = "", ...details } = fields;
  // A rounded total is still on the right side of every safe integer.
  for (const total of details.totals ?? []) total.quantity = Number(total.quantity);
  if (
    code === "limit_exceeded" &&
    !details.totals &&
    details.total &&
    !Number.isSafeInteger(details.total.quantity ?? 0)
  ) {
    delete details.total;
    return new TagstoreError(
      "invalid_argument",
      `total.quantity is not a safe JavaScript integer; ${message}`,
      details,
    );
  }
  return code && CODES.includes(code) ? new TagstoreError(code, message, details) : undefined;
}

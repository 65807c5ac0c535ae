import { encodeEvent, encodeJSON } from "./codec.js";
import { hasCode, TagstoreError } from "./error.js";
import type { Transport } from "./transport.js";
import type { AppendRequest, AppendResult } from "./types.js";

/** Implements Client.append. The body is encoded once, so every resend has the same key and bytes. */
export async function appendEvents(
  transport: Transport,
  original: AppendRequest,
  signal?: AbortSignal,
): Promise<AppendResult> {
  const request = { ...original, idempotencyKey: original.idempotencyKey || crypto.randomUUID() };
  const body = encodeJSON({ ...request, events: request.events.map(encodeEvent) });
  const maxCounts = request.limits?.map((limit) => limit.maxCount) ?? [];
  let isInDoubt = false;
  const onFailure = (error: unknown) => {
    isInDoubt ||= hasCode(error, "outcome_unknown");
  };
  try {
    return await transport.executeCall({
      path: "/v1/append",
      operation: "append",
      body,
      signal,
      isAppend: true,
      onFailure,
    });
  } catch (cause) {
    if (!isInDoubt || isRefusalPermanent(cause, maxCounts)) throw cause;
    const message = `the append with idempotencyKey "${request.idempotencyKey}" may commit; its last send failed with ${cause}`;
    throw new TagstoreError("outcome_unknown", message, { cause, request });
  }
}

/**
 * Reports whether `error` also applies to an earlier send that is still delayed somewhere. Events
 * and keys are never removed, so conflicts and counts only grow. A quantity can return within its bounds.
 */
function isRefusalPermanent(error: unknown, maxCounts: (number | undefined)[]): boolean {
  if (!hasCode(error, "limit_exceeded")) return hasCode(error, "conflict", "idempotency_key_reused");
  const { limitIndex, total } = error;
  return limitIndex !== undefined && total !== undefined && total.count > (maxCounts[limitIndex] ?? Infinity);
}

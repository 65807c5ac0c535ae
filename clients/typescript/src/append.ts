import { encodeEvent, encodeJSON } from "./codec.js";
import { hasCode, TagstoreError } from "./error.js";
import type { Transport } from "./transport.js";
import type { AppendRequest, AppendResult } from "./types.js";

/** Implements Client.append. The request is encoded once, so every resend has the same key and events. */
export async function appendEvents(
  transport: Transport,
  original: AppendRequest,
  signal?: AbortSignal,
): Promise<AppendResult> {
  const idempotencyKey = original.idempotencyKey || transport.fenceTokens.generateKey(transport.clusterId);
  const request = { ...original, idempotencyKey };
  const isNewKey = !original.idempotencyKey || undefined;
  const fields = encodeJSON({ ...request, events: request.events.map(encodeEvent), isNewKey }).slice(0, -1);
  const { condition, limits } = request;
  const items = condition?.failIfEventsMatch?.items;
  const hasKnownPositions = transport.knowsPositions(() => [
    { items, after: condition?.after },
    ...(limits ?? []).map(({ item, after }) => ({ items: [item], after })),
  ]);
  let isInDoubt = false;
  const onFailure = (error: unknown) => {
    isInDoubt ||= hasCode(error, "outcome_unknown");
  };
  const sendAppend = (fenceFields: string) => {
    const body = `${fields},${fenceFields}}`;
    return transport.executeCall<AppendResult>({
      path: "/v1/append",
      operation: "append",
      body,
      signal,
      isAppend: true,
      hasKnownPositions,
      onFailure,
    });
  };
  try {
    const result = await transport.fenceTokens.runCall(isNewKey ?? false, sendAppend);
    transport.fenceTokens.recordPosition(result.lastPosition);
    if (condition) transport.received?.recordAnswer(items, { position: result.lastPosition });
    return result;
  } catch (cause) {
    // These refusals also apply to an earlier send that is still delayed somewhere.
    if (!isInDoubt || hasCode(cause, "conflict", "limit_exceeded", "fenced", "idempotency_key_reused")) throw cause;
    const message = `the append with idempotencyKey "${request.idempotencyKey}" may commit; its last send failed with ${cause}`;
    throw new TagstoreError("outcome_unknown", message, { cause, request });
  }
}

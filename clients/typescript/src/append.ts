import { isAbortReason } from "./abort.js";
import { decodeEvent, encodeEvent, encodeJSON } from "./codec.js";
import { formatCause, hasCode, TagstoreError } from "./error.js";
import { copyAppendRequest } from "./request.js";
import type { Transport } from "./transport.js";
import type { AppendRequest, AppendResult } from "./types.js";

/** Implements Client.append. The request is encoded once, so every resend has the same key and events. */
export async function appendEvents(
  transport: Transport,
  original: AppendRequest,
  signal?: AbortSignal,
): Promise<AppendResult> {
  const request = copyAppendRequest(original);
  for (const bounds of [request.condition, ...(request.limits ?? [])]) transport.nameHistory(bounds);
  const isNewKey = !request.idempotencyKey || undefined;
  request.idempotencyKey ||= transport.fenceTokens.generateKey(transport.clusterId);
  const fields = encodeJSON({ ...request, events: request.events.map(encodeEvent), isNewKey }).slice(0, -1);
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
      onFailure,
    });
  };
  try {
    const result = await transport.fenceTokens.runCall({ isNewKey, signal }, sendAppend);
    transport.fenceTokens.recordPosition(result.lastPosition);
    return result;
  } catch (cause) {
    // These refusals also apply to an earlier send that is still delayed somewhere.
    const isFinal = hasCode(cause, "conflict", "limit_exceeded", "fenced", "idempotency_key_reused");
    if (!isInDoubt || (isFinal && !isAbortReason(cause, signal))) throw cause;
    const message = `the append with idempotencyKey "${request.idempotencyKey}" may commit; its last send failed with ${formatCause(cause)}`;
    throw new TagstoreError("outcome_unknown", message, { cause, request: decodeRequest(`${fields}}`) });
  }
}

/** Returns the request that `text` encodes. The caller may have changed its own objects since. */
function decodeRequest(text: string): AppendRequest {
  const { isNewKey, events, ...fields } = JSON.parse(text);
  return { ...fields, events: events.map(decodeEvent) };
}

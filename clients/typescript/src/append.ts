import { decodeEvent, encodeEvent, encodeJSON } from "./codec.js";
import { hasCode, isClusterFailure } from "./error.js";
import { convertFailure, type FencedCall } from "./fence.js";
import { copyAppendRequest } from "./request.js";
import type { Transport } from "./transport.js";
import type { AppendRequest, AppendResult, CheckResult } from "./types.js";

/** Implements Client.append. The request is encoded once, so every resend has the same key and events. */
export async function appendEvents(
  transport: Transport,
  original: AppendRequest,
  signal?: AbortSignal,
): Promise<AppendResult> {
  const request = copyAppendRequest(original);
  for (const bounds of [request.condition, ...(request.limits ?? [])]) transport.nameHistory(bounds);
  const isNewKey = !request.idempotencyKey || undefined;
  const key = (request.idempotencyKey ||= transport.fenceTokens.generateKey(transport.clusterId));
  const text = encodeJSON({ ...request, events: request.events.map(encodeEvent), isNewKey });
  const call = transport.fenceTokens.startCall(!!isNewKey, signal);
  try {
    return await sendAppend(transport, call, text.slice(1, -1));
  } catch (cause) {
    throw convertFailure(call, cause, ["conflict", "limit_exceeded", "fenced", "idempotency_key_reused"], key, () =>
      decodeRequest(text),
    );
  }
}

/**
 * Sends the append with the JSON `fields` until it has an answer. The caller passes a failure to convertFailure.
 * `onClusterFailure` follows each send whose error satisfies isClusterFailure.
 */
export async function sendAppend(
  transport: Transport,
  call: FencedCall,
  fields: string,
  onClusterFailure?: () => void,
): Promise<AppendResult> {
  const { signal, waitForResend } = call;
  const onFailure = (error: unknown) => {
    call.isInDoubt ||= hasCode(error, "outcome_unknown");
    if (isClusterFailure(error)) onClusterFailure?.();
  };
  const result = await transport.fenceTokens.runCall(call, (fenceFields) => {
    const body = `{${fields},${fenceFields}}`;
    return transport.executeCall<AppendResult>({
      path: "/v1/append",
      operation: "append",
      body,
      signal,
      isAppend: true,
      onFailure,
      waitForResend,
    });
  });
  transport.fenceTokens.recordPosition(result.lastPosition);
  return result;
}

/** A check writes no events, so its outcome is never unknown. */
export function sendCheck(
  transport: Transport,
  body: string,
  { signal, waitForResend }: Partial<FencedCall>,
): Promise<CheckResult> {
  return transport.executeCall({ path: "/v1/check", operation: "check", body, signal, waitForResend });
}

/** Returns the request that `text` encodes. The caller may have changed its own objects since. */
function decodeRequest(text: string): AppendRequest {
  const { isNewKey, events, ...fields } = JSON.parse(text);
  return { ...fields, events: events.map(decodeEvent) };
}

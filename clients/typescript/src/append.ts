import { isAbortReason } from "./abort.js";
import { decodeEvent, encodeEvent, encodeJSON } from "./codec.js";
import { hasCode, isClusterFailure } from "./error.js";
import { convertFailure, type FencedCall } from "./fence.js";
import { copyAppendRequest } from "./request.js";
import type { Call, Transport } from "./transport.js";
import type { AppendRequest, AppendResult, CheckResult } from "./types.js";

/** Implements Client.append. The request is encoded once, so every resend has the same events. */
export async function appendEvents(
  transport: Transport,
  original: AppendRequest,
  signal?: AbortSignal,
): Promise<AppendResult> {
  const request = copyAppendRequest(original);
  for (const bounds of [request.condition, ...(request.limits ?? [])]) transport.nameHistory(bounds);
  const isNewKey = !request.idempotencyKey || undefined;
  const generateKey = () => transport.fenceTokens.generateKey(transport.clusterId);
  let key = request.idempotencyKey || generateKey();
  const text = encodeJSON({ ...request, idempotencyKey: undefined, events: request.events.map(encodeEvent), isNewKey });
  const formatFields = () => `${text.slice(1, -1)},"idempotencyKey":${JSON.stringify(key)}`;
  const replaceKey = isNewKey && (() => ((key = generateKey()), formatFields()));
  const call = transport.fenceTokens.startCall(!!isNewKey, signal);
  try {
    return await sendAppend(transport, call, formatFields(), undefined, replaceKey);
  } catch (cause) {
    throw convertFailure(call, cause, ["conflict", "limit_exceeded", "fenced", "idempotency_key_reused"], key, () =>
      decodeRequest(`{${formatFields()}}`),
    );
  }
}

/**
 * Sends the append with the JSON `fields` until it has an answer. The caller passes a failure to convertFailure.
 * `onClusterFailure` follows each send whose error satisfies isClusterFailure.
 * `replaceKey` returns the fields with another generated key, after the gateway has fenced one whose partition has no quorum.
 */
export async function sendAppend(
  transport: Transport,
  call: FencedCall,
  fields: string,
  onClusterFailure?: () => void,
  replaceKey?: () => string,
): Promise<AppendResult> {
  const { signal, waitForResend } = call;
  const result = await transport.fenceTokens.runCall(call, (fenceFields) => {
    const onFailure = (error: unknown) => {
      call.isInDoubt ||= hasCode(error, "outcome_unknown");
      if (isClusterFailure(error)) onClusterFailure?.();
      if (replaceKey && !isAbortReason(error, signal) && hasCode(error, "unavailable") && error.hasFencedKey) {
        [fields, call.isInDoubt] = [replaceKey(), false];
        request.body = `{${fields},${fenceFields}}`;
      }
    };
    const body = `{${fields},${fenceFields}}`;
    const request: Call = {
      path: "/v1/append",
      operation: "append",
      body,
      signal,
      isAppend: true,
      onFailure,
      waitForResend,
    };
    return transport.executeCall<AppendResult>(request);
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

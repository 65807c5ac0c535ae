import { waitForRetry } from "./backoff.js";
import { decodeEvent, encodeJSON, type WireEvent } from "./codec.js";
import { EndpointRefusals } from "./endpoints.js";
import { isEndpointRefusal, isProxyRefusal, isTransient, parseError, TagstoreError } from "./error.js";
import { parseJSON } from "./json.js";
import { MessageParser, type Message } from "./sse.js";
import type { Transport } from "./transport.js";
import type { Event, Group, Query, Update } from "./types.js";

/**
 * Implements Client.subscribe. It has its own endpoint index, so that its reconnections do not move
 * other calls. A stream without heartbeats ends at the idle timeout.
 */
export async function* subscribeToEvents<E extends Event>(
  transport: Transport,
  { query, group }: { query: Query; group?: Group },
  after: string | number,
  signal?: AbortSignal,
): AsyncGenerator<Update<E>, void> {
  const selection = `"query":${encodeJSON(query)}` + (group ? `,"group":${encodeJSON(group)}` : "");
  // Each of joined cursors may repeat the marks of all previous members.
  if (typeof after === "string") after = [...new Set(after.split(","))].join(",");
  // In a group of several members, a position stays ambiguous with its history.
  const { clusterId } = transport.options;
  if (clusterId && /^\d+$/.test(String(after)) && (group?.memberCount ?? 1) <= 1) after = `${after}@${clusterId}`;
  let position = 0;
  let hasCaughtUp = false;
  let failureCount = 0;
  let hasUpdate = false;
  const { endpoints } = transport;
  const refusals = new EndpointRefusals(transport.options.endpoints.length);
  // The deadline applies until the first update, so that a wrong endpoint or certificate is reported,
  // and again while a proxy refuses.
  let deadline = performance.now() + transport.options.retryTimeoutMs;
  for (let index = endpoints.currentIndex; !signal?.aborted; index = endpoints.getNextIndex(index)) {
    // A proxy's limit on URLs could admit the query, and then refuse it with its cursor.
    const call = { path: "/v1/subscribe", body: `{${selection},"after":${JSON.stringify(String(after))}}`, signal };
    let retryAfterMs: number | undefined;
    try {
      for await (const update of parseUpdates<E>(
        transport.streamResponse(index, call, transport.options.subscriptionIdleTimeoutMs),
      )) {
        if (signal?.aborted) return;
        if (failureCount > 0) refusals.clear();
        [failureCount, deadline, hasUpdate] = [0, Infinity, true];
        update.caughtUp &&= !hasCaughtUp;
        if (update.position <= position && !update.caughtUp) continue;
        hasCaughtUp ||= update.caughtUp;
        ({ cursor: after, position } = update);
        yield update;
      }
      throw new TagstoreError(
        "unavailable",
        `${transport.options.endpoints[index]}: the subscription's response has ended`,
      );
    } catch (error) {
      if (!isTransient(error) && !isEndpointRefusal(error)) throw error;
      if (refusals.recordFailure(index, error)) throw error;
      if (hasUpdate && !isProxyRefusal(error)) deadline = Infinity;
      // One silent endpoint can take the whole retry timeout.
      const hasTriedAll = failureCount + 1 >= transport.options.endpoints.length;
      if (hasTriedAll && performance.now() >= deadline) throw error;
      if (isProxyRefusal(error)) deadline = Math.min(deadline, performance.now() + transport.options.retryTimeoutMs);
      retryAfterMs = error.retryAfterMs;
    }
    await waitForRetry(failureCount++, retryAfterMs, signal);
  }
}

/** Merges the appends that each chunk completes into one update. The events of an incomplete append are dropped with their stream. */
async function* parseUpdates<E extends Event>(chunks: AsyncIterable<string>): AsyncGenerator<Update<E>, void> {
  const parser = new MessageParser();
  const events: Update<E>["events"] = [];
  /** The first `wholeCount` events are those of complete appends, and `cursor` follows them. */
  let [wholeCount, cursor] = [0, ""];
  function* takeWholeAppends(): Generator<Update<E>, void> {
    if (wholeCount === 0) return;
    const taken = events.splice(0, wholeCount);
    wholeCount = 0;
    yield { events: taken, position: taken.at(-1)!.position, cursor, caughtUp: false };
  }
  for await (const chunk of chunks) {
    for (const message of parser.parseChunk(chunk)) {
      if (message.name) {
        yield* takeWholeAppends();
        yield* parseNamedMessage<E>(message);
        continue;
      }
      const { endsAppend, ...event }: WireEvent & { endsAppend?: boolean } = parseJSON(message.data);
      events.push(decodeEvent<E>(event));
      if (endsAppend !== false) [wholeCount, cursor] = [events.length, message.id];
    }
    yield* takeWholeAppends();
  }
}

/** Ignores unknown names, which a later server version may add. */
function parseNamedMessage<E extends Event>({ name, id, data }: Message): Update<E>[] {
  if (name === "error")
    throw parseError(data) ?? new TagstoreError("unavailable", `the subscription ended with ${data}`);
  if (name !== "caught-up" && name !== "checkpoint") return [];
  return [{ events: [], position: JSON.parse(data).position, cursor: id, caughtUp: name === "caught-up" }];
}

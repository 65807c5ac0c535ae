// Calls that the cluster refuses as unavailable must not stop the calls that it can serve.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

const UNAVAILABLE_PREFIX = "no-quorum-";
const events = [{ type: "Sold", tags: ["available"] }];

/** Answers a request that has a key with UNAVAILABLE_PREFIX itself: such calls fail, and the others succeed. */
const refuseKeys: typeof fetch = async (url, init) => {
  const body = String(init?.body);
  if (!body.includes(UNAVAILABLE_PREFIX)) return fetch(url, init);
  const error = { code: "unavailable" };
  if (String(url).endsWith("/append")) return Response.json({ error }, { status: 503 });
  const result = { firstPosition: 1, lastPosition: 1 };
  const encodeAnswer = (line: string, index: number) =>
    JSON.stringify(line.includes(UNAVAILABLE_PREFIX) ? { index, error } : { index, result }) + "\n";
  return new Response(body.split("\n").map(encodeAnswer).join(""));
};

async function assertLastCallSucceedsFirst(sendCall: (key: string, signal?: AbortSignal) => Promise<unknown>) {
  const controller = new AbortController();
  const refusedCalls = Array.from({ length: 9000 }, (_, index) =>
    sendCall(UNAVAILABLE_PREFIX + index, controller.signal).catch(() => "failed"),
  );
  const lastCall = sendCall(crypto.randomUUID(), controller.signal).then(() => "succeeded");
  const firstOutcome = await Promise.race([lastCall, ...refusedCalls]).finally(() => controller.abort());
  await Promise.all(refusedCalls);
  assert.equal(firstOutcome, "succeeded");
}

test("an append does not wait for the resends of unavailable ones", async () => {
  const client = createClient<Event>(0, { fetch: refuseKeys });
  await assertLastCallSucceedsFirst((idempotencyKey, signal) => client.append({ events, idempotencyKey }, { signal }));
});

test("a command does not wait for the resends of unavailable ones", async (context) => {
  const client = createClient<Event>(0, { fetch: refuseKeys });
  const fold = client.defineFold({ initialState: 0, evolve: (count: number) => count + 1 });
  const decider = {
    name: "sell",
    folds: { fold },
    query: () => [fold.select("available")],
    decide: () => ({ events, result: 0 }),
  };
  const handle = await closeAfter(context, client.register(client.defineDecider(decider)));
  await assertLastCallSucceedsFirst((idempotencyKey, signal) => handle.decide({}, { idempotencyKey, signal }));
});

test("a command on totals does not wait for the resends of unavailable ones", async () => {
  const client = createClient<Event>(0, { fetch: refuseKeys });
  const query = () => [client.defineTotal({}).select("available")];
  const decider = client.defineDecider({ name: "sell", query, decide: () => ({ events, result: 0 }) });
  await assertLastCallSucceedsFirst((idempotencyKey, signal) => client.decide(decider, {}, { idempotencyKey, signal }));
});

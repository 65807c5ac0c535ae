// A code that means "did not commit" comes only from the answer to the call itself.

import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { Client, TagstoreError, type Event } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

const events = [{ type: "Sold", tags: ["aborted"] }];
const endpoints = ["http://unused.invalid"];
const connectError = Object.assign(new Error("refused"), { syscall: "connect" });

const REASONS: Record<string, unknown> = {
  conflict: new TagstoreError("conflict", "of another call"),
  limit_exceeded: new TagstoreError("limit_exceeded", "of another call"),
  decider_failed: new TagstoreError("decider_failed", "of another call"),
  fenced: new TagstoreError("fenced", "of another call"),
  unavailable: new TagstoreError("unavailable", "of another call"),
  "a connect error": connectError,
  "a symbol": Symbol("shutdown"),
  "an object without a prototype": Object.create(null),
};

for (const [name, reason] of Object.entries(REASONS)) {
  test(`a call that commits and is aborted with ${name} has an unknown outcome`, async (context) => {
    let controller = new AbortController();
    const abortAfterCommit: typeof fetch = async (url, init) => {
      const response = await fetch(url, init);
      if (!/\/(append|commands)/.test(String(url))) return response;
      assert.match(await response.text(), /firstPosition/);
      controller.abort(reason);
      throw init!.signal!.reason;
    };
    const client = createClient<Event>(0, { fetch: abortAfterCommit });
    const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    const decide = () => ({ events, result: null });
    const registration = client.register({ name, folds: { count }, query: () => [count.select("aborted")], decide });
    const handle = await closeAfter(context, registration);
    const decider = { query: { items: [{ tags: ["aborted"] }] }, initialState: 0, evolve: () => 0, decide };
    for (const startCall of [
      () => client.append({ events }, controller),
      () => client.decide(decider, controller),
      () => handle.decide(null, controller),
    ]) {
      controller = new AbortController();
      const error: any = await startCall().catch((error: unknown) => error);
      assert.equal(error.code, "outcome_unknown", String(startCall));
      assert.ok(error.request ?? error.idempotencyKey);
    }
  });
}

test("a refusal that a custom fetch throws is not that of the append", async () => {
  const client = new Client({ endpoints, retryTimeoutMs: 0, fetch: () => Promise.reject(REASONS.conflict) });
  await assert.rejects(client.append({ events }), { code: "outcome_unknown" });
});

test("a call passes only the fence whose age it has compared", async () => {
  const sentTokens: string[] = [];
  const answerAppend: typeof fetch = async (_url, init) => {
    const { idempotencyKey, fenceToken } = JSON.parse(String(init!.body));
    if (idempotencyKey === "fenced" && sentTokens.push(fenceToken) === 1) {
      await client.append({ events });
      return Response.json({ error: { code: "fenced", fenceToken: "7.3", fenceAgeMs: 3_600_000 } }, { status: 409 });
    }
    return Response.json({ firstPosition: 20, lastPosition: 20 });
  };
  const client = new Client({ endpoints, fetch: answerAppend, attemptTimeoutMs: 60_000 });
  await client.append({ events, idempotencyKey: "fenced" });
  assert.deepEqual(sentTokens, ["0.1", "7.3"]);
});

test("calls that share a signal share one listener, and all end at its abort", async () => {
  const controller = new AbortController();
  const waitForAbort: typeof fetch = (_url, init) =>
    new Promise((_resolve, reject) => init!.signal!.addEventListener("abort", reject));
  const client = new Client({ endpoints, fetch: waitForAbort, attemptTimeoutMs: 60_000 });
  const calls = Array.from({ length: 5000 }, () => client.append({ events }, controller).catch(({ name }) => name));
  await new Promise(setImmediate);
  const listenerCount = getEventListeners(controller.signal, "abort").length;
  controller.abort();
  assert.equal((await Promise.all(calls)).filter((name) => name === "AbortError").length, 5000 - 4096);
  assert.deepEqual([listenerCount, getEventListeners(controller.signal, "abort").length], [1, 0]);
});

test("a subscription that gets only empty responses fails at the retry timeout", async () => {
  const controller = new AbortController();
  let requestCount = 0;
  const answerNothing = async () => (++requestCount > 3 && controller.abort(), new Response(""));
  const client = new Client({ endpoints, fetch: answerNothing, retryTimeoutMs: 0 });
  await assert.rejects(client.subscribe({}, controller).next(), { code: "unavailable" });
});

test("an exception of query is decider_failed", async (context) => {
  const client = createClient<Event>();
  const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const query = () => assert.fail("the show is unknown");
  const registration = client.register({ name: "throwing", folds: { count }, query, decide: () => ({ result: 0 }) });
  const handle = await closeAfter(context, registration);
  for (const options of [{}, { idempotencyKey: "throwing" }])
    await assert.rejects(handle.decide(null, options), { code: "decider_failed", message: /the show is unknown/ });
});

test("a worker reports a refused registration once, and continues when it is accepted again", async (context) => {
  const warn = context.mock.method(console, "warn", () => {});
  const connection = new AbortController();
  let registrationCount = 0;
  const { promise: isRegisteredAgain, resolve } = createDeferred();
  const refuseRegistrations: typeof fetch = async (url, init) => {
    if (!String(url).endsWith("/v1/workers")) return fetch(url, init);
    if (++registrationCount === 1) return fetch(url, { ...init, signal: connection.signal });
    if (registrationCount <= 3) return Response.json({ error: { code: "unauthenticated" } }, { status: 401 });
    resolve();
    return fetch(url, init);
  };
  const client = createClient<Event>(0, { fetch: refuseRegistrations });
  const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const query = () => [count.select("revoked")];
  const registration = client.register({ name: "revoked", folds: { count }, query, decide: () => ({ result: 1 }) });
  const handle = await closeAfter(context, registration);
  connection.abort();
  await isRegisteredAgain;
  assert.equal((await handle.decide(null)).result, 1);
  assert.equal(warn.mock.callCount(), 1);
  assert.match(warn.mock.calls[0]!.arguments[0], /"revoked".*unauthenticated/);
});

function createDeferred() {
  let resolve!: () => void;
  const promise = new Promise<void>((resolvePromise) => (resolve = resolvePromise));
  return { promise, resolve };
}

for (const result of ["opened", undefined]) {
  test(`a command whose query fails reports the key of a plain append with result ${result} as reused`, async (context) => {
    const [client, idempotencyKey] = [createClient<Event>(), crypto.randomUUID()];
    const fold = client.defineFold({ initialState: 0, evolve: (count: number) => count + 1 });
    const query = () => assert.fail("the command is invalid");
    const decider = { name: idempotencyKey, folds: { fold }, query, decide: () => ({ events, result: 0 }) };
    const handle = await closeAfter(context, client.register(client.defineDecider(decider)));
    const { firstPosition } = await client.append({ events, idempotencyKey, result });
    const expected = { code: "idempotency_key_reused", position: firstPosition };
    await assert.rejects(handle.decide({}, { idempotencyKey }), expected);
  });
}

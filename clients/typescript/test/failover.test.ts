// Endpoints that refuse, stay silent or lack a partition.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { Client, type Event } from "@wildgate/tagstore";
import { cluster, createClient } from "./workers.js";

const OPTIONS = { attemptTimeoutMs: 60_000, subscriptionIdleTimeoutMs: 60_000 };
/** Only the tests' own fetch functions answer these. */
const [FIRST, SECOND] = ["http://first.invalid", "http://second.invalid"];
const events = [{ type: "Sold" }];

function createStream(position: number, status = 200): Response {
  return new Response(`event: caught-up\nid: ${position}@a\ndata: {"position":${position}}\n\n`, { status });
}

async function takeUpdates(client: Client<Event>, count: number): Promise<void> {
  for await (const _ of client.subscribe()) if (--count === 0) return;
}

function definePurchase(client: Client<Event>) {
  const soldCount = client.defineFold({ types: ["Sold"], initialState: 0, evolve: (count: number) => count + 1 });
  return client.defineDecider({
    name: "purchase",
    query: (tags: string[]) => tags.map((tag) => soldCount.select(tag)),
    decide: (tags, counts) => ({ events: [{ type: "Sold", tags }], result: counts.reduce((a, b) => a + b) }),
  });
}

for (const code of ["unauthenticated", "cluster_changed"]) {
  test(`a client leaves an endpoint that answers ${code}`, async () => {
    const refuseAtFirst: typeof fetch = async (url, init) => {
      if (String(url).startsWith(FIRST)) return Response.json({ error: { code } }, { status: 401 });
      return String(url).startsWith(SECOND) ? new Response("", { status: 502 }) : fetch(url, init);
    };
    const connect = (endpoints: string[]) => createClient<Event>(0, { ...OPTIONS, endpoints, fetch: refuseAtFirst });
    const client = connect([FIRST, ...cluster.endpoints]);
    await takeUpdates(client, 1);
    await client.append({ events });
    // The refusal is the answer also while another endpoint is down.
    for (const other of [FIRST, SECOND]) {
      await assert.rejects(connect([FIRST, other]).head(), { code });
      await assert.rejects(takeUpdates(connect([FIRST, other]), 1), { code });
    }
  });
}

test("a subscription tries each endpoint despite its retry timeout", async () => {
  const answerRequest: typeof fetch = async (url) => createStream(1, String(url).startsWith(FIRST) ? 504 : 200);
  await takeUpdates(new Client({ ...OPTIONS, endpoints: [FIRST, SECOND], fetch: answerRequest, retryTimeoutMs: 0 }), 1);
});

test("a subscription outlasts an outage after one refusal of a proxy", async () => {
  const responses = [200, 404, 502, 200].map((status, index) => createStream(index + 1, status));
  const options = { ...OPTIONS, endpoints: [FIRST], retryTimeoutMs: 0 };
  await takeUpdates(new Client({ ...options, fetch: async () => responses.shift()! }), 2);
});

test("erase leaves a silent endpoint, and awaits a live one", async () => {
  let probeCount = 0;
  let finishErasure: () => void;
  const answerRequest: typeof fetch = (url, init) =>
    new Promise((resolve, reject) => {
      init!.signal!.addEventListener("abort", reject);
      if (url === `${SECOND}/v1/erase`) finishErasure = () => resolve(Response.json({ eventCount: 1 }));
      if (url !== `${SECOND}/healthz`) return;
      if (++probeCount >= 3) finishErasure();
      resolve(new Response("", { status: 404 }));
    });
  const options = { endpoints: [FIRST, SECOND], fetch: answerRequest, attemptTimeoutMs: 50, retryTimeoutMs: 60_000 };
  const request = { query: { items: [{ tags: ["customer"] }] } };
  assert.equal((await new Client(options).erase(request, { signal: AbortSignal.timeout(60_000) })).eventCount, 1);
});

test("a command on a lost partition does not block its fold, and decides again when it is overtaken", async () => {
  let hasQuorum = false;
  let onRefusal: () => void;
  const firstRefusal = new Promise<void>((resolve) => (onRefusal = resolve));
  const refuseLostKey: typeof fetch = async (url, init) => {
    if (hasQuorum || !String(init?.body).includes("lost-key")) return fetch(url, init);
    onRefusal();
    // The other calls of a batch are resent.
    return Response.json({ error: { code: "unavailable" } }, { status: 503 });
  };
  const client = createClient<Event>(0, { ...OPTIONS, fetch: refuseLostKey });
  const purchase = definePurchase(client);
  const first = client.decide(purchase, ["overtaken"], { idempotencyKey: "lost-key" });
  await firstRefusal;
  assert.equal((await client.decide(purchase, ["overtaken"])).result, 0);
  hasQuorum = true;
  assert.equal((await first).result, 1);
  assert.equal((await client.decide(purchase, ["overtaken"])).result, 2);
});

test("a command refreshes all its outdated folds together", async () => {
  const client = createClient<Event>(0, OPTIONS);
  const purchase = definePurchase(client);
  const seats = Array.from({ length: 40 }, (_, index) => `seat:${index}`);
  for (const seat of seats) {
    await client.decide(purchase, [seat]);
    await client.append({ events: [{ type: "Sold", tags: [seat] }] });
  }
  const { result, executionCount } = await client.decide(purchase, seats);
  assert.deepEqual([result, executionCount], [80, 3]);
});

test("an upload outlasts the attempt timeout only while its endpoint answers", async (context) => {
  for (const isPaused of [false, true]) {
    let probeCount = 0;
    let finishUpload: (() => void) | undefined;
    const server = createServer((request, response) => {
      if (request.method === "POST")
        finishUpload = () => request.resume().on("end", () => response.end('{"firstPosition":1,"lastPosition":1}'));
      else if (isPaused) probeCount++;
      // The second probe follows the attempt timeout.
      else if ((response.end(), ++probeCount === 2)) finishUpload!();
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => server.close().closeAllConnections());
    const endpoints = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
    const client = new Client<Event>({ endpoints, attemptTimeoutMs: isPaused ? 100 : 3000, retryTimeoutMs: 0 });
    const append = client.append({ events: [{ type: "Uploaded", data: "x".repeat(1_000_000) }] });
    if (isPaused) await assert.rejects(append, { code: "outcome_unknown", message: /no response within 100 ms/ });
    else assert.equal((await append).lastPosition, 1);
    assert.ok(!isPaused || probeCount <= 1, "an unanswered probe must end the upload");
  }
});

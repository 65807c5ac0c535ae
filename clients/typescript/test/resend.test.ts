// Scripts the answers to consecutive sends, for sequences that a real cluster produces rarely.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import { connect, type AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client, TagstoreError } from "@wildgate/tagstore";

type Responder = (response: ServerResponse) => void;

const request = {
  events: [{ type: "Sold", tags: ["a"] }],
  limits: [{ item: { tags: ["a"] }, maxCount: 5, maxQuantity: 5 }],
};
const dropConnection: Responder = (response) => response.destroy();

function createResponder(status: number, body: string): Responder {
  return (response) => response.writeHead(status).end(body);
}

function createRefusal(code: string, details = {}): Responder {
  return createResponder(400, JSON.stringify({ error: { code, message: "scripted", ...details } }));
}

async function startServer(context: TestContext, responders: Responder[]) {
  const received: { url?: string; body: string }[] = [];
  const server = createServer(async (incoming, response) => {
    received.push({ url: incoming.url, body: await text(incoming) });
    responders[received.length - 1]!(response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  const endpoints = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
  return { client: new Client({ endpoints }), received, server, endpoints };
}

const firstAnswers: [name: string, responder: Responder, isInDoubt: boolean][] = [
  ["a lost connection", dropConnection, true],
  ["a proxy error", createResponder(503, "<h1>Service Unavailable</h1>"), true],
  ["a truncated success", createResponder(200, '{"firstPosition":'), true],
  ["outcome_unknown", createRefusal("outcome_unknown"), true],
  ["unavailable", createRefusal("unavailable"), false],
];
const finalRefusals: [code: string, details: object, isPermanent: boolean][] = [
  ["conflict", {}, true],
  ["idempotency_key_reused", {}, true],
  ["limit_exceeded", { limitIndex: 0, total: { count: 6, quantity: 1 } }, true],
  ["limit_exceeded", { limitIndex: 0, total: { count: 5, quantity: 6 } }, true],
  ["invalid_argument", {}, false],
  ["unauthenticated", {}, false],
  ["overloaded", { retryAfterMs: 60_000 }, false],
];
for (const [name, responder, isInDoubt] of firstAnswers) {
  test(`refusals after ${name}`, async (context) => {
    for (const [code, details, isPermanent] of finalRefusals) {
      const { client, received } = await startServer(context, [
        responder,
        createRefusal("overloaded"),
        createRefusal(code, details),
      ]);
      await assert.rejects(client.append(request), { code: isInDoubt && !isPermanent ? "outcome_unknown" : code });
      assert.deepEqual(received, Array(3).fill(received[0]));
    }
  });
}

test("a generated key is replaced only after its fence", async (context) => {
  for (const idempotencyKey of [undefined, "order"]) {
    const { client, received } = await startServer(context, [
      dropConnection,
      createRefusal("unavailable"),
      createRefusal("unavailable", { hasFencedKey: true }),
      createRefusal("read_only"),
    ]);
    const code = idempotencyKey ? "outcome_unknown" : "read_only";
    await assert.rejects(client.append({ ...request, idempotencyKey }), { code });
    const keys = received.map(({ body }) => JSON.parse(body).idempotencyKey);
    assert.deepEqual(
      keys.map((key) => key === keys[0]),
      [true, true, true, !!idempotencyKey],
    );
  }
});

test("an abort in flight is an unknown outcome that carries the request to resend", async (context) => {
  const controller = new AbortController();
  const result = { firstPosition: 1, lastPosition: 1, duplicate: true };
  const { client, received } = await startServer(context, [
    () => controller.abort(),
    createResponder(200, JSON.stringify(result)),
  ]);
  const error = await client.append(request, controller).catch((error: unknown) => error);
  assert.ok(error instanceof TagstoreError && error.request?.idempotencyKey);
  assert.equal(error.code, "outcome_unknown");
  assert.deepEqual(await client.append(error.request), result);
  const [first, second] = received.map(({ body }) => JSON.parse(body));
  assert.deepEqual({ ...second, isNewKey: true, callId: first.callId }, first);
});

test("a call passes a fence only if that is older", async (context) => {
  const createFence = (fenceAgeMs: number) => createRefusal("fenced", { fenceToken: "7.3", fenceAgeMs });
  const responders = [
    dropConnection,
    ...Array(3).fill(createFence(0)),
    createFence(60_000),
    createResponder(200, "{}"),
  ];
  const { client, endpoints, received } = await startServer(context, responders);
  await assert.rejects(client.append({ ...request, idempotencyKey: "key" }), { code: "fenced" });
  await new Client({ endpoints }).append({ ...request, idempotencyKey: "key" });
  assert.deepEqual(
    received.map(({ body }) => JSON.parse(body).fenceToken),
    [...Array(5).fill("0.1"), "7.3"],
  );
  assert.equal(new Set(received.map(({ body }) => JSON.parse(body).callId)).size, 2);
});

test("a fence that may not be another call's ends the call as unavailable", async (context) => {
  for (const details of [
    { fenceAgeMs: 0, isFenceAssumed: true },
    { fenceAgeMs: 60_000, hasEqualCallId: true },
  ]) {
    const fence = createRefusal("fenced", { fenceToken: "7.3", ...details });
    const { client, received } = await startServer(context, Array(3).fill(fence));
    await assert.rejects(client.append({ ...request, idempotencyKey: "key" }), { code: "unavailable" });
    assert.deepEqual(
      received.map(({ body }) => JSON.parse(body).fenceToken),
      Array(3).fill("0.1"),
    );
  }
});

test("calls are numbered within the scope that the cluster has issued", async () => {
  const sent: unknown[] = [];
  const respond = async (_: unknown, init?: RequestInit) => {
    const { callScope, callId } = JSON.parse(String(init?.body));
    const isAsking = new Headers(init?.headers).has("Tagstore-Call-Scope");
    sent.push(callScope ? [isAsking, callScope, callId] : [isAsking]);
    return new Response("{}", { headers: isAsking ? { "Tagstore-Call-Scope": "18446744073709551615" } : {} });
  };
  const client = new Client({ endpoints: ["http://gateway.invalid"], fetch: respond });
  for (let count = 0; count < 3; count++) await client.append(request);
  assert.deepEqual(sent, [[true], [false, "18446744073709551615", 1], [false, "18446744073709551615", 2]]);
});

test("a refused connection is a definite failure", async (context) => {
  const { server } = await startServer(context, []);
  // The local port of a connection refuses others, and unlike that of a closed server, no other test can get it.
  const socket = connect({
    host: "127.0.0.1",
    port: (server.address() as AddressInfo).port,
    localAddress: "127.0.0.1",
  });
  await once(socket, "connect");
  context.after(() => socket.on("error", () => {}).destroy());
  const client = new Client({ endpoints: [`http://127.0.0.1:${socket.localPort}`], retryTimeoutMs: 0 });
  await assert.rejects(client.append(request), { code: "unavailable" });
  await assert.rejects(client.subscribe().next(), { code: "unavailable" });
});

const committed = { firstPosition: 1, lastPosition: 1, duplicate: false };

function encodeAnswers(...answers: object[]): string {
  return answers.map((answer) => JSON.stringify(answer) + "\n").join("");
}

test("a truncated batch leaves only its unanswered appends in doubt", async (context) => {
  const answers = encodeAnswers({ index: 2, error: { code: "overloaded" } }, { index: 0, result: committed });
  const { endpoints } = await startServer(context, [createResponder(200, answers + '{"index":1,"result":{"firstPo')]);
  const client = new Client({ endpoints, retryTimeoutMs: 0 });
  const calls = [client.append(request), client.append(request), client.append(request), client.read()];
  assert.deepEqual(await Promise.all(calls.map((call) => call.catch(({ code }) => code))), [
    committed,
    "outcome_unknown",
    "overloaded",
    "unavailable",
  ]);
});

test("an abort ends one call of a batch, and is definite before the send", async (context) => {
  const [beforeSend, inFlight] = [new AbortController(), new AbortController()];
  const { client, received } = await startServer(context, [
    (response) => {
      inFlight.abort();
      response.end(encodeAnswers({ index: 0, result: committed }, { index: 1, result: committed }));
    },
  ]);
  const outcomes = Promise.all([
    assert.rejects(client.append(request, beforeSend), { name: "AbortError" }),
    assert.rejects(client.append(request, inFlight), { code: "outcome_unknown" }),
    client.append(request),
  ]);
  beforeSend.abort();
  assert.deepEqual((await outcomes)[2], committed);
  assert.equal(received[0]!.body.split("\n").length, 2);
});

test("the refusal of a batch is that of each of its calls", async (context) => {
  const { client, received } = await startServer(context, [createRefusal("invalid_argument")]);
  await Promise.all([0, 1].map(() => assert.rejects(client.append(request), { code: "invalid_argument" })));
  assert.equal(received.length, 1);
});

test("a truncated read is repeated", async (context) => {
  const { client } = await startServer(context, [
    createResponder(200, '{"events":['),
    createResponder(200, '{"events":[],"position":7}'),
  ]);
  assert.deepEqual(await client.read(), { events: [], position: 7, clusterId: "" });
});

test("a subscription resumes after its last complete message and reports caughtUp once", async (context) => {
  const { client, received } = await startServer(context, [
    createResponder(
      200,
      'id: 1@c\ndata: {"position":1}\n\nevent: caught-up\nid: 2@c\ndata: {"position":2}\n\nid: 3@c\ndata: {"position":3}\n',
    ),
    createResponder(
      200,
      'id: 3@c\ndata: {"position":3}\n\nevent: caught-up\nid: 3@c\ndata: {"position":3}\n\nevent: checkpoint\nid: 9@c\ndata: {"position":9}\n\n',
    ),
    createResponder(200, 'event: error\ndata: {"error":{"code":"unavailable","message":"shutdown"}}\n\n'),
    createRefusal("unauthenticated"),
  ]);
  const updates: unknown[] = [];
  const consumeUpdates = async () => {
    for await (const { events, position, caughtUp } of client.subscribe())
      updates.push([events.length, position, caughtUp]);
  };
  await assert.rejects(consumeUpdates, { code: "unauthenticated" });
  assert.deepEqual(updates, [
    [1, 1, false],
    [0, 2, true],
    [1, 3, false],
    [0, 9, false],
  ]);
  assert.deepEqual(
    received.map(({ body }) => JSON.parse(body).after),
    ["0", "2@c", "9@c", "9@c"],
  );
});

test("an update has whole appends, and a stream that ends inside one resumes before it", async (context) => {
  const formatEvent = (position: number, endsAppend: boolean) =>
    `id: ${position}@c\ndata: ${JSON.stringify({ position, endsAppend })}\n\n`;
  const { client, received } = await startServer(context, [
    createResponder(200, formatEvent(1, false) + formatEvent(2, true) + formatEvent(3, false)),
    createResponder(200, formatEvent(3, false) + formatEvent(4, true)),
    createRefusal("unauthenticated"),
  ]);
  const updates: unknown[] = [];
  const consumeUpdates = async () => {
    for await (const { events, cursor } of client.subscribe()) updates.push([events, cursor]);
  };
  await assert.rejects(consumeUpdates, { code: "unauthenticated" });
  assert.deepEqual(updates, [
    [[{ position: 1 }, { position: 2 }], "2@c"],
    [[{ position: 3 }, { position: 4 }], "4@c"],
  ]);
  assert.deepEqual(
    received.map(({ body }) => JSON.parse(body).after),
    ["0", "2@c", "4@c"],
  );
});

test("the part of a burst that cannot be sent in time is refused without being sent", async () => {
  let sentCount = 0;
  const answerNothing: typeof fetch = async (_url, init) => {
    if (init!.method === "POST") sentCount += String(init!.body).split("\n").length;
    await once(init!.signal!, "abort");
    await new Promise((resolve) => setTimeout(resolve, 10));
    throw init!.signal!.reason;
  };
  const options = { fetch: answerNothing, attemptTimeoutMs: 10, retryTimeoutMs: 0 };
  const client = new Client({ endpoints: ["http://unused.invalid"], ...options });
  const appends = Array.from({ length: 7000 }, () => client.append(request).catch((error) => error.code));
  const codes = await Promise.all(appends);
  assert.equal(sentCount, 4096);
  assert.deepEqual(new Set(codes.slice(sentCount)), new Set(["overloaded"]));
});

test("a stalled response times out, also after garbage collections", async (context) => {
  setFlagsFromString("--expose-gc");
  const collections = setInterval(runInNewContext("() => gc()"), 20);
  context.after(() => clearInterval(collections));
  const { endpoints } = await startServer(context, [(response) => response.write("{")]);
  const client = new Client({ endpoints, attemptTimeoutMs: 300, retryTimeoutMs: 0 });
  await assert.rejects(client.append(request), { code: "outcome_unknown", message: /no response within 300 ms/ });
});

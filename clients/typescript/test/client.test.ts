import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client, type ClientOptions, type Event } from "@wildgate/tagstore";
import { Cluster, TOKENS, waitUntil } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

function createClient<E extends Event = Event>(options: Partial<ClientOptions> = {}) {
  return new Client<E>({ endpoints: cluster.endpoints, token: TOKENS.admin, retryTimeoutMs: 60_000, ...options });
}

function selectTag(tag: string) {
  return { items: [{ tags: [tag] }] };
}

test("events round-trip through read and subscribe", async () => {
  const client = createClient();
  const tags = ["round trip &?#é"];
  const query = { items: [{ tags }] };
  const events = [
    { type: "Json", tags, data: { text: "€\n\ndata: 😀".repeat(20_000) }, metadata: { trace: "1" }, quantity: -3 },
    { type: "Binary", tags, data: new Uint8Array(1 << 20).map((_, index) => index) },
    { type: "Null", tags, data: null },
    { type: "Empty", tags },
  ];
  const { firstPosition, lastPosition } = await client.append({ events });
  const result = await client.read({ query });
  assert.deepEqual(
    result.events.map(({ position, timestamp, ...event }) => event),
    events.map((event) => ({ ...event, historyId: client.clusterId })),
  );
  assert.equal(result.position, lastPosition);
  assert.equal(await client.head(), firstPosition + 3);
  assert.deepEqual((await client.read({ query, backwards: true, before: lastPosition, limit: 1 })).events, [
    result.events[2],
  ]);

  const delivered = [];
  for await (const update of client.subscribe({ query })) {
    delivered.push(...update.events);
    if (update.caughtUp) break;
  }
  assert.deepEqual(delivered, result.events);
});

test("the members of a group share a query", async () => {
  const client = createClient();
  const query = selectTag("shared");
  // The CRC-32 of "show:4" is even. Those of "show:1" and "shared" are odd.
  const events = [["show:1"], ["show:4"], []].map((tags) => ({ type: "Sold", tags: ["shared", ...tags] }));
  const { firstPosition } = await client.append({ events });
  for (const [memberIndex, expected] of [[1], [0, 2]].entries()) {
    const request = { query, group: { tagPrefix: "show:", memberCount: 2, memberIndex } };
    const delivered = [];
    for await (const update of client.subscribe(request)) {
      delivered.push(...update.events);
      if (update.caughtUp) break;
    }
    assert.deepEqual(
      delivered.map(({ position }) => position - firstPosition),
      expected,
    );
    assert.deepEqual((await client.read(request)).events, delivered);
  }
});

test("conditions and idempotency keys give typed errors", async () => {
  const client = createClient();
  const request = { events: [{ type: "Sold", tags: ["seat"] }], condition: { failIfEventsMatch: selectTag("seat") } };
  const result = await client.append({ ...request, idempotencyKey: "order" });
  assert.deepEqual(await client.append({ ...request, idempotencyKey: "order" }), { ...result, duplicate: true });
  await assert.rejects(client.append(request), {
    name: "TagstoreError",
    code: "conflict",
    position: result.firstPosition,
  });
  await assert.rejects(client.append({ events: [{ type: "Other" }], idempotencyKey: "order" }), {
    code: "idempotency_key_reused",
  });
});

test("a repeated key reports the original append and its result", async () => {
  const client = createClient();
  const idempotencyKey = "order-with-result";
  const sell = (seat: string, trace: string) =>
    client.append({
      idempotencyKey,
      events: [{ type: "Ordered", data: seat, metadata: { trace } }],
      result: { trace },
    });
  assert.deepEqual(await client.lookupKey(idempotencyKey), { committed: false });
  const { firstPosition, lastPosition } = await sell("A1", "first");
  assert.deepEqual(await sell("A1", "second"), { firstPosition, lastPosition, duplicate: true });
  await assert.rejects(sell("A2", "first"), { code: "idempotency_key_reused", position: firstPosition, lastPosition });
  const expected = { committed: true, firstPosition, lastPosition, result: { trace: "first" } };
  assert.deepEqual(await client.lookupKey(idempotencyKey), expected);
});

test("concurrent appends reach a limit exactly", async () => {
  const client = createClient();
  const item = { tags: ["limited"] };
  const request = { events: [{ type: "Sold", ...item, quantity: 2 }], limits: [{ item, maxQuantity: 10 }] };
  const outcomes = await Promise.allSettled(Array.from({ length: 20 }, () => client.append(request)));
  assert.equal(outcomes.filter(({ status }) => status === "fulfilled").length, 5);
  assert.deepEqual((await client.count({ items: [item] })).totals, [{ count: 5, quantity: 10 }]);
  await assert.rejects(client.append(request), {
    code: "limit_exceeded",
    limitIndex: 0,
    total: { count: 6, quantity: 12 },
  });
});

test("concurrent calls share requests and keep their own outcomes", async () => {
  const paths: string[] = [];
  let hasFailure = false;
  const sentKeys = new Set<string>();
  const client = createClient({
    attemptTimeoutMs: 60_000,
    async fetch(url, init) {
      // A slow cluster answers with transient errors. The resends that follow one do not count.
      const keys = String(init?.body).match(/"idempotencyKey":".*?"/g);
      if (!hasFailure || !keys?.every((key) => sentKeys.has(key))) paths.push(new URL(String(url)).pathname);
      keys?.forEach((key) => sentKeys.add(key));
      const response = await fetch(url, init);
      const text = await response.text();
      hasFailure ||= /"code":"(outcome_unknown|unavailable|overloaded)"/.test(text);
      return new Response(text, response);
    },
  });
  const largeEvent = { type: "Large", tags: ["large"], data: "x".repeat(900_000) };
  await client.append({ events: Array(6).fill(largeEvent) });
  assert.deepEqual(paths.splice(0), ["/v1/append"]);

  const tags = ["batched"];
  const appends = Array.from({ length: 3000 }, (_, data) => client.append({ events: [{ type: "Sold", tags, data }] }));
  const [positions, large, empty, { totals }] = await Promise.all([
    Promise.all(appends),
    client.read({ query: selectTag("large") }),
    client.read({ query: selectTag("absent") }),
    client.count(selectTag("large")),
    assert.rejects(client.append({ events: [{ type: "Sold", tags: ["\ud800"] }] }), { code: "invalid_argument" }),
    assert.rejects(
      client.append({ events: [{ type: "Sold" }], condition: { failIfEventsMatch: selectTag("large") } }),
      {
        code: "conflict",
      },
    ),
  ]);
  assert.deepEqual([large.events.length, empty.events, totals], [6, [], [{ count: 6, quantity: 6 }]]);
  assert.ok(paths.length < 100, `${paths.length} requests`);
  const { events } = await client.read({ query: selectTag("batched") });
  assert.equal(events.length, appends.length);
  for (const { data, position } of events) assert.equal(positions[data as number]!.firstPosition, position);
});

test("concurrent decisions over several pages issue gapless numbers", async () => {
  const client = createClient<{ type: "Issued"; data: { number: number } }>();
  const query = { items: [{ types: ["Issued"] }] };
  await client.append({ events: Array.from({ length: 600 }, (_, number) => ({ type: "Issued", data: { number } })) });
  const issueNumber = () =>
    client.decide({
      query,
      initialState: 0,
      evolve: (count, event) => {
        assert.equal(event.data.number, count);
        return count + 1;
      },
      decide: (number) =>
        number < 610 ? { events: [{ type: "Issued", data: { number } }], result: true } : { result: false },
    });
  const outcomes = await Promise.all(Array.from({ length: 15 }, issueNumber));
  assert.equal(outcomes.filter(({ result }) => result).length, 10);
  assert.ok(outcomes.every(({ result, commit }) => result === (commit !== undefined)));
  assert.deepEqual(
    (await client.read({ query })).events.map(({ data }) => data.number),
    [...Array(610).keys()],
  );
});

test("a decision throws its conflict at maxExecutionCount", async () => {
  const client = createClient();
  const events = [{ type: "Changed", tags: ["contended"] }];
  const decide = async () => ({ events, result: await client.append({ events }) });
  const decider = { query: selectTag("contended"), initialState: 0, evolve: () => 0, decide };
  await assert.rejects(client.decide(decider, { maxExecutionCount: 3 }), { code: "conflict" });
  assert.equal((await client.read({ query: decider.query })).events.length, 3);
});

test("invalid input and missing rights are refused with their cause", async () => {
  const client = createClient<{ type: "Valid"; quantity?: number }>();
  const events = [{ type: "Valid" }] as const;
  const head = await client.head();
  const expectInvalid = (message: RegExp) => ({ code: "invalid_argument", message });
  assert.throws(() => createClient({ endpoints: [] }), expectInvalid(/endpoints/));
  assert.throws(() => createClient({ endpoints: [cluster.nodes[0]!.httpAddress] }), expectInvalid(/http:\/\//));
  assert.throws(() => createClient({ attemptTimeoutMs: Infinity }), expectInvalid(/attemptTimeoutMs/));
  // @ts-expect-error The type is not in the client's event union.
  await assert.rejects(client.append({ events: [{ type: "" }] }), expectInvalid(/type/));
  await assert.rejects(
    client.append({ events, limits: [{ item: { tags: ["a"] }, maxCount: NaN }] }),
    expectInvalid(/maxCount/),
  );
  await assert.rejects(client.append({ events: [{ type: "Valid", quantity: 2 ** 53 }] }), expectInvalid(/quantity/));
  await assert.rejects(client.subscribe({ query: selectTag("") }).next(), expectInvalid(/tags/));
  await assert.rejects(createClient({ token: "incorrect" }).head(), { code: "unauthenticated" });
  await assert.rejects(createClient({ token: TOKENS.read }).append({ events }), { code: "permission_denied" });
  await assert.rejects(client.append({ events }, { signal: AbortSignal.abort() }), { name: "AbortError" });
  assert.equal(await client.head(), head);
});

for (const signal of ["SIGSTOP", "SIGKILL"] as const) {
  test(`appends and a subscription continue after ${signal} of their gateway`, async (context) => {
    const client = createClient({ attemptTimeoutMs: 1000, subscriptionIdleTimeoutMs: 1000 });
    const events = [{ type: "Written", tags: [signal] }];
    await client.append({ events });
    const controller = new AbortController();
    context.after(() => {
      controller.abort();
      if (signal === "SIGSTOP") cluster.signalNode(0, "SIGCONT");
    });
    const updates = client.subscribe({ query: selectTag(signal), after: "now" }, controller);
    assert.equal((await updates.next()).value?.events.length, 0);

    const committed: number[] = [];
    const delivered: number[] = [];
    const consumeUpdates = async () => {
      for await (const update of updates) delivered.push(...update.events.map(({ position }) => position));
    };
    const writeEvents = async () => {
      for (let index = 0; index < 25; index++) {
        if (committed.push((await client.append({ events })).firstPosition) === 50) cluster.signalNode(0, signal);
      }
    };
    const consumer = consumeUpdates();
    await Promise.all(Array.from({ length: 8 }, writeEvents));
    await waitUntil("all events are delivered", () => delivered.length >= committed.length);
    controller.abort();
    await consumer;
    assert.deepEqual(
      delivered,
      committed.toSorted((a, b) => a - b),
    );
    assert.equal((await client.count(selectTag(signal))).totals[0]?.count, 1 + committed.length);
  });
}

// The store receives what the application's objects said at the call, and returns it unchanged.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event, TagstoreError } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

/** Returns an object that has each field of `value`, at any depth, as a getter of its prototype. */
function convertToGetters<Value>(value: Value): Value {
  if (Array.isArray(value)) return value.map(convertToGetters) as Value;
  if (typeof value !== "object" || value === null) return value;
  const getters = Object.entries(value).map(([name, field]) => [name, { get: () => convertToGetters(field) }]);
  return Object.create(Object.defineProperties({}, Object.fromEntries(getters)));
}

const selectTag = (tag: string) => ({ items: [{ tags: [tag] }] });

test("the getters of events, conditions, limits and queries apply", async () => {
  const client = createClient<Event>();
  const query = selectTag("getters");
  const events = [{ type: "Sold", tags: ["getters"], quantity: 3 }];
  const { firstPosition } = await client.append(convertToGetters({ events, idempotencyKey: "getters" }));
  await client.append({ events: [{ type: "Unrelated" }] });
  await assert.rejects(client.append(convertToGetters({ events, condition: { failIfEventsMatch: query } })), {
    code: "conflict",
  });
  await assert.rejects(
    client.append(convertToGetters({ events, limits: [{ item: query.items[0]!, maxQuantity: 5 }] })),
    { code: "limit_exceeded" },
  );
  assert.equal((await client.lookupKey("getters")).committed, true);
  assert.deepEqual((await client.count(convertToGetters(query))).totals, [{ count: 1, quantity: 3 }]);
  const listPositions = ({ events }: { events: { position: number }[] }) => events.map(({ position }) => position);
  assert.deepEqual(listPositions(await client.read(convertToGetters({ query }))), [firstPosition]);
  for await (const update of client.subscribe(convertToGetters({ query }))) {
    assert.deepEqual(listPositions(update), [firstPosition]);
    break;
  }
});

test("the getters of a fold and of a registered decider's decision apply", async (context) => {
  const client = createClient<Event>();
  const tags = ["decision-getters"];
  await client.append({ events: [{ type: "Unrelated", tags }] });
  const evolve = (sum: number, { quantity }: { quantity: number }) => sum + quantity;
  const total = client.defineFold(convertToGetters({ types: ["Sold"], initialState: 0, evolve }));
  const limits = [{ item: { types: ["Sold"], tags }, maxQuantity: 7 }];
  const registration = client.register({
    name: "decision-getters",
    folds: { total },
    query: () => [total.select(...tags)],
    decide: (_command, [result]) => convertToGetters({ events: [{ type: "Sold", tags, quantity: 3 }], limits, result }),
  });
  const handle = await closeAfter(context, registration);
  assert.deepEqual([(await handle.decide(null)).result, (await handle.decide(null)).result], [0, 3]);
  await assert.rejects(handle.decide(null), { code: "limit_exceeded" });
});

test("data and metadata whose fields JSON would omit are refused", async () => {
  const client = createClient<Event>();
  const fields = { seat: "A1" };
  for (const value of [convertToGetters(fields), Object.create(fields), new Error("failed")])
    for (const event of [{ data: { value } }, { metadata: value }])
      await assert.rejects(client.append({ events: [{ type: "Lossy", ...event }] }), /expected a JSON value/);
});

test("the request of an unknown outcome is the one that was sent", async () => {
  const client = createClient<Event>(0, { retryTimeoutMs: 0, fetch: () => Promise.reject(new Error("reset")) });
  const buildRequest = () => ({
    events: [
      { type: "Json", tags: ["sent"], data: { seats: [1] } },
      { type: "Binary", tags: ["sent"], data: new Uint8Array([255]) },
    ] as any[],
    condition: { failIfEventsMatch: selectTag("sent") },
    idempotencyKey: "sent",
  });
  const request = buildRequest();
  const failure = client.append(request).catch((error: TagstoreError) => error.request);
  request.events[0].data.seats.push(2);
  request.events[1].data[0] = 0;
  request.events.pop();
  request.condition.failIfEventsMatch.items[0]!.tags[0] = "changed";
  assert.deepEqual(await failure, buildRequest());
});

test("the condition of Client.decide is the query that it has read", async () => {
  const client = createClient<Event>();
  const query = selectTag("reused-query");
  const events = [{ type: "Sold", tags: ["reused-query"] }];
  const { result } = await client.decide({
    query,
    initialState: false,
    evolve: () => true,
    async decide(isSold) {
      if (isSold) return { result: "taken" };
      query.items[0]!.tags[0] = "another-seat";
      await client.append({ events });
      return { events, result: "sold" };
    },
  });
  assert.equal(result, "taken");
});

test("subscribe uses its request as it was at the call", async () => {
  const client = createClient<Event>();
  await client.append({ events: ["Selected", "Other"].map((type) => ({ type, tags: [`subscription:${type}`] })) });
  const request = { query: selectTag("subscription:Selected") };
  const updates = client.subscribe(request);
  request.query.items[0]!.tags[0] = "subscription:Other";
  const types: string[] = [];
  for await (const { events, caughtUp } of updates) {
    types.push(...events.map(({ type }) => type));
    if (caughtUp) break;
  }
  assert.deepEqual(types, ["Selected"]);
  await assert.rejects(client.subscribe({ from: 0 } as {}).next(), { code: "invalid_argument" });
});

test("Client.decide uses the functions that its decider had at the call", async () => {
  const client = createClient<Event>();
  await client.append({ events: [{ type: "Sold", tags: ["reused-decider"] }] });
  const createRules = (seat: string) => ({
    evolve: () => seat,
    decide: (state: string) => ({ result: [state, seat] }),
  });
  const decider = { query: selectTag("reused-decider"), initialState: "", ...createRules("A1") };
  const outcome = client.decide(decider);
  Object.assign(decider, createRules("A2"));
  assert.deepEqual((await outcome).result, ["A1", "A1"]);
});

test("every 64-bit ID is read with its value and its text", async () => {
  const client = createClient<Event>();
  const ids = Array.from({ length: 1000 }, (_, index) => 9_000_000_000_000_000_000n + BigInt(index * 50));
  await client.append({ events: [{ type: "Ids", tags: ["ids"], data: new TextEncoder().encode(`[${ids}]`) }] });
  const actual = (await client.read({ query: selectTag("ids") })).events[0]!.data as (number | bigint)[];
  assert.deepEqual([actual.map(BigInt), actual.map(String)], [ids, ids.map(String)]);
});

test("a large number stays that number in data, commands, states and results", async (context) => {
  const client = createClient<Event>();
  const numbers = [2 ** 60, -(2 ** 62), 1_799_448_000_123 * 1e6, 2 ** 53, 1e20, 1e21];
  const last = client.defineFold({ initialState: null as unknown, evolve: (_state, { data }) => data });
  const registerEcho = (name: string) =>
    client.register(
      client.defineDecider({
        name,
        folds: { last },
        query: (_data: number[]) => [last.select("numbers")],
        decide: (data, [state]) => ({ events: [{ type: "Numbers", tags: ["numbers"], data }], result: [data, state] }),
      }),
    );
  await (await closeAfter(context, registerEcho("writer"))).decide(numbers);
  const reader = await closeAfter(context, registerEcho("reader"));
  assert.deepEqual((await reader.decide(numbers)).result, [numbers, numbers]);
  assert.deepEqual((await client.read({ query: selectTag("numbers") })).events[0]!.data, numbers);
});

test("a bound beyond 2^53 is sent as an integer", async () => {
  const client = createClient<Event>();
  const query = selectTag("bound");
  await client.append({
    events: [{ type: "Sold", tags: ["bound"] }],
    limits: [{ item: query.items[0]!, maxCount: 2 ** 62 }],
  });
  assert.equal((await client.read({ query, before: 2 ** 62 })).events.length, 1);
});

test("data at the nesting limit with a large integer is read, subscribed to and folded", async (context) => {
  const client = createClient<Event>(0, { retryTimeoutMs: 0, attemptTimeoutMs: 60_000 });
  const [depth, id, query] = [9900, 2n ** 63n - 1n, selectTag("deep")];
  const data = new TextEncoder().encode(`${"[".repeat(depth)}${id}${"]".repeat(depth)}`);
  await client.append({ events: [{ type: "Deep", tags: ["deep"], data }] });
  const getInnermost = (value: unknown) => {
    while (Array.isArray(value)) value = value[0];
    return value;
  };
  assert.equal(getInnermost((await client.read({ query })).events[0]!.data), id);
  for await (const { events } of client.subscribe({ query })) {
    assert.equal(getInnermost(events[0]!.data), id);
    break;
  }
  const last = client.defineFold({ initialState: 0 as unknown, evolve: (_state, { data }) => getInnermost(data) });
  const registration = client.register({
    name: "deep",
    folds: { last },
    query: () => [last.select("deep")],
    decide: (_command, [state]) => ({ result: getInnermost(state) === id }),
  });
  assert.equal((await (await closeAfter(context, registration)).decide(null)).result, true);
});

test("an exceeded limit with a total beyond 2^53 gives invalid_argument", async () => {
  const client = createClient<Event>();
  const tags = ["unsafe-total"];
  const limits = [{ item: { tags }, maxQuantity: Number.MAX_SAFE_INTEGER }];
  const appendQuantity = (quantity: number) => client.append({ events: [{ type: "Added", tags, quantity }], limits });
  await appendQuantity(Number.MAX_SAFE_INTEGER);
  const expected = { code: "invalid_argument", message: /safe JavaScript integer/ };
  await assert.rejects(appendQuantity(2), expected);
  // Concurrent appends share a batch.
  await Promise.all([1, 2, 3, 4].map((quantity) => assert.rejects(appendQuantity(quantity), expected)));
});

// Large states, which stay in the worker.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event, RegisterOptions } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

type Seats = Map<number, { buyer: string }>;
type Command = { show: string; action?: keyof typeof ACTIONS };

/** Each returns the type of the event. */
const ACTIONS = {
  read: (seats: Seats) => ([...seats.values()].includes(seats.get(0)!) ? "Sold" : ""),
  change: (seats: Seats) => (seats.clear(), "Sold"),
  changeSeat: (seats: Seats) => ((seats.get(0)!.buyer = "changed"), "Sold"),
  clone: (seats: Seats) => (structuredClone(seats).size === seats.size ? "Sold" : ""),
  failInEvolve: () => "Unfoldable",
  failAtGateway: () => "",
};

async function registerSeatMap(context: TestContext, name: string, options?: RegisterOptions) {
  const counts = { foldedEvents: 0, replyLength: 0, executionCount: 0, sessionCount: 0 };
  const client = createClient<Event>(0, {
    fetch(url, init) {
      if (String(url).includes("/tasks/")) counts.replyLength += String(init!.body).length;
      if (String(url).endsWith("/v1/workers")) counts.sessionCount++;
      return fetch(url, init);
    },
  });
  const seatMap = client.defineFold<Seats>({
    initialState: () => new Map(),
    evolve(seats, { type, data }) {
      counts.foldedEvents++;
      seats.set(data as number, { buyer: "original" });
      return type === "Unfoldable" ? assert.fail("it is unfoldable") : seats;
    },
  });
  const registration = client.register(
    client.defineDecider({
      name,
      folds: { seatMap },
      query: ({ show }: Command) => [seatMap.select(show), seatMap.select(show)],
      decide({ show, action }, [seats]) {
        counts.executionCount++;
        assert.equal(seats.get(0)!.buyer, "original");
        const seat = seats.size;
        return { events: [{ type: action ? ACTIONS[action](seats) : "Sold", tags: [show], data: seat }], result: seat };
      },
    }),
    options,
  );
  return { handle: await closeAfter(context, registration), counts };
}

function sellSeats(show: string, length: number) {
  return createClient<Event>().append({
    events: Array.from({ length }, (_, data) => ({ type: "Sold", tags: [show], data })),
  });
}

test("with trustsDecide, a decision on a large state costs only its events", async (context) => {
  await sellSeats("large", 4000);
  const { handle, counts } = await registerSeatMap(context, "large", { trustsDecide: true });
  await handle.decide({ show: "large" });
  counts.replyLength = 0;
  const outcomes = await Promise.all(Array.from({ length: 1000 }, () => handle.decide({ show: "large" })));
  assert.deepEqual(
    outcomes.map(({ result }) => result).sort(),
    outcomes.map((_, index) => 4001 + index),
  );
  // Each event is folded into the working state and, at any later time, into the committed one, so the count includes
  // the first decision. Further states need a stall: a new session has none, and a failed append repeats an execution.
  const [eventCount, repeatedCount] = [5001, counts.executionCount - 1001];
  const stateCount = 2 * counts.sessionCount + repeatedCount;
  assert.ok(counts.foldedEvents <= stateCount * eventCount + repeatedCount, JSON.stringify(counts));
  assert.ok(counts.replyLength <= 200 * (1000 + repeatedCount), JSON.stringify(counts));
});

test("changes by decide and failed commands leave a large state intact", async (context) => {
  await sellSeats("intact", 100);
  const { handle } = await registerSeatMap(context, "intact");
  const actions = (Object.keys(ACTIONS) as Command["action"][]).flatMap((action) => [action, undefined, action]);
  const outcomes = await Promise.all(
    actions.map((action) => handle.decide({ show: "intact", action }).catch((error) => error)),
  );
  assert.deepEqual(
    outcomes.map(({ code }) => code),
    actions.map((action) => (action?.startsWith("fail") ? "decider_failed" : undefined)),
  );
  assert.match(
    outcomes[actions.indexOf("failInEvolve")].message,
    /fold "seatMap".*unfoldable.*type "Unfoldable".*intact/,
  );
  const { events } = await createClient<Event>().read({ query: { items: [{ tags: ["intact"] }] } });
  assert.deepEqual(
    events.map(({ data }) => data),
    [...events.keys()],
  );
});

test("a state beyond maxStateBytes is dropped, and folded again", async (context) => {
  const shows = ["dropped", "retained"];
  await Promise.all(shows.map((show) => sellSeats(show, 1000)));
  const { handle, counts } = await registerSeatMap(context, "bounded", { maxStateBytes: 0 });
  await handle.decide({ show: "dropped" });
  const idleTime = performance.now() + 1500;
  await waitUntil(
    "the state is idle",
    async () => (await handle.decide({ show: "retained" }), performance.now() > idleTime),
  );
  counts.foldedEvents = 0;
  assert.equal((await handle.decide({ show: "dropped" })).result, 1001);
  assert.ok(counts.foldedEvents > 1000);
});

test("a slow fold is answered in parts", async (context) => {
  await sellSeats("slow", 300);
  const repliedCounts = new Set<number>();
  let foldedCount = 0;
  const client = createClient<Event>(0, { fetch: (url, init) => (repliedCounts.add(foldedCount), fetch(url, init)) });
  const blockThread = () => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
  const counter = client.defineFold({
    initialState: 0,
    evolve: (count) => (blockThread(), (foldedCount = Math.max(foldedCount, count + 1)), count + 1),
  });
  const registration = client.register({
    name: "slow",
    folds: { counter },
    query: () => [counter.select("slow")],
    decide: (_command, [result]) => ({ result }),
  });
  assert.equal((await (await closeAfter(context, registration)).decide(null)).result, 300);
  assert.deepEqual([...repliedCounts], [0, 64, 128, 192, 256, 300]);
});

/** Registers a decider that changes its state, whose fold blocks the thread for `eventMs` per event. */
async function registerCounter(context: TestContext, name: string, eventMs: number, fields = {}) {
  const client = createClient<Event>();
  const counts = { foldedEvents: 0 };
  const counter = client.defineFold({
    initialState: () => ({ count: 0 }),
    evolve(state) {
      if (eventMs > 0) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, eventMs);
      return (counts.foldedEvents++, state.count++, state);
    },
    ...fields,
  });
  const registration = client.register({
    name,
    folds: { counter },
    query: (_isWrite: boolean) => [counter.select(name)],
    decide: (isWrite, [state]) => ({ events: isWrite ? [{ type: "Sold", tags: [name] }] : [], result: state.count++ }),
  });
  return { handle: await closeAfter(context, registration), counts };
}

test("a slow refold is logged once with both remedies, and clone ends it", async (context) => {
  const { mock } = context.mock.method(console, "warn", () => {});
  for (const [name, fields] of Object.entries({ refolded: {}, cloned: { clone: (state: object) => ({ ...state }) } })) {
    await sellSeats(name, 1000);
    const { handle, counts } = await registerCounter(context, name, 0, fields);
    for (let count = 1000; count < 1010; count++) assert.equal((await handle.decide(true)).result, count);
    assert.equal(counts.foldedEvents > 10_000, name === "refolded");
  }
  assert.equal(mock.callCount(), 1);
  assert.match(mock.calls[0]!.arguments[0], /fold "counter" of decider "refolded".*clone.*trustsDecide/);
});

test("a state whose refold would take too long is folded anew from the log", async (context) => {
  const { mock } = context.mock.method(console, "warn", () => {});
  await sellSeats("uncached", 100);
  const { handle } = await registerCounter(context, "uncached", 5);
  const outcomes = await Promise.all([false, true, true].map((isWrite) => handle.decide(isWrite)));
  const { events } = await createClient().read({ query: { items: [{ tags: ["uncached"] }] } });
  assert.equal(events.length, 102);
  for (const { result, decidedAt } of outcomes)
    assert.equal(result, events.filter(({ position }) => position <= decidedAt).length);
  assert.match(mock.calls[0]!.arguments[0], /from the log/);
});

/** Each event seems to take 10 ms to fold. `decide` changes its states, and `evolve` fails on an event with negative data. */
async function registerSlowFold(context: TestContext, tags: string[], eventCount: number, hasWorker = true) {
  context.mock.method(console, "warn", () => {});
  const times = { foldMs: 0, repliedFoldMs: 0, maxTaskMs: 0 };
  const getTime = performance.now.bind(performance);
  context.mock.method(performance, "now", () => getTime() + times.foldMs);
  const client = createClient<Event>(0, {
    fetch(url, init) {
      times.maxTaskMs = Math.max(times.maxTaskMs, times.foldMs - times.repliedFoldMs);
      times.repliedFoldMs = times.foldMs;
      return fetch(url, init);
    },
  });
  await client.append({ events: Array.from({ length: eventCount }, () => ({ type: "Sold", tags, data: 0 })) });
  const counter = client.defineFold({
    initialState: () => ({ count: 0 }),
    evolve: (state, { data }) => (assert.ok((data as number) >= 0), (times.foldMs += 10), state.count++, state),
  });
  const registration = client.register({
    name: tags[0]!,
    folds: hasWorker ? { counter } : undefined,
    query: (_data: number) => tags.map((tag) => counter.select(tag)),
    decide: (data, states) => ({
      events: [{ type: "Sold", tags, data }],
      result: states.map((state) => state.count++),
    }),
  });
  return { handle: await closeAfter(context, registration), times };
}

for (const hasWorker of [true, false]) {
  const location = hasWorker ? "in a worker" : "in the caller";
  test(`beyond the cache ${location}, an event on which the command's own fold fails is not committed`, async (context) => {
    const { handle } = await registerSlowFold(context, [`unfoldable ${location}`], 100, hasWorker);
    for (const count of [100, 101]) {
      await assert.rejects(handle.decide(-1), { code: "decider_failed" });
      assert.deepEqual((await handle.decide(0)).result, [count]);
    }
  });

  test(`beyond the cache ${location}, an item that a query repeats has independent states`, async (context) => {
    const { handle } = await registerSlowFold(context, Array(3).fill(`repeated ${location}`), 100, hasWorker);
    for (const count of [100, 101]) assert.deepEqual((await handle.decide(0)).result, [count, count, count]);
  });
}

test("no task refolds all slow items of a query", async (context) => {
  const tags = Array.from({ length: 14 }, (_, index) => `item:${index}`);
  const { handle, times } = await registerSlowFold(context, tags, 40);
  for (const count of [40, 41, 42]) assert.deepEqual((await handle.decide(0)).result, Array(14).fill(count));
  assert.ok(times.maxTaskMs < 2500, `a task folded for ${times.maxTaskMs} ms`);
});

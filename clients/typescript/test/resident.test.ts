// Large states, which stay in the worker.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { types } from "node:util";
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
  catchChange(seats: Seats) {
    try {
      return seats.delete(0) ? "Sold" : "";
    } catch {
      return "";
    }
  },
  clone: (seats: Seats) => (structuredClone(seats).size === seats.size ? "Sold" : ""),
  failInEvolve: () => "Unfoldable",
  failAtGateway: () => "",
};

async function registerSeatMap(context: TestContext, name: string, options?: RegisterOptions) {
  const counts = { foldedEvents: 0, replyLength: 0 };
  const client = createClient<Event>(0, {
    fetch(url, init) {
      if (String(url).includes("/tasks/")) counts.replyLength += String(init!.body).length;
      return fetch(url, init);
    },
  });
  const seatMap = client.defineFold<Seats>({
    initialState: new Map(),
    evolve(seats, { type, data }) {
      counts.foldedEvents++;
      seats.set(data as number, { buyer: "original" });
      return type === "Unfoldable" ? assert.fail("it is unfoldable") : seats;
    },
  });
  const registration = client.register(
    {
      name,
      folds: { seatMap },
      query: ({ show }: Command) => [seatMap.select(show), seatMap.select(show)],
      decide({ show, action }, [seats]) {
        assert.equal(seats.get(0)!.buyer, "original");
        const seat = seats.size;
        return { events: [{ type: action ? ACTIONS[action](seats) : "Sold", tags: [show], data: seat }], result: seat };
      },
    },
    options,
  );
  return { handle: await closeAfter(context, registration), counts };
}

function sellSeats(show: string, length: number) {
  return createClient<Event>().append({
    events: Array.from({ length }, (_, data) => ({ type: "Sold", tags: [show], data })),
  });
}

test("a decision on a large state costs only its events", async (context) => {
  await sellSeats("large", 4000);
  const { handle, counts } = await registerSeatMap(context, "large");
  await handle.decide({ show: "large" });
  counts.foldedEvents = counts.replyLength = 0;
  const outcomes = await Promise.all(Array.from({ length: 1000 }, () => handle.decide({ show: "large" })));
  assert.deepEqual(
    outcomes.map(({ result }) => result).sort(),
    outcomes.map((_, index) => 4001 + index),
  );
  const executionCount = outcomes.reduce((sum, outcome) => sum + outcome.executionCount, 0);
  assert.ok(
    counts.foldedEvents <= 5 * executionCount && counts.replyLength <= 200 * executionCount,
    JSON.stringify(counts),
  );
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

test("decisions without events do not copy a large initial state", async (context) => {
  const client = createClient<Event>();
  const seenSeats = new Set<unknown>();
  const seatMap = client.defineFold({
    initialState: Array.from({ length: 1000 }, () => false),
    evolve: (seats, { data }) => ((seats[data as number] = true), seats),
  });
  const registration = client.register({
    name: "initial",
    folds: { seatMap },
    query: (seat: number) => [seatMap.select(`initial:${seat % 10}`)],
    decide(seat, [seats]) {
      if (!types.isProxy(seats)) seenSeats.add(seats);
      return { events: seat > 0 ? [] : [{ type: "Sold", tags: ["initial:0"], data: 0 }], result: seats[0] };
    },
  });
  const handle = await closeAfter(context, registration);
  const listSeenSeats = async () => {
    seenSeats.clear();
    for (let seat = 1; seat < 10; seat++) assert.equal((await handle.decide(seat)).result, false);
    return [...seenSeats].map((seats) => (seats === seatMap.initialState ? "original" : "copy"));
  };
  assert.deepEqual(await listSeenSeats(), ["original"]);
  assert.equal((await handle.decide(0)).result, false);
  // That sale has made the array a template. All items without events share one copy of it.
  assert.deepEqual(await listSeenSeats(), ["copy"]);
  assert.equal((await handle.decide(0)).result, true);
  // Command 10 reads the resident state of item 0, and has no events.
  seenSeats.clear();
  for (let index = 0; index < 10; index++) assert.equal((await handle.decide(10)).result, true);
  assert.equal(seenSeats.size, 1, "expected only the twin of the resident state, and no copy");
});

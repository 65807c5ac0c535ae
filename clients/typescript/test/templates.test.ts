// Programs that change parts of `initialState` in place, return to them, or keep large ones unchanged.

import assert from "node:assert/strict";
import { test } from "node:test";
import { testKnownBug } from "./expected_failure.js";
import { freezeDeeply } from "./programs.js";
import { countSold, createSeats, createVisitCounter, listIndexes, registerRules } from "./rules.js";

test("each reset to a spread of the initial state gives its own arrays", async (context) => {
  const initialState = { visitors: [] as string[], days: [] as string[][] };
  const museum = await registerRules(context, {
    initialState,
    evolve: (state, { data }) =>
      data ? (state.visitors.push(data), state) : { ...initialState, days: [...state.days, state.visitors] },
    observe: ([state]) => state!.days,
  });
  await museum.appendEvents("a", "ada", null, null, "bob", null);
  assert.deepEqual(await museum.getResult("a"), [["ada"], [], ["bob"]]);
});

test("a reset may return a frozen spread of the initial state", async (context) => {
  const initialState = { visitors: [] as string[] };
  const museum = await registerRules(context, {
    initialState,
    evolve: (state, { data }) => (data ? (state.visitors.push(data), state) : Object.freeze({ ...initialState })),
    observe: ([state]) => state!.visitors,
  });
  await museum.appendEvents("a", "ada", null, "bob");
  assert.deepEqual([await museum.getResult("a"), await museum.getResult("b")], [["bob"], []]);
});

for (const [description, note, symptom] of [
  ["a resident", "x".repeat(200), undefined],
  ["an encoded", "", /object is not extensible/],
] as const)
  testKnownBug(`${description} state stays frozen after a frozen reset`, symptom, async (context) => {
    const initialState = { note, codes: listIndexes(300), visitors: [] as string[] };
    const museum = await registerRules(context, {
      initialState,
      evolve(state, { data }) {
        if (data === "reset") return Object.freeze({ ...initialState });
        // Immer does not visit the children of a frozen object.
        if (data === "produce") return Object.isFrozen(state) ? state : (Object.freeze(state.visitors), state);
        return (state.visitors.push(data), state);
      },
      observe: ([state]) => [...state!.visitors],
    });
    for (const data of ["ada", "reset"]) await museum.getResult("a", { data });
    await museum.appendEvents("a", "produce", "bob");
    assert.deepEqual([await museum.getResult("a"), await museum.getResult("b")], [["bob"], []]);
  });

test("an initial array that evolve has assigned in place is distinct from that of the next reset", async (context) => {
  const initialState = { visitors: [] as string[], previousVisitors: [] as string[] };
  const museum = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "reset") return { ...initialState, previousVisitors: state.visitors };
      if (data === "clear") state.visitors = initialState.visitors;
      else state.visitors.push(data);
      return state;
    },
    observe: ([state]) => state!.previousVisitors,
  });
  await museum.appendEvents("a", "ada", "clear", "reset", "bob");
  assert.deepEqual(await museum.getResult("a"), [], "the previous day has the visitor");
});

test("a reset in place gives a writable copy of an initial array that another item has frozen", async (context) => {
  const initialState = { visitors: [] as string[] };
  const museum = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "close") return (Object.freeze(state.visitors), state);
      return data === "reset" ? Object.assign(state, initialState) : (state.visitors.push(data), state);
    },
    observe: ([state]) => state!.visitors,
  });
  await museum.getResult("a", { data: "close" });
  await museum.appendEvents("b", "reset", "ada");
  assert.deepEqual([await museum.getResult("b"), await museum.getResult("a")], [["ada"], []]);
});

test("a reset late in a long history leaves the initial state intact", async (context) => {
  const initialState = { basket: [] as number[], receipts: [] as number[][] };
  const shop = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "open") return { basket: [], receipts: [] };
      if (data === "clear") return { ...initialState, receipts: state.receipts };
      if (data === "pay") return { basket: [], receipts: [...state.receipts, state.basket] };
      return (state.basket.push(data), state);
    },
    observe: ([state]) => state!.receipts.at(-1) ?? null,
  });
  await shop.appendEvents("a", "open", ...Array(900).fill("pay"), "clear", 1, "clear", 2, "pay");
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), initialState.basket], [[2], null, []]);
});

test("a reset does not visit the part of the state that it keeps", async (context) => {
  const counter = createVisitCounter();
  const initialState = { basket: [] as number[], receipts: [] as object[] };
  const shop = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data !== "pay") return (state.basket.push(data), state);
      state.receipts.push(state.receipts.length === 100 ? counter.node : state.basket);
      return { ...initialState, receipts: state.receipts };
    },
    observe: ([state]) => state!.receipts.length,
  });
  await shop.appendEvents("a", ...listIndexes(1000).flatMap((index) => [index, "pay"]));
  assert.equal(await shop.getResult("a"), 1000);
  assert.ok(counter.visitCount < 200, `${counter.visitCount} visits`);
});

test("a reset in place to an initial state with a shared reference adds no scan per event", async (context) => {
  const round = { bids: [] };
  const initialState = { rounds: [round], round };
  let scanCount = 0;
  const ownKeys = (target: object) => (scanCount++, Reflect.ownKeys(target));
  const auction = await registerRules<any>(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "reset") return Object.assign(state, initialState);
      if (data === "open") return new Proxy({ ...state }, { ownKeys });
      return (state.round.bids.push(data), state);
    },
    observe: ([state]) => state.rounds[0].bids.length,
  });
  await auction.appendEvents("a", ...listIndexes(80), "reset", "open", ...listIndexes(1000));
  assert.equal(await auction.getResult("a"), 1000);
  assert.ok(scanCount < 200, `${scanCount} scans`);
});

test("a reset in place gives each item its own copies of 40 seats", async (context) => {
  const initialState = { seats: createSeats(40) };
  const shop = await registerRules(context, {
    initialState,
    evolve: (state, { data }) =>
      data === "reset" ? Object.assign(state, initialState) : ((state.seats[data]!.isSold = true), state),
    observe: ([state]) => countSold(state!.seats),
  });
  for (const data of [0, "reset"]) for (const item of "ab") await shop.getResult(item, { data });
  await shop.getResult("a", { data: 1 });
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), countSold(initialState.seats)], [1, 0, 0]);
});

test("a sale does not visit the other seats of an initial seat map", async (context) => {
  const counter = createVisitCounter();
  const shop = await registerRules<any>(context, {
    initialState: { seats: createSeats(1000) },
    evolve(state, { data }) {
      if (data === 200) state.seats.push(counter.node);
      state.seats[data].isSold = true;
      return state;
    },
    observe: ([{ seats }], { data }) => seats[data].isSold,
  });
  await shop.appendEvents("a", ...listIndexes(100));
  assert.equal(await shop.getResult("a", { data: 100 }), false);
  const results = await Promise.all(listIndexes(600).map((index) => shop.getResult("a", { data: 101 + index })));
  assert.deepEqual(results, Array(600).fill(false));
  assert.ok(counter.visitCount < 200, `${counter.visitCount} visits`);
});

test("a deeply frozen layout is not visited for each item", async (context) => {
  const counter = createVisitCounter(Object.freeze({}));
  const layout = Object.freeze([counter.node, ...createSeats(200).map((seat) => Object.freeze(seat))]);
  const shop = await registerRules(context, {
    initialState: { layout, saleCount: 0 },
    evolve: (state) => ({ ...state, saleCount: state.saleCount + 1 }),
    observe: ([state]) => state!.layout === layout && state!.saleCount,
  });
  for (const item of "abcdefghijklmnopqrstuvwxyz")
    for (const data of [0, 1]) assert.equal(await shop.getResult(item, { data }), data);
  assert.ok(counter.visitCount < 26, `${counter.visitCount} visits`);
});

for (const seatCount of [5, 200]) {
  test(`evolve can sell ${seatCount} initial seats that decide has frozen`, async (context) => {
    const shop = await registerRules(context, {
      initialState: createSeats(seatCount),
      evolve: (seats, { data }) => ((seats[data]!.isSold = true), seats),
      // As Immer does with the objects that a draft leaves unchanged.
      observe: ([seats], { data }) => countSold(seats!.filter((seat, index) => index !== data && Object.freeze(seat))),
    });
    for (const [data, item] of [..."aabb"].entries()) assert.equal(await shop.getResult(item, { data }), data % 2);
  });
}

test("an initial array that decide has frozen keeps its identity while evolve does not change it", async (context) => {
  const prices = [40];
  const shop = await registerRules(context, {
    initialState: { prices, sales: [] as number[], refunds: [] },
    evolve: (state, { data }) => (state.sales.push(data), state),
    observe: ([state]) => Object.freeze(state!.prices) === prices,
  });
  for (const data of [0, 1, 2]) assert.equal(await shop.getResult("a", { data }), true);
});

test("a layout of another item stays intact when a large state takes, changes and drops it", async (context) => {
  const layout = createSeats(2);
  const shop = await registerRules<any>(context, {
    initialState: { notes: [], seats: [] },
    evolve(state, { data }) {
      if (data === "sell") state.seats[0].isSold = true;
      else if (typeof data === "string") state.seats = data === "open" ? layout : [];
      else state.notes.push(data);
      return state;
    },
    observe: ([{ notes, seats }]) => [notes.length, countSold(seats)],
  });
  await shop.appendEvents("a", "open");
  await shop.appendEvents("b", ...listIndexes(1000), "open", "sell", "close");
  for (const item of "aba") assert.deepEqual(await shop.getResult(item), [item === "a" ? 0 : 1000, 0]);
});

test("a memo by identity gets the current contents of an array that the caller refills", async (context) => {
  const lengths = new WeakMap<object, number>();
  const shop = await registerRules(context, {
    initialState: 0,
    evolve: (state) => state,
    observe: (_states, { seats }) => lengths.get(seats) ?? lengths.set(seats, seats.length).get(seats),
  });
  const seats: string[] = [];
  for (const seat of "ABC") assert.equal(seats.push(seat), await shop.getResult("a", { seats }));
});

for (const [name, sellSeat] of Object.entries<(seat: { isSold: boolean }) => boolean>({
  "sets a flag": (seat) => !seat.isSold && (seat.isSold = true),
  "toggles a flag": (seat) => (seat.isSold = !seat.isSold),
})) {
  test(`a change that decide makes late in a burst does not stay in a large layout, if it ${name}`, async (context) => {
    const layout = createSeats(30_000);
    const shop = await registerRules<any>(context, {
      initialState: null,
      evolve: () => ({ seats: layout }),
      observe: ([{ seats }], { index }) => index >= 10 && sellSeat(seats[0]),
    });
    await shop.appendEvents("a", "open");
    const results = await Promise.all(listIndexes(13).map((index) => shop.getResult("a", { index })));
    assert.deepEqual([results, countSold(layout)], [listIndexes(13).map((index) => index >= 10), 0]);
  });
}

for (const [name, readSeats] of Object.entries<(state: any) => unknown[]>({
  "reads a frozen property": (state) => state.frozen.seats,
  "clones a part": (state) => structuredClone(state.seats),
})) {
  test(`a decide that ${name} of a large state and catches exceptions gets its contents`, async (context) => {
    const shop = await registerRules<any>(context, {
      initialState: null,
      evolve: () => ({ frozen: Object.freeze({ seats: createSeats(100) }), seats: createSeats(100) }),
      observe([state]) {
        try {
          return readSeats(state).length;
        } catch (error) {
          return `${error}`;
        }
      },
    });
    await shop.appendEvents("a", "open");
    assert.equal(await shop.getResult("a"), 100);
  });
}

test("measuring a state does not visit the holes of a sparse array", async (context) => {
  let holeCount = 0;
  const countHoles = { has: (target: object, key: PropertyKey) => key in target || (holeCount++, false) };
  const shop = await registerRules<any>(context, {
    initialState: undefined,
    evolve: (orders = new Proxy([], countHoles), { data }) => ((orders[data] = "paid".repeat(50)), orders),
    observe: ([orders]) => orders.length,
  });
  await shop.appendEvents("a", 100_000);
  assert.deepEqual([await shop.getResult("a"), holeCount], [100_001, 0]);
});

test("a change to an initial array that the same burst reverses shows once, and in no other item", async (context) => {
  const shop = await registerRules(context, {
    initialState: { seats: Array(100).fill(false), queue: [] as string[] },
    evolve(state, { data }) {
      if (data === "join") state.queue.push("ada");
      else if (data === "leave") state.queue.pop();
      else state.seats[data] = true;
      return state;
    },
    observe: ([state]) => state!.queue.length,
  });
  for (const item of "abab") await shop.getResult(item, { data: 0 });
  const results = await Promise.all(
    [{ data: 1 }, { data: "join" }, { data: 2 }, { data: "leave" }].map((fields) => shop.getResult("a", fields)),
  );
  assert.ok(
    results.every((length) => length === 0 || length === 1),
    `${results}`,
  );
});

test("a decide that applies its own event does not visit a frozen catalog for each command", async (context) => {
  const counter = createVisitCounter();
  const shop = await registerRules(context, {
    initialState: { catalog: freezeDeeply({ products: [counter.node, ...createSeats(6000)] }), lines: [] as number[] },
    evolve: (state, { data }) => (state.lines.push(data), state),
    observe: ([state], { data }) => state!.lines.push(data),
  });
  for (const data of [0, 1]) await shop.getResult("a", { data });
  counter.visitCount = 0;
  await Promise.all(listIndexes(300).map((data) => shop.getResult("a", { data })));
  assert.ok(counter.visitCount < 600, `${counter.visitCount} visits`);
});

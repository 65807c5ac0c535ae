// The comparison that finds changes to the objects that states share.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { testKnownBug } from "./expected_failure.js";
import { createVisitCounter, listIndexes, registerRules, type Rules } from "./rules.js";
import { closeAfter, createClient } from "./workers.js";

/** Exceeds the size that is compared after each event. */
const SEAT_COUNT = 20_000;
/** The gateway chooses where a task ends, which can hide a bug in one round. Each round has a new handle. */
const ROUND_COUNT = 10;
const LAST_INDEX = 19;
/** A task that ends compares a constant far less often. */
const MAX_COMPARISON_COUNT = 500;

const createLayout = () => Array<boolean>(SEAT_COUNT).fill(false);

function testRounds(name: string, checkRound: (context: TestContext) => Promise<void>): void {
  test(name, async (context) => {
    for (let round = 0; round < ROUND_COUNT; round++) await checkRound(context);
  });
}

/** Returns the results of concurrent commands on one item, whose state has the fields of `shared` and a large layout. */
async function sendBurst(context: TestContext, shared: object, observe: Rules<any>["observe"]): Promise<unknown[]> {
  const shop = await registerRules<any>(context, {
    initialState: { layout: createLayout() },
    evolve: ({ layout }) => ({ layout, ...shared }),
    // Only the shared objects that a decision reads are compared.
    observe: (states, command) => states[0].layout[0] || observe(states, command),
  });
  await shop.appendEvents("a", "open");
  await shop.getResult("a", { index: 0 });
  return Promise.all(listIndexes(LAST_INDEX + 1).map((index) => shop.getResult("a", { index })));
}

for (const [size, queueLength] of [
  ["small", 0],
  ["large", SEAT_COUNT],
] as const) {
  testRounds(
    `a change to a ${size} initial object that the same task reverses shows in no other item`,
    async (context) => {
      const name = crypto.randomUUID();
      const [client, tagA, tagB] = [createClient<Event>(), name + "a", name + "b"];
      const shows = client.defineFold({
        initialState: { hall: { layout: createLayout() }, queue: Array<string>(queueLength).fill(""), servedCount: 0 },
        evolve(state, { type }) {
          if (type === "Joined") state.queue.push("ada");
          return { ...state, servedCount: type === "Served" ? state.queue.splice(queueLength).length : 0 };
        },
      });
      const events = [
        { type: "Joined", tags: [tagA] },
        { type: "Served", tags: [tagB] },
      ];
      const registration = client.register({
        name,
        folds: { shows },
        query: (_isWrite: boolean) => [shows.select(tagA), shows.select(tagB)],
        decide: (isWrite, states) => ({ events: isWrite ? events : [], result: states[1]!.servedCount }),
      });
      const handle = await closeAfter(context, registration);
      await handle.decide(true);
      assert.equal((await handle.decide(false)).result, 0, "show b has served the queue of show a");
    },
  );
}

testRounds(
  "a change by decide that a later decision of a burst reverses shows in no other decision",
  async (context) => {
    const results = await sendBurst(context, { holds: [] }, ([{ holds }], { index }) => {
      if (index === LAST_INDEX - 2) holds[0] = "ada";
      if (index === LAST_INDEX) holds.length = 0;
      return holds.length;
    });
    assert.equal(results[LAST_INDEX - 1], 0, "a decision has seen the hold of another");
  },
);

testRounds("decide can fill a table in its state by name late in a burst", async (context) => {
  const prices: number[] = [];
  await sendBurst(context, { prices }, ([state], { index }) =>
    index === LAST_INDEX && state.prices.length === 0 ? (prices[0] ??= 5) : null,
  );
  assert.deepEqual(prices, [5]);
});

test("decide can fill a table by name before it reads it through its state", async (context) => {
  const prices: number[] = [];
  const shop = await registerRules<any>(context, {
    initialState: null,
    evolve: () => ({ prices }),
    observe: ([state]) => state && (prices[0] ??= 5) && state.prices[0],
  });
  await shop.appendEvents("a", "open");
  assert.deepEqual([await shop.getResult("a"), prices], [5, [5]]);
});

test("a layout that the second event of a small state takes stays intact", async (context) => {
  const [status, layout] = [Object.freeze({ name: "open" }), [false]];
  const shop = await registerRules<any>(context, {
    initialState: null,
    evolve(state, { data }) {
      if (data === "create") return { status };
      if (data === "assign") return { ...state, seats: layout };
      return ((state.seats[0] = true), state);
    },
    observe: ([state]) => state.seats[0],
  });
  for (const item of "ab") {
    await shop.appendEvents(item, "create", "assign");
    await shop.getResult(item);
  }
  await shop.getResult("a", { data: "sell" });
  assert.equal(await shop.getResult("b"), false, "another show has the sale");
});

test("a task ends after an initial object is changed and then frozen", async (context) => {
  const controller = new AbortController();
  let comparisonCount = 0;
  // The loop is synchronous, so only an exception from the comparison of a constant can end it.
  const loopBreaker = new Proxy(
    {},
    {
      getPrototypeOf(target) {
        if (++comparisonCount > MAX_COMPARISON_COUNT) controller.abort(new Error("the task repeats without end"));
        controller.signal.throwIfAborted();
        return Object.getPrototypeOf(target);
      },
    },
  );
  const shop = await registerRules(context, {
    initialState: { loopBreaker, hall: { layout: createLayout() }, queue: [] as string[] },
    evolve(state, { data }) {
      if (data === "join") state.queue.push("ada");
      else Object.freeze(state.queue);
      return { ...state };
    },
    observe: ([state]) => state!.queue,
  });
  await shop.appendEvents("a", "join", "close");
  const { signal } = controller;
  assert.deepEqual(await shop.getResult("a", {}, { signal }).finally(() => signal.throwIfAborted()), ["ada"]);
});

const assignQueue = (state: any, queue: string[]) => Object.assign(state, { queue });
const addNestedQueue = (_state: any, queue: string[]) => ({ hall: { queue } });

// Beside initial codes, the array is frozen before a comparison finds its change.
for (const [description, addQueue, codeCount, outcomes] of [
  ["new state", (_state: any, queue: string[]) => ({ queue }), 0, { a: ["ada"], b: [] }],
  ["new state beside codes", (_state: any, queue: string[]) => ({ queue }), 300, { a: ["ada"], b: [] }],
  ["existing state", assignQueue, 0, { a: ["ada"], b: [] }],
  ["existing state beside codes", assignQueue, 300, { a: ["ada"], b: [] }],
  ["nested state", addNestedQueue, 0, { a: ["ada"], b: [] }],
  ["nested state beside codes", addNestedQueue, 300, { a: /changed and frozen/, b: /changed and frozen/ }],
] as const) {
  test(`a module-level array that evolve has changed and frozen shows in no other ${description}`, async (context) => {
    const emptyQueue: string[] = [];
    const getQueue = (state: any) => (state.hall ?? state).queue;
    const shop = await registerRules<any>(context, {
      initialState: { codes: listIndexes(codeCount) },
      evolve(state, { data }) {
        if (data === "open") return addQueue(state, emptyQueue);
        if (data === "close") Object.freeze(getQueue(state));
        else getQueue(state)[0] ??= data;
        return state;
      },
      observe: ([state]) => [...getQueue(state)],
    });
    await Promise.all([shop.appendEvents("a", "open", "ada", "close"), shop.appendEvents("b", "open")]);
    for (const [item, expected] of Object.entries(outcomes)) {
      if (expected instanceof RegExp)
        await assert.rejects(shop.getResult(item), { code: "decider_failed", message: expected });
      else assert.deepEqual(await shop.getResult(item), expected);
    }
  });
}

testKnownBug(
  "a task does not visit a large initial object of which states have copies",
  /visits of the initial seats/,
  async (context) => {
    const seats = createVisitCounter(Object.fromEntries(listIndexes(1000).map((index) => [`seat${index}`, false])));
    const shop = await registerRules<any>(context, {
      initialState: { seats: seats.node },
      evolve: (state, { data }) => ((state.seats[`seat${data}`] = true), state),
      observe: ([state], { data }) => state.seats[`seat${data}`],
    });
    for (const data of [0, 1, 2]) await shop.getResult("a", { data });
    seats.visitCount = 0;
    for (const index of listIndexes(20)) assert.equal(await shop.getResult("a", { data: 3 + index }), false);
    assert.ok(seats.visitCount < 20, `${seats.visitCount} visits of the initial seats`);
  },
);

test("a change by decide to a large initial array of which states have copies does not stay", async (context) => {
  const layout = createLayout();
  const shop = await registerRules(context, {
    initialState: { seats: layout },
    evolve: (state, { data }) => ((state.seats[data] = true), state),
    observe: ([state], { isPreview }) => isPreview && ((state!.seats = layout)[1] = true),
  });
  await shop.getResult("a", { data: 0 });
  await shop.getResult("a", { isPreview: true }).catch((error) => assert.equal(error.code, "decider_failed"));
  assert.equal(layout.indexOf(true), -1);
});

test("a large initial array stays intact if evolve takes it from a variable that is set late", async (context) => {
  const layout = createLayout();
  let defaultSeats: boolean[] | undefined;
  const shop = await registerRules(context, {
    initialState: { seats: layout },
    evolve: (state, { data }) => (data === "reset" ? (state.seats = defaultSeats!) : (state.seats[data] = true), state),
    observe: ([state]) => state!.seats.indexOf(true),
  });
  await shop.getResult("a", { data: 0 });
  defaultSeats = layout;
  for (const item of "ab") await shop.getResult(item, { data: "reset" });
  await shop.getResult("a", { data: 1 });
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), layout.indexOf(true)], [1, -1, -1]);
});

test("a fold that leaves an initial array as it began applies each event once", async (context) => {
  const shop = await registerRules(context, {
    initialState: { layout: createLayout(), basket: [] as number[], paidCount: 0 },
    evolve(state, { data }) {
      if (data === "pay") state.paidCount += state.basket.splice(0).length;
      else state.basket.push(data);
      return state;
    },
    observe: ([state]) => state!.paidCount,
  });
  await shop.appendEvents("a", 1, "pay");
  const paidCount = await shop.getResult("a");
  assert.equal(paidCount, 1, paidCount === 2 ? "the line is paid twice" : undefined);
});

/** Freezes a Map as Immer does. Its `set` throws an Error that is no TypeError. */
function freezeMap(map: Map<unknown, unknown>): void {
  const set = () => {
    throw new Error("the map is frozen");
  };
  if (!Object.isFrozen(map)) Object.freeze(Object.defineProperty(map, "set", { value: set }));
}

for (const [description, holds, addHold, freezeHolds] of [
  ["Map", new Map(), (holds: any) => holds.set("ada", true), freezeMap],
  ["object", {}, (holds: any) => (holds.ada = true), Object.freeze],
] as const) {
  test(`evolve can change an initial ${description} after decide has frozen it`, async (context) => {
    const shop = await registerRules(context, {
      initialState: { seats: new Map(listIndexes(100).map((index) => [index, false])), holds },
      evolve: (state, { data }) => (data === "hold" ? addHold(state.holds) : state.seats.set(data, true), state),
      observe: ([state]) => (freezeHolds(state!.holds as any), state!.seats.get(0)),
    });
    assert.equal(await shop.getResult("a", { data: 0 }), false);
    assert.equal(await shop.getResult("a", { data: "hold" }), true);
  });
}

test("an exception of evolve does not end the identity of an initial object that it has frozen", async (context) => {
  const presale = { name: "presale" };
  const shop = await registerRules(context, {
    initialState: { phase: presale },
    evolve(state, { data }) {
      if (state.phase === presale && data < 0) throw new TypeError("the quantity is negative");
      return { phase: Object.freeze(state.phase) };
    },
    observe: ([state]) => state!.phase === presale,
  });
  await shop.getResult("a", { data: 1 });
  await assert.rejects(shop.getResult("b", { data: -1 }), { code: "decider_failed", message: /is negative/ });
  for (const item of "abc") assert.equal(await shop.getResult(item), true);
});

test("evolve can refuse an event by the identity of a frozen array whose copy it would change", async (context) => {
  const notOpen: string[] = [];
  const shop = await registerRules(context, {
    initialState: { buyers: notOpen },
    evolve(state, { data }) {
      if (state.buyers === notOpen) throw new TypeError("sales are frozen");
      return (state.buyers.push(data), state);
    },
    observe: ([state]) => Object.freeze(state!.buyers).length,
  });
  for (const item of "aab")
    await assert.rejects(shop.getResult(item, { data: "ada" }), {
      code: "decider_failed",
      message: /sales are frozen/,
    });
});

for (const seatCount of [2, SEAT_COUNT]) {
  test(`evolve can write a frozen array after it has marked one of ${seatCount} seats as sold`, async (context) => {
    const shop = await registerRules<any>(context, {
      initialState: { seats: Array(seatCount).fill(false), buyers: [] },
      evolve(state, { data: { seat, buyer } }) {
        if (state.seats[seat]) return state;
        state.seats[seat] = true;
        if (buyer) state.buyers.push(buyer);
        return state;
      },
      observe: ([state]) => [...Object.freeze(state.buyers)],
    });
    for (const data of [{ seat: 0 }, { seat: 1, buyer: "ada" }]) await shop.getResult("a", { data });
    assert.deepEqual([await shop.getResult("a"), await shop.getResult("b")], [["ada"], []]);
  });
}

test("evolve can clear an empty array that a later event freezes", async (context) => {
  const shop = await registerRules<any>(context, {
    initialState: { seats: Array(100).fill(false), holds: [], title: "x".repeat(200) },
    evolve(state, { data }) {
      if (data === "release") state.holds.length = 0;
      if (data === "close") Object.freeze(state.holds);
      return { ...state, lastData: data };
    },
    observe: ([state]) => state.lastData,
  });
  await shop.appendEvents("a", "open", "release", "close");
  assert.equal(await shop.getResult("a"), "close");
});

test("evolve can write a frozen object under a key that differs in each call", async (context) => {
  const shop = await registerRules<any>(context, {
    initialState: { lastId: 0, buyers: {} },
    evolve: (state, { data }) => ((state.buyers[++state.lastId] = data), state),
    observe: ([state]) => ({ ...Object.freeze(state.buyers) }),
  });
  await shop.getResult("a", { data: "ada" });
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b")], [{ 1: "ada" }, {}]);
});

for (const [description, holds, clearHolds, freezeHolds] of [
  ["Map", new Map(), (holds: any) => holds.clear(), freezeMap],
  ["array", [], (holds: any) => holds.splice(0), Object.freeze],
] as const) {
  test(`evolve can clear an empty initial ${description} after decide has frozen it`, async (context) => {
    const phase = { name: "presale" };
    const shop = await registerRules<any>(context, {
      initialState: { phase, holds },
      evolve: (state) => (clearHolds(state.holds), state),
      observe: ([state]) => (freezeHolds(state.holds), Object.freeze(state.phase) === phase),
    });
    for (const item of "aab") assert.equal(await shop.getResult(item, { data: "clear" }), true);
  });
}

for (const [description, seats, queueCount, symptom] of [
  ["with a changed sibling", Array(100).fill(false), 1, undefined],
  ["without a changed sibling", {}, 1, undefined],
  ["among 33 of its shape", {}, 33, /object is not extensible/],
] as const) {
  testKnownBug(
    `evolve can change a frozen array ${description} after it compares a constant`,
    symptom,
    async (context) => {
      const open = { name: "open" };
      const otherQueues = Object.fromEntries(listIndexes(queueCount - 1).map((index) => [`queue${index}`, []]));
      const shop = await registerRules<any>(context, {
        initialState: { phase: open, seats, queue: [], ...otherQueues },
        evolve(state, { data }) {
          if (data === "sell") state.seats[0] = true;
          else if (state.phase === open) state.queue.push(data);
          return state;
        },
        observe: ([state]) => Object.freeze(state.phase) === open && Object.freeze(state.queue).length,
      });
      for (const data of ["sell", "sell", "ada"]) assert.equal(await shop.getResult("a", { data }), 0);
      assert.equal(await shop.getResult("a"), 1);
    },
  );
}

test("a fold does not visit an unchanged initial array for each event", async (context) => {
  const prices = createVisitCounter(Array(1000).fill(5));
  const shop = await registerRules(context, {
    initialState: { prices: prices.node, basket: [] as number[] },
    evolve: (state, { data }) => ((state.basket[0] = data), state),
    observe: ([state]) => state!.basket,
  });
  await shop.appendEvents("a", ...listIndexes(1000));
  assert.deepEqual(await shop.getResult("a"), [999]);
  assert.ok(prices.visitCount < 500, `${prices.visitCount} visits of the prices`);
});

testKnownBug(
  "a decide that changes an initial array that evolve replaces does not visit a catalog for each command",
  /visits of the catalog/,
  async (context) => {
    const catalog = createVisitCounter({ layout: createLayout() });
    const shop = await registerRules(context, {
      initialState: { catalog: catalog.node, lines: [] as number[] },
      evolve: (state, { data }) => ({ ...state, lines: [...state.lines, data] }),
      observe: ([state]) => state!.catalog && state!.lines.push(0),
    });
    assert.equal(await shop.getResult("a"), 1);
    catalog.visitCount = 0;
    assert.deepEqual(await Promise.all(listIndexes(100).map(() => shop.getResult("a"))), Array(100).fill(1));
    assert.ok(catalog.visitCount < 200, `${catalog.visitCount} visits of the catalog`);
  },
);

testRounds(
  "after decide has changed an initial array, a reversed change to another shows in no decision",
  async (context) => {
    const shop = await registerRules<any>(context, {
      initialState: { lines: [], holds: [], layout: createLayout() },
      evolve: (state) => state,
      observe([{ lines, holds }], { index }) {
        if (index === undefined) lines.push(0);
        if (index === LAST_INDEX - 2) holds[0] = "ada";
        if (index === LAST_INDEX) holds.length = 0;
        return holds.length;
      },
    });
    await shop.getResult("a");
    const results = await Promise.all(listIndexes(LAST_INDEX + 1).map((index) => shop.getResult("a", { index })));
    assert.equal(results[LAST_INDEX - 1], 0, "a decision has seen the hold of another");
  },
);

/** Each changes a state after `decide` has added to its lines, and returns true if it finds no earlier change. */
const FURTHER_CHANGES: Record<string, (state: any) => boolean> = {
  "adds to another array": (state) => state.refunds.push(0) === 1,
  "toggles a flag of the catalog": ({ catalog }) => (catalog.isListed = !catalog.isListed),
  "sets a flag of the catalog": ({ catalog }) => (catalog.isListed = true),
};

for (const [description, changeState] of Object.entries(FURTHER_CHANGES)) {
  test(`no change stays if a decide that changes an initial array also ${description} late in a burst`, async (context) => {
    const createState = () => ({ lines: [], refunds: [], catalog: { isListed: false, layout: createLayout() } });
    const initialState = createState();
    const shop = await registerRules<any>(context, {
      initialState,
      evolve: (state) => state,
      observe: ([state], { index }) =>
        index === undefined ? state === initialState : state.lines.push(0) === 1 && (index < 10 || changeState(state)),
    });
    const results = await Promise.all(listIndexes(20).map((index) => shop.getResult("a", { index })));
    assert.deepEqual([results, await shop.getResult("a")], [Array(20).fill(true), true]);
    assert.deepEqual(initialState, createState());
  });
}

for (const [codeCount, seatCount] of [
  [SEAT_COUNT, 2],
  [0, SEAT_COUNT],
  [SEAT_COUNT, SEAT_COUNT],
]) {
  test(`a layout of ${seatCount} seats that one batch takes and changes stays intact beside ${codeCount} initial codes`, async (context) => {
    const layout = Array<boolean>(seatCount!).fill(false);
    const shop = await registerRules<any>(context, {
      initialState: { codes: listIndexes(codeCount!) },
      evolve: (state, { data }) =>
        data === "open" ? { ...state, seats: layout } : ((state.seats[data] = true), state),
      observe: ([state]) => state.seats.indexOf(true),
    });
    await Promise.all([shop.appendEvents("a", "open", 1), shop.appendEvents("b", "open")]);
    assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), layout.indexOf(true)], [1, -1, -1]);
  });
}

for (const isInitial of [true, false])
  test(`evolve gets only states that its events produce, beside a large constant, with ${isInitial ? "initial" : "later"} lockers`, async (context) => {
    const lockers = [false, false, false];
    let hasSeenFullState = false;
    const shop = await registerRules<any>(context, {
      initialState: { lockers: isInitial ? lockers : undefined, layout: createLayout(), lastIndex: 0 },
      evolve(state, { data }) {
        if (data === "open") return { ...state, lockers: state.lockers ?? lockers };
        // A loop that searches for a free locker would not terminate on a full state.
        const lastIndex = state.lockers.indexOf(false);
        if (lastIndex < 0) hasSeenFullState = true;
        else state.lockers[lastIndex] = true;
        return { ...state, lastIndex };
      },
      observe: ([state]) => state!.lastIndex,
    });
    await shop.appendEvents("a", "open", "rent", "rent", "rent");
    assert.equal(await shop.getResult("a"), 2);
    assert.ok(!hasSeenFullState, "evolve has received a state without a free locker");
  });

for (const codeCount of [0, SEAT_COUNT])
  for (const isSameStep of [true, false])
    test(`a layout stays intact if its state took ${codeCount} module-level codes in ${isSameStep ? "the same" : "an earlier"} step`, async (context) => {
      const [codes, layout] = [listIndexes(codeCount), [false]];
      const shop = await registerRules<any>(context, {
        initialState: null,
        evolve(state, { data }) {
          if (data === "create") return { codes };
          return data === "open" ? { ...state, seats: layout } : ((state.seats[0] = true), state);
        },
        observe: ([state]) => [state.codes === codes, state.seats?.[0] ?? null],
      });
      await shop.appendEvents("a", "create");
      if (!isSameStep) await shop.getResult("a");
      await Promise.all([shop.appendEvents("a", "open", "sell"), shop.appendEvents("b", "create", "open")]);
      assert.deepEqual(await shop.getResult("a"), [true, true]);
      assert.deepEqual(await shop.getResult("b"), [true, false], "another show has the sale");
      assert.deepEqual(layout, [false]);
    });

test("a layout that evolve assigns to an initial object stays intact beside initial codes", async (context) => {
  const layout = [false];
  const shop = await registerRules<any>(context, {
    initialState: { codes: listIndexes(300) },
    evolve: (state, { data }) => (data === "open" ? (state.seats = layout) : (state.seats[0] = true), state),
    observe: ([state]) => state.seats[0],
  });
  await Promise.all([shop.appendEvents("a", "open", "sell"), shop.appendEvents("b", "open")]);
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), layout], [true, false, [false]]);
});

for (const history of [
  ["clear", "freeze"],
  ["list", "load"],
])
  test(`a layout stays intact if its batch begins with ${history.join(" and ")}, which a second fold cannot repeat`, async (context) => {
    const [layout, prices] = [[false], [] as { amount: number }[]];
    let isLoaded = false;
    const shop = await registerRules<any>(context, {
      initialState: { codes: listIndexes(300), holds: [] },
      evolve({ ...state }, { data }) {
        if (data === "clear") state.holds.length = 0;
        if (data === "freeze") Object.freeze(state.holds);
        if (data === "list") state.prices = prices;
        if (data === "load" && (isLoaded ||= prices.push({ amount: 5 }) > 0)) state.amount = state.prices[0].amount;
        if (data === "open") state.seats = layout;
        if (data === "sell") state.seats[0] = true;
        return state;
      },
      observe: ([state]) => state.seats[0],
    });
    await Promise.all([shop.appendEvents("a", ...history, "open", "sell"), shop.appendEvents("b", "open")]);
    assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), layout], [true, false, [false]]);
  });

for (const [objectCount, symptom] of [
  [1023, undefined],
  [1024, /another show has the sale/],
] as const)
  testKnownBug(
    `a layout stays intact after states have taken ${objectCount} other objects`,
    symptom,
    async (context) => {
      const [tiers, layout] = [listIndexes(objectCount - 1).map(() => ({})), [false]];
      const shop = await registerRules<any>(context, {
        initialState: null,
        evolve(state, { data }) {
          if (data === "sell") return ((state.seats[0] = true), state);
          return data === "open" ? { seats: layout } : { tiers };
        },
        observe: ([state]) => state.seats?.[0] ?? null,
      });
      await Promise.all([
        shop.appendEvents("a", "open", "sell"),
        shop.appendEvents("b", "open"),
        shop.appendEvents("c", "list"),
      ]);
      assert.deepEqual([await shop.getResult("c"), await shop.getResult("a")], [null, true]);
      assert.equal(await shop.getResult("b"), false, "another show has the sale");
    },
  );

test("a command fails if the first batch of a large state changes a layout once for each twin", async (context) => {
  const layout = { soldCount: 0 };
  const shop = await registerRules<any>(context, {
    initialState: null,
    evolve(state, { data }) {
      if (data === "create") return { codes: listIndexes(100) };
      return data === "open" ? { ...state, layout } : (state.layout.soldCount++, state);
    },
    observe: ([state]) => state.layout.soldCount,
  });
  await shop.appendEvents("a", "create", "open", "sell");
  await assert.rejects(shop.getResult("a"), { code: "decider_failed", message: /outside its state/ });
});

/** Registers shows that get `codeCount` values of their own, take a module-level layout, and change it. */
function registerLargeShows(context: TestContext, codeCount: number) {
  const [layout, status] = [{ soldCount: 0 }, { name: "open" }];
  return registerRules<any>(context, {
    initialState: null,
    evolve(state, { data }) {
      if (data === "create") return { codes: listIndexes(codeCount) };
      if (data === "reset") return {};
      if (data === "announce") return { status };
      return data === "open" ? { ...state, layout, status } : (state.layout.soldCount++, state);
    },
    observe: ([state]) => state.layout?.soldCount ?? null,
  });
}

for (const codeCount of [100, SEAT_COUNT])
  test(`no small state gets a layout that the first batch of a state of ${codeCount} values has changed`, async (context) => {
    const shows = await registerLargeShows(context, codeCount);
    await shows.appendEvents("a", "create", "open", "sell");
    await shows.appendEvents("b", "open", "sell");
    await shows.appendEvents("c", "announce");
    for (const item of "ab")
      await assert.rejects(shows.getResult(item), { code: "decider_failed", message: /outside its state/ });
    assert.equal(await shows.getResult("c"), null);
  });

test("a state that was large only within its first batch gets its own copy of a layout", async (context) => {
  const shows = await registerLargeShows(context, 100);
  // The gateway sends at most 64 events in one step.
  await shows.appendEvents("a", "create", ...Array(64).fill("reset"), "open", "sell");
  await shows.appendEvents("b", "open");
  assert.deepEqual([await shows.getResult("a"), await shows.getResult("b")], [1, 0]);
});

/** The items "a" and "b" are small and resident before they take `venue`. */
async function openShows(context: TestContext, venue: object) {
  const shop = await registerRules<any>(context, {
    initialState: null,
    evolve(state, { data }) {
      if (data === "create") return { title: "x".repeat(200) };
      if (data === "sell") state.venue.seats[0] = true;
      return data === "open" ? { ...state, venue } : state;
    },
    observe: ([state], { data }) => (data ? null : state.venue.seats[0]),
  });
  for (const item of "ab") for (const data of ["create", "open"]) await shop.getResult(item, { data });
  return shop;
}

test("a large layout stays intact if a small resident state takes it later", async (context) => {
  const shop = await openShows(context, { seats: createLayout() });
  await shop.getResult("a", { data: "sell" });
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b")], [true, false]);
});

testKnownBug(
  "an unchanged layout that a state takes later is not visited for each command",
  /visits of the venue/,
  async (context) => {
    const venue = createVisitCounter({ seats: createLayout() });
    const shop = await openShows(context, venue.node);
    venue.visitCount = 0;
    await Promise.all(listIndexes(100).map(() => shop.getResult("a", { data: "visit" })));
    assert.ok(venue.visitCount < 100, `${venue.visitCount} visits of the venue`);
  },
);

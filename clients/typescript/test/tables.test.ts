// Module-level tables of a state that the rules fill by name.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { testKnownBug } from "./expected_failure.js";
import { listIndexes, registerRules } from "./rules.js";

/** Returns a function that calls `load` at its first call only. */
function createLoader(load: () => unknown): () => void {
  let isLoaded = false;
  return () => {
    if (!isLoaded) load();
    isLoaded = true;
  };
}

for (const filler of ["evolve", "decide"])
  for (const isFrozen of [false, true])
    test(`an initial table stays filled if ${filler} fills ${isFrozen ? "and freezes " : ""}it once`, async (context) => {
      const prices: { amount: number }[] = [];
      const loadPrices = createLoader(() => prices.push({ amount: 5 }) && isFrozen && Object.freeze(prices));
      const shop = await registerRules(context, {
        initialState: { prices, sales: [] as number[] },
        evolve: (state) => (loadPrices(), state.sales.push(state.prices[0]!.amount), state),
        observe: ([state]) => (loadPrices(), [state!.prices === prices, state!.prices.length, [...state!.sales]]),
      });
      if (filler === "decide") assert.deepEqual(await shop.getResult("a"), [true, 1, []]);
      await shop.appendEvents("a", "sell");
      assert.deepEqual(await shop.getResult("a"), [true, 1, [5]]);
      assert.deepEqual(await shop.getResult("b"), [true, 1, []]);
    });

test("commands fail, and no entry is removed, if one call fills two tables once", async (context) => {
  const [prices, fees] = [[] as number[], [] as number[]];
  const loadTables = createLoader(() => prices.push(5) + fees.push(1));
  const shop = await registerRules(context, {
    initialState: { prices, fees },
    evolve: (state) => (loadTables(), state),
    observe: ([state]) => state!.prices.length,
  });
  await shop.appendEvents("a", "open");
  for (const item of "aab")
    await assert.rejects(shop.getResult(item), { code: "decider_failed", message: /before register/ });
  assert.deepEqual([prices, fees], [[5], [1]]);
});

test("a write through a state is undone although a changed template prevents its repetition", async (context) => {
  const initialState = { items: [] as string[], gifts: [] as string[] };
  const shop = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "reset") return Object.assign(state, initialState);
      if (state.items.includes(data)) return state;
      state.items.push(data);
      if (data === "gift") state.gifts.push(data);
      return state;
    },
    observe: ([state]) => [...state!.gifts],
  });
  // The long item makes the state resident.
  await shop.appendEvents("a", "x".repeat(200), "reset", "gift");
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b"), initialState.gifts], [["gift"], [], []]);
});

test("a write through a state is undone although a memo by identity prevents its repetition", async (context) => {
  const written = new WeakSet<object>();
  const shop = await registerRules(context, {
    initialState: { buyers: [] as string[] },
    evolve(state, { data }) {
      if (!written.has(state.buyers)) state.buyers.push(data);
      return (written.add(state.buyers), state);
    },
    observe: ([state]) => [...state!.buyers],
  });
  await shop.appendEvents("a", "ada");
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b")], [["ada"], []]);
});

for (const isInitial of [true, false])
  test(`no change stays if decide reverses and freezes ${isInitial ? "an initial" : "a later"} table of its state`, async (context) => {
    const prices = [1, 2];
    const shop = await registerRules<any>(context, {
      initialState: isInitial ? { prices } : null,
      evolve: (state) => state ?? { prices },
      observe: ([state], { isReversed }) => [...(isReversed ? Object.freeze(state.prices.reverse()) : state.prices)],
    });
    await shop.appendEvents("a", "open");
    assert.deepEqual(await shop.getResult("a", { isReversed: true }), [2, 1]);
    assert.deepEqual(await shop.getResult("a"), [1, 2]);
  });

test("a handle keeps an initial table that another has filled, and undoes a fold into initialState", async (context) => {
  const initialState = { prices: [] as number[], sales: [] as number[] };
  const loadPrices = createLoader(() => initialState.prices.push(5));
  const evolve = (state: typeof initialState) => (state.sales.push(1), state);
  const observe = ([state]: any[]) => (loadPrices(), [state.prices.length, state.sales.length]);
  const shops = await Promise.all([0, 1].map(() => registerRules(context, { initialState, evolve, observe })));
  for (const shop of shops) assert.deepEqual(await shop.getResult("a"), [1, 0]);
  evolve(initialState);
  for (const shop of shops) assert.deepEqual(await shop.getResult("a"), [1, 0]);
});

test("a change by decide to an entry that it has added by name does not stay", async (context) => {
  const prices: { amount: number }[] = [];
  const loadPrices = createLoader(() => prices.push(...Array.from({ length: 2000 }, () => ({ amount: 5 }))));
  const shop = await registerRules(context, {
    initialState: { prices },
    evolve: (state) => state,
    observe: ([state], { index }) => (loadPrices(), index !== undefined && state!.prices[index]!.amount++),
  });
  await shop.getResult("a");
  for (const index of [0, 0, 1999, 1999]) assert.equal(await shop.getResult("a", { index }), 5);
});

test("a table stays filled if the same call freezes another constant", async (context) => {
  const prices: number[] = [];
  const loadPrices = createLoader(() => prices.push(5));
  const shop = await registerRules(context, {
    initialState: { prices, status: {} },
    evolve: (state) => (loadPrices(), Object.freeze(state.status), state.prices[0]!.toFixed(), state),
    observe: ([state]) => state!.prices === prices && [...prices],
  });
  await shop.appendEvents("a", "open");
  for (const item of "ab") assert.deepEqual(await shop.getResult(item), [5]);
});

for (const [frozenCount, isGuarded, isRefused] of [
  [20, false, false],
  [2, true, false],
  [20, true, true],
] as const)
  test(`a write through a state shows in no other item if ${isGuarded ? "a guarded" : "a"} write to one of ${frozenCount} frozen lists precedes it`, async (context) => {
    const lists = listIndexes(frozenCount).map(() => [] as string[]);
    const shop = await registerRules(context, {
      initialState: { lists, buyers: [] as string[] },
      evolve(state, { data }) {
        const isOriginal = state.lists[1] === lists[1];
        if (isOriginal || !isGuarded) state.lists[0]!.length = 0;
        if (isOriginal) state.buyers.push(data);
        return (state.lists.forEach(Object.freeze), state);
      },
      observe: ([state]) => [...state!.buyers],
    });
    await shop.appendEvents("a", "ada");
    for (const [item, expected] of Object.entries({ a: ["ada"], b: [] })) {
      if (isRefused) await assert.rejects(shop.getResult(item), { code: "decider_failed", message: /before register/ });
      else assert.deepEqual(await shop.getResult(item), expected);
    }
  });

for (const [priceCount, symptom] of [
  [0, undefined],
  [300, /the table is erased/],
] as const)
  testKnownBug(
    `a table of ${priceCount} prices stays filled if states already have copies of it`,
    symptom,
    async (context) => {
      const prices = Array<number>(priceCount).fill(0);
      const loadPrices = createLoader(() => prices.push(5));
      const shop = await registerRules(context, {
        initialState: { prices },
        evolve: (state, { data }) => (data === "write" ? state.prices.push(1) : loadPrices(), state),
        observe: () => null,
      });
      await shop.getResult("a", { data: "write" });
      const outcome = await shop.getResult("a", { data: "load" }).catch(String);
      assert.deepEqual(prices.slice(priceCount), [5], "the table is erased");
      assert.match(`${outcome}`, /decider_failed.*before register/);
      await assert.rejects(shop.getResult("a"), { code: "decider_failed", message: /before register/ });
    },
  );

for (const filler of ["evolve", "decide"])
  test(`a constant keeps its identity after its memo has failed a command in ${filler}`, async (context) => {
    const venue = { prices: [] as number[] };
    const getPrice = () => (venue.prices[0] ??= 5);
    const shop = await registerRules(context, {
      initialState: { venue, sales: [] as number[] },
      evolve: (state) => (state.sales.push(getPrice()), state),
      observe: ([state], { data }) => (data && filler === "decide" ? getPrice() : state!.venue === venue),
    });
    await assert.rejects(shop.getResult("a", { data: "sell" }), {
      code: "decider_failed",
      message: /outside its state/,
    });
    for (const item of "ab") assert.equal(await shop.getResult(item), true, "the venue is a copy");
  });

test("commands fail if a call fills and freezes a table, and then throws", async (context) => {
  const prices: number[] = [];
  const loadPrices = createLoader(() => prices.push(5) && Object.freeze(prices));
  const shop = await registerRules(context, {
    initialState: { prices },
    evolve: () => (loadPrices(), assert.fail("the event is invalid")),
    observe: ([state]) => state!.prices.length,
  });
  for (const fields of [{ data: "sell" }, {}])
    await assert.rejects(shop.getResult("a", fields), { code: "decider_failed", message: /before register/ });
});

test("commands fail, and no entry is removed, if one batch fills a table and changes a large template", async (context) => {
  const initialState = { prices: [] as number[], seats: listIndexes(300) };
  const loadPrices = createLoader(() => initialState.prices.push(5));
  const shop = await registerRules(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "reset") return Object.assign(state, initialState);
      return (data === "load" ? loadPrices() : state.seats.pop(), state);
    },
    observe: () => null,
  });
  await shop.getResult("a", { data: "sell" });
  await shop.appendEvents("a", "reset", "sell", "load");
  await assert.rejects(shop.getResult("a"), { code: "decider_failed", message: /before register/ });
  assert.deepEqual(initialState.prices, [5]);
});

/** The items "a" and "b" are resident before they take `table`. Each further event adds `getAmount()` to their total. */
async function openAccounts(context: TestContext, table: number[], getAmount: () => number) {
  const shop = await registerRules<any>(context, {
    initialState: { total: 0 },
    evolve(state, { data }) {
      if (data === "create") return { ...state, title: "x".repeat(200) };
      return data === "open" ? { ...state, table } : { ...state, total: state.total + getAmount() };
    },
    observe: ([state], { field }) => state[field] ?? null,
  });
  for (const item of "ab") for (const data of ["create", "open"]) await shop.getResult(item, { data });
  return shop;
}

testKnownBug("evolve can fill a memo that a state takes later", /outside its state/, async (context) => {
  const prices: number[] = [];
  const shop = await openAccounts(context, prices, () => (prices[0] ??= 5));
  await shop.getResult("a", { data: "sell" });
  assert.equal(await shop.getResult("a", { field: "total" }), 5);
});

test("a sale by name in a layout that a state takes later shows in no other item", async (context) => {
  const soldSeats: number[] = [];
  const shop = await openAccounts(context, soldSeats, () => (soldSeats[0] = 1));
  await assert.rejects(shop.getResult("a", { data: "sell" }), { code: "decider_failed", message: /outside its state/ });
  assert.deepEqual(await shop.getResult("b", { field: "table" }), []);
});

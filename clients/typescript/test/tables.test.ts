// Module-level tables of a state that the rules fill by name.

import assert from "node:assert/strict";
import { test } from "node:test";
import { testKnownBug } from "./expected_failure.js";
import { registerRules } from "./rules.js";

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

for (const [condition, history] of Object.entries({
  "the same call freezes another constant": ["freeze"],
  "states already have copies of it": ["write", "load"],
}))
  testKnownBug(`a table stays filled if ${condition}`, /the table is erased/, async (context) => {
    const prices: number[] = [];
    const loadPrices = createLoader(() => prices.push(5));
    const shop = await registerRules(context, {
      initialState: { prices, status: {} },
      evolve(state, { data }) {
        if (data === "write") state.prices.push(1);
        else loadPrices();
        if (data === "freeze") Object.freeze(state.status);
        return state;
      },
      observe: () => null,
    });
    for (const data of history) await shop.getResult("a", { data });
    assert.deepEqual(prices, [5], "the table is erased");
  });

testKnownBug(
  "a constant keeps its identity after its memo has failed a command",
  /the venue is a copy/,
  async (context) => {
    const venue = { prices: [] as number[] };
    const shop = await registerRules(context, {
      initialState: { venue, price: 0 },
      evolve: (state) => ({ ...state, price: (venue.prices[0] ??= 5) }),
      observe: ([state]) => state!.venue === venue,
    });
    await shop.getResult("a", { data: "sell" }).catch((error) => assert.equal(error.code, "decider_failed"));
    assert.equal(await shop.getResult("b"), true, "the venue is a copy");
  },
);

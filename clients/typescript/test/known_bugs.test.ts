import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { testKnownBug } from "./expected_failure.js";
import { freezeDeeply } from "./programs.js";
import { listIndexes, registerRules } from "./rules.js";
import { closeAfter, createClient } from "./workers.js";

const SYMPTOM = /another show has the sale/;

/** Each has the size of a state, and the events that give it a layout from a cache and sell a seat. */
const UNSEEN_CHANGES = {
  "the call that first takes it": [0, ["Sold"], SYMPTOM],
  "the batch that first takes it into a large state": [100_000, ["Noted", "Opened", "Sold"], SYMPTOM],
  "the batch that first takes it beside a large constant": [100_000, ["Opened", "Sold"], undefined],
} as const;

for (const [moment, [noteCount, types, symptom]] of Object.entries(UNSEEN_CHANGES)) {
  testKnownBug(`evolve does not change a layout of other items in ${moment}`, symptom, async (context) => {
    const [client, name] = [createClient<Event>(), crypto.randomUUID()];
    let layout: boolean[] | undefined;
    const shows = client.defineFold<{ notes: number[]; seats?: boolean[] }>({
      initialState: { notes: Array(noteCount).fill(0) },
      evolve(state, { type }) {
        if (type === "Noted") return (state.notes.push(0), state);
        state.seats ??= layout ??= [false];
        if (type === "Sold") state.seats[0] = true;
        return state;
      },
    });
    const registration = client.register({
      name,
      folds: { shows },
      query: (show: string) => [shows.select(name + show)],
      decide: (_show, [{ seats }]) => ({ result: seats![0] }),
    });
    const handle = await closeAfter(context, registration);
    const checkSale = (show: string) =>
      handle.decide(show).then(
        ({ result }) => result,
        (error) => (assert.equal(error.code, "decider_failed"), false),
      );
    await client.append({ events: types.map((type) => ({ type, tags: [name + "a"] })) });
    await client.append({ events: [{ type: "Opened", tags: [name + "b"] }] });
    await checkSale("a");
    assert.equal(await checkSale("b"), false, "another show has the sale");
  });
}

/** Registers shows that take a module-level layout. `ownCount` values belong to each state, and `constantCount` are shared. */
function registerShows(context: TestContext, { ownCount = 0, constantCount = 0 }) {
  const layout = { soldCount: 0 };
  return registerRules<any>(context, {
    initialState: { holds: [], prices: listIndexes(constantCount) },
    evolve(state, { data }) {
      if (data === "create") return { codes: listIndexes(ownCount) };
      if (data === "open") return { ...state, layout };
      if (data === "freeze") return freezeDeeply(state);
      if (data === "release") state.holds.pop();
      if (data === "sell" || (data === "sellFirst" && state.layout.soldCount === 0)) state.layout.soldCount++;
      return state;
    },
    observe: ([state]) => state.layout.soldCount,
  });
}

for (const isLarge of [false, true]) {
  const valueCount = isLarge ? 300 : 3;

  testKnownBug(
    `the first batch of a state of ${valueCount} values can take and change a layout`,
    isLarge ? /decider_failed.*outside its state/ : undefined,
    async (context) => {
      const shows = await registerShows(context, { ownCount: valueCount });
      await shows.appendEvents("a", "create", "open", "sell");
      assert.equal(await shows.getResult("a"), 1);
    },
  );

  testKnownBug(
    `a state of ${valueCount} values can change a layout that another item has frozen`,
    isLarge ? /decider_failed.*read only property 'soldCount'/ : undefined,
    async (context) => {
      const shows = await registerShows(context, { ownCount: valueCount });
      await shows.appendEvents("a", "create", "open", "freeze");
      assert.equal(await shows.getResult("a"), 0);
      await shows.appendEvents("b", "create", "open", "sell");
      assert.equal(await shows.getResult("b"), 1);
    },
  );

  testKnownBug(
    `a layout stays writable after a no-op write and a freeze, beside a constant of ${valueCount} values`,
    isLarge ? /decider_failed.*read only property 'soldCount'/ : undefined,
    async (context) => {
      const shows = await registerShows(context, { constantCount: valueCount });
      await shows.appendEvents("a", "release", "open", "freeze", "open", "sell");
      assert.equal(await shows.getResult("a"), 1);
    },
  );

  testKnownBug(
    `a layout stays intact after a no-op write and a freeze, beside a constant of ${valueCount} values`,
    isLarge ? SYMPTOM : undefined,
    async (context) => {
      const shows = await registerShows(context, { constantCount: valueCount });
      await shows.appendEvents("a", "release", "open", "sellFirst", "freeze");
      await shows.appendEvents("b", "open");
      assert.equal(await shows.getResult("a"), 1);
      assert.equal(await shows.getResult("b"), 0, "another show has the sale");
    },
  );
}

test("no fold changes a layout that evolve takes only if a frozen constant fails ===", async (context) => {
  const [openStatus, closedLayout] = [{}, { soldCount: 0 }];
  const shows = await registerRules<any>(context, {
    initialState: { status: openStatus, holds: [], prices: listIndexes(300) },
    evolve(state, { data }) {
      if (data === "close") return { ...state, status: null };
      if (data === "open") return { ...state, layout: state.status === openStatus ? { soldCount: 0 } : closedLayout };
      if (data === "freeze") return freezeDeeply(state);
      if (data === "release") state.holds.pop();
      if (data === "sell") state.layout.soldCount++;
      return state;
    },
    observe: ([state]) => state.layout.soldCount,
  });
  await shows.appendEvents("a", "release", "open", "sell", "freeze");
  await shows.appendEvents("b", "close", "open");
  assert.equal(await shows.getResult("a"), 1);
  assert.equal(await shows.getResult("b"), 0, "another show has the sale");
});

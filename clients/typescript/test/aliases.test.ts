// Programs whose states refer to one part of `initialState` through several fields.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { testKnownBug } from "./expected_failure.js";
import { createSeats, createVisitCounter, listIndexes, registerRules } from "./rules.js";

const SYMPTOM = /the previous day has the visitor/;

function registerMuseum(context: TestContext, initialState: any = { visitors: [], day: {} }) {
  return registerRules<any>(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "archive") return { ...initialState, previousVisitors: state.visitors };
      if (data === "reset") return { ...initialState, previousVisitors: state.day.visitors };
      if (data === "archiveInPlace") return Object.assign(state, initialState, { previousVisitors: state.visitors });
      if (data === "clone") return structuredClone(state);
      if (data === "select") return { ...state, visitors: state.day.visitors };
      if (data === "clear") state.day.visitors = initialState.visitors;
      else if (data === "clearField") state.visitors = initialState.visitors;
      else if (data === "newDay") return { ...state, day: Object.freeze({ visitors: initialState.visitors }) };
      else if (data === "guest") state.day.visitors.push(data);
      else if (data === "grow") state.codes = listIndexes(100);
      else state.visitors.push(data);
      return state;
    },
    observe: ([state], { field = "previousVisitors" }) => state[field],
  });
}

test("an initial array that a reset keeps before its first change is distinct from the new one", async (context) => {
  const museum = await registerMuseum(context);
  for (const data of ["archive", "archive", "bob"]) await museum.getResult("a", { data });
  assert.deepEqual(await museum.getResult("a"), [], SYMPTOM.source);
});

for (const isLarge of [false, true])
  testKnownBug(
    `an initial array that evolve has assigned to a nested field of a ${isLarge ? "large" : "small"} state is distinct from that of the next reset`,
    isLarge ? SYMPTOM : undefined,
    async (context) => {
      const museum = await registerMuseum(context);
      // The long name makes the state resident.
      await museum.appendEvents("a", "x".repeat(200), ...(isLarge ? ["grow"] : []), "clear", "reset", "bob");
      assert.deepEqual(await museum.getResult("a"), [], SYMPTOM.source);
    },
  );

testKnownBug("a reset separates two fields that share an array in the initial state", SYMPTOM, async (context) => {
  const visitors: string[] = [];
  const museum = await registerMuseum(context, { visitors, previousVisitors: visitors });
  await museum.appendEvents("a", "x".repeat(200), "clearField", "archive", "bob");
  assert.deepEqual(await museum.getResult("a"), [], SYMPTOM.source);
});

testKnownBug(
  "a clone separates two fields to which two events have assigned an initial array",
  SYMPTOM,
  async (context) => {
    const museum = await registerMuseum(context);
    await museum.appendEvents("a", "x".repeat(200), "archiveInPlace", "archiveInPlace", "clone", "bob");
    assert.deepEqual(await museum.getResult("a"), [], SYMPTOM.source);
  },
);

for (const assignment of ["clear", "newDay"]) {
  test(`evolve can change the initial array that the event ${assignment} assigns to a nested field`, async (context) => {
    const museum = await registerMuseum(context);
    await Promise.all([museum.appendEvents("a", assignment, "guest"), museum.appendEvents("b", assignment)]);
    assert.deepEqual(await museum.getResult("a", { field: "day" }), { visitors: ["guest"] });
    assert.deepEqual(await museum.getResult("a", { field: "visitors" }), []);
    assert.deepEqual(await museum.getResult("b", { field: "day" }), { visitors: [] });
  });

  test(`a field shares the array that it takes from a nested field after the event ${assignment}`, async (context) => {
    const museum = await registerMuseum(context);
    await museum.appendEvents("a", assignment, "select", "bob");
    assert.deepEqual(await museum.getResult("a", { field: "day" }), { visitors: ["bob"] });
  });
}

test("copies in a nested field do not end the identity of other nested objects", async (context) => {
  const initialState = { seats: createSeats(40), basket: [] };
  const shop = await registerRules<any>(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "logout") return {};
      if (data === "login") return { user: { seat: initialState.seats[1], basket: initialState.basket } };
      if (data === "sell") state.seats[0].isSold = true;
      else state.user.basket.push(data);
      return state;
    },
    observe: ([{ user }]) => user && [initialState.seats.indexOf(user.seat), user.basket],
  });
  await shop.getResult("b", { data: "sell" });
  await shop.appendEvents("a", "logout", "login", "ticket");
  assert.deepEqual(await shop.getResult("a"), [1, ["ticket"]]);
});

test("copies in a nested field of a small state add no scan per event to a large one", async (context) => {
  const initialState = { basket: [], user: {} };
  const counters: { visitCount: number }[] = [];
  const shop = await registerRules<any>(context, {
    initialState,
    evolve(state, { data }) {
      if (data === "open") {
        const counter = createVisitCounter();
        return (counters.push(counter), { orders: counter.node });
      }
      if (data === "clear") state.user.basket = initialState.basket;
      else if (data === "add") state.user.basket.push(data);
      else state.orders[`order${data}`] = true;
      return state;
    },
    observe: ([state]) => state.user?.basket ?? state.orders.order1999,
  });
  await Promise.all([shop.appendEvents("a", "clear", "add"), shop.appendEvents("b", "open", ...listIndexes(2000))]);
  assert.deepEqual([await shop.getResult("a"), await shop.getResult("b")], [["add"], true]);
  const visitCount = counters.reduce((sum, counter) => sum + counter.visitCount, 0);
  assert.ok(visitCount < 2000, `${visitCount} visits`);
});

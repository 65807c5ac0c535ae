// A registered decider answers as its rules do on a plain fold of the log, whatever the size of its states.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test, type TestContext } from "node:test";
import { inspect, types } from "node:util";
import type { Event } from "@wildgate/tagstore";
import { testKnownBug } from "./expected_failure.js";
import { countSold, createSeats, listIndexes, registerRules, type Rules } from "./rules.js";
import { closeAfter, createClient } from "./workers.js";

for (const seatCount of [3, 3000]) {
  test(`an initial array keeps its identity beside a changed one of ${seatCount} seats`, async (context) => {
    const prices = [40, 60];
    const shop = await registerRules(context, {
      initialState: { prices, seats: Array(seatCount).fill(false) },
      evolve: (state, { data }) => ((state.seats[data] = true), state),
      observe: ([state]) => state!.prices === prices,
    });
    for (const data of [0, 1, 2]) assert.equal(await shop.getResult("a", { data }), true);
  });

  const identityBug = seatCount > 32 ? /the rules/ : undefined;
  testKnownBug(
    `an unchanged part of an initial state with ${seatCount} seats keeps its identity`,
    identityBug,
    async (context) => {
      const [presalePrices, seats] = [[40, 60], createSeats(seatCount)];
      const definition = {
        initialState: { prices: presalePrices, seats },
        evolve: (state: any, { data }: any) => ((state.seats[data].isSold = true), state),
      };
      const observers: Record<string, Rules<any>["observe"]> = {
        "the rules": ([state]) => state.prices === presalePrices && seats.indexOf(state.seats[2]) === 2,
        "the command": ([state], { prices, seat }) => state.prices === prices && state.seats[2] === seat,
        "another state": ([state, other]) => state.prices === other.prices && state.seats[2] === other.seats[2],
      };
      for (const [source, observe] of Object.entries(observers)) {
        const shop = await registerRules(context, { ...definition, observe });
        await Promise.all([shop.appendEvents("a", 0), shop.appendEvents("b", 1)]);
        const fields = source === "the command" ? { prices: presalePrices, seat: seats[2] } : {};
        assert.equal(await shop.getResult(source === "another state" ? "ab" : "a", fields), true, source);
      }
      assert.equal(countSold(seats), 0);
    },
  );

  testKnownBug(
    `an unchanged part of a module-level layout with ${seatCount} seats keeps its identity`,
    identityBug && /the seat is a copy/,
    async (context) => {
      const layout = createSeats(seatCount);
      const shop = await registerRules<any>(context, {
        initialState: {},
        evolve: (state, { data }) => (
          data === "open" ? (state.seats = layout) : (state.seats[data].isSold = true),
          state
        ),
        observe: ([{ seats }]) => seats[2] === layout[2],
      });
      await Promise.all([shop.appendEvents("a", "open", 0, 1), shop.appendEvents("b", "open")]);
      for (const item of "ab") assert.equal(await shop.getResult(item), true, "the seat is a copy");
    },
  );

  for (const precedingCount of [0, 4000]) {
    const subject = `a module-level layout of ${seatCount} seats that follows ${precedingCount} events`;

    test(`decide does not change ${subject}`, async (context) => {
      const layout = createSeats(seatCount);
      const shop = await registerRules<any>(context, {
        initialState: { notes: [] },
        evolve: (state, { data }) => (data === "open" ? { ...state, seats: layout } : (state.notes.push(data), state)),
        observe: ([{ seats }]) => [seats[0] === layout[0], countSold(seats), (seats[2].isSold = true)],
      });
      for (const item of "ab") await shop.appendEvents(item, ...listIndexes(precedingCount), "open");
      for (const item of "aab") assert.deepEqual(await shop.getResult(item), [true, 0, true]);
      assert.equal(countSold(layout), 0);
    });
  }

  for (const precedingCount of [0, 300]) {
    const layoutBug = precedingCount > 0 ? /another show has the sales/ : undefined;
    testKnownBug(
      `evolve changes its own copy of a module-level layout of ${seatCount} seats that follows ${precedingCount} events`,
      layoutBug,
      async (context) => {
        const layout = createSeats(seatCount);
        const shop = await registerRules<any>(context, {
          initialState: { notes: [] },
          evolve(state, { data }) {
            if (data === "open") state.seats = layout;
            else if (state.seats) state.seats[data].isSold = true;
            else state.notes.push(data);
            return state;
          },
          observe: ([{ seats }]) => countSold(seats),
        });
        await shop.appendEvents("a", ...listIndexes(precedingCount), "open", 0, 1);
        await shop.appendEvents("b", ...listIndexes(precedingCount), "open");
        assert.equal(await shop.getResult("a"), 2);
        assert.equal(await shop.getResult("b"), 0, "another show has the sales");
        assert.equal(countSold(layout), 0);
      },
    );
  }

  test(`a change that the next decision would undo does not reach it, with ${seatCount} seats`, async (context) => {
    const shop = await registerRules(context, {
      initialState: createSeats(seatCount),
      evolve: (seats) => seats,
      observe: ([seats]) => (seats![0]!.isSold = !seats![0]!.isSold),
    });
    await shop.getResult("a");
    assert.deepEqual(await Promise.all(listIndexes(20).map(() => shop.getResult("a"))), Array(20).fill(true));
  });
}

test("evolve cannot change an object that a state has had unnoticed in the call that takes it", async (context) => {
  let layout: { isSold: boolean }[] | undefined;
  const shop = await registerRules<any>(context, {
    initialState: {},
    evolve(state, { data }) {
      state.seats ??= layout ??= createSeats(3);
      if (data !== "open") state.seats[data].isSold = true;
      return state;
    },
    observe: ([{ seats }]) => countSold(seats),
  });
  await Promise.all([shop.appendEvents("a", "open"), shop.appendEvents("b", 1)]);
  assert.equal(await shop.getResult("a"), 0);
  await assert.rejects(shop.getResult("b"), { code: "decider_failed", message: /outside its state/ });
  assert.equal(await shop.getResult("a"), 0);
});

test("a table that the application fills stays filled, also in a state", async (context) => {
  const prices = new Map<number, number>();
  const loadPrices = () => (prices.size > 0 ? prices : prices.set(0, 5));
  const shop = await registerRules<any>(context, {
    initialState: {},
    evolve: (state, { data }) => (data === "open" ? { prices: loadPrices() } : state),
    observe: ([state]) => [state.prices === prices, state.prices?.size ?? 0],
  });
  await shop.appendEvents("a", "announce");
  assert.deepEqual(await shop.getResult("a"), [false, 0]);
  for (const [index, item] of [..."abc"].entries()) {
    loadPrices().set(index, 5);
    await shop.appendEvents(item, "open");
    for (const other of ["a", item]) assert.deepEqual(await shop.getResult(other), [true, index + 1]);
  }
});

test("a table in a command that the rules fill by name stays filled", async (context) => {
  const venue = { prices: [] as number[] };
  let isLoaded = false;
  const shop = await registerRules(context, {
    initialState: 0,
    evolve: (state) => state,
    observe(_states, command) {
      isLoaded ||= venue.prices.push(5) > 0;
      return [command.venue === venue, command.venue.prices];
    },
  });
  assert.deepEqual([await shop.getResult("a", { venue }), venue.prices], [[true, [5]], [5]]);
});

test("a fold does not read an initial state that evolve names for each event", async (context) => {
  let readCount = 0;
  const countReads = { getPrototypeOf: (target: object) => (readCount++, Reflect.getPrototypeOf(target)) };
  const initialState = { venue: new Proxy({}, countReads), seats: createSeats(1000) };
  const shop = await registerRules(context, {
    initialState,
    evolve: (state, { data }) => (data === "reset" ? initialState : ((state.seats[data]!.isSold = true), state)),
    observe: ([state]) => countSold(state!.seats),
  });
  await shop.appendEvents("a", ...listIndexes(1000));
  assert.deepEqual([await shop.getResult("a"), countSold(initialState.seats)], [1000, 0]);
  assert.ok(readCount < 1000, `${readCount} reads`);
});

test("decide gets real objects of a large state, and none of its changes stays", async (context) => {
  const marker = Symbol("marker");
  const changes: ((state: any) => unknown)[] = [
    (state) => state.opened.setTime(5),
    (state) => (state.seats.total = 1),
    (state) => (state.owners.total = 1),
    (state) => (state.seats[0][marker] = 1),
    (state) => Object.defineProperty(state.seats[0], "hidden", { value: 1 }),
    (state) => Object.setPrototypeOf(state.seats[0], null),
    (state) => Object.freeze(state.seats.reverse()),
    (state) => Object.freeze(state.seats),
  ];
  const shop = await registerRules<any>(context, {
    initialState: undefined,
    evolve(state = Object.freeze({ seats: [], owners: new Map(), opened: new Date(0) }), { data }) {
      state.seats.push({ number: data });
      state.owners.set(data, "ada");
      return state;
    },
    observe([state], { changeIndex }) {
      try {
        assert.ok(!types.isProxy(state) && Map.prototype.has.call(state.owners, 0));
        assert.deepEqual(structuredClone(state), state);
        const text = inspect(state, { showHidden: true, maxArrayLength: null });
        changes[changeIndex]?.(state);
        return text;
      } catch (error) {
        return `${error}`;
      }
    },
  });
  await shop.appendEvents("a", ...listIndexes(100));
  const expected = await shop.getResult("a");
  assert.match(expected as string, /number: 99/);
  for (const changeIndex of listIndexes(changes.length + 1))
    assert.equal(await shop.getResult("a", { changeIndex }), expected);
  await shop.appendEvents("a", 100);
  assert.match((await shop.getResult("a")) as string, /number: 100/);
});

test("a change through one state shows neither in another nor in the constant", async (context) => {
  const unknownAccount = { balance: 0 };
  const shop = await registerRules(context, {
    initialState: unknownAccount,
    evolve: (account) => account,
    observe: (accounts) => accounts.map((account) => ++account.balance - unknownAccount.balance),
  });
  assert.deepEqual([await shop.getResult("ab"), await shop.getResult("a")], [[1, 1], [1]]);
});

for (const [precedingCount, priceCount] of [
  [0, 2],
  [300, 2],
  [300, 2000],
] as const) {
  const subject = `${priceCount} prices after ${precedingCount} events`;

  test(`a change by evolve does not show in the constant during its call, with ${subject}`, async (context) => {
    const listPrices = Array(priceCount).fill(100);
    const shop = await registerRules<any>(context, {
      initialState: { prices: listPrices, notes: [], discountCount: 0 },
      evolve(state, { data }) {
        if (data !== "discount") state.notes.push(data);
        else if ((state.prices[0] = 50) < listPrices[0]) state.discountCount++;
        return state;
      },
      observe: ([{ notes, discountCount }]) => [notes.length, discountCount],
    });
    await shop.appendEvents("a", ...listIndexes(precedingCount), "discount", 0);
    assert.deepEqual(await shop.getResult("a"), [precedingCount + 1, 1]);
  });
}

testKnownBug(
  "a layout that enters, changes and leaves a large state within one step stays intact",
  /the layout has the sale/,
  async (context) => {
    const layout = createSeats(1000);
    const shop = await registerRules<any>(context, {
      initialState: { notes: [] },
      evolve(state, { data }) {
        if (data === "sell") state.seats[0].isSold = true;
        else state.seats = data === "open" ? layout : state.notes.push(data);
        return state;
      },
      observe: () => countSold(layout),
    });
    await shop.appendEvents("a", ...listIndexes(330), "open", "sell", ...listIndexes(100));
    assert.equal(await shop.getResult("a"), 0, "the layout has the sale");
  },
);

test("an object that the application has changed, created late or frozen may enter a state", async (context) => {
  const [tier, holds] = [{ price: 1 }, new Set()];
  let lateTier: object | undefined;
  // As Immer does.
  const freezeSet = (set: Set<unknown>) =>
    Object.isFrozen(set) || Object.freeze(Object.defineProperty(set, "add", { value: assert.fail }));
  const shop = await registerRules<any>(context, {
    initialState: { holds, tiers: [] },
    evolve(state, { data }) {
      freezeSet(state.holds);
      state.tiers.push(data === "tier" ? tier : data === 250 ? (lateTier ??= {}) : data);
      return state;
    },
    observe: ([{ tiers }]) => [tiers.at(-1) === tier && tier.price, !!lateTier && tiers.includes(lateTier)],
  });
  await shop.appendEvents("a", ...listIndexes(300));
  assert.deepEqual(await shop.getResult("a"), [false, true]);
  tier.price = 2;
  await shop.appendEvents("b", "tier");
  assert.deepEqual(await shop.getResult("b"), [2, false]);
});

test("a fold does not read its state or a large table for each event", async (context) => {
  let readCount = 0;
  const countReads = { getPrototypeOf: (target: object) => (readCount++, Reflect.getPrototypeOf(target)) };
  const table = [new Proxy({}, countReads), ...createSeats(2000)];
  let unsetVariable: unknown;
  const shop = await registerRules<any[]>(context, {
    initialState: [],
    evolve: (state, { data }) => {
      // The word this means nothing here.
      state.push(unsetVariable ?? table[data]);
      return state;
    },
    observe: ([state]) => state!.length,
  });
  await shop.appendEvents("a", ...listIndexes(2000));
  assert.equal(await shop.getResult("a"), 2000);
  assert.ok(readCount < 2000, `${readCount} reads`);
});

test("rules neither freeze nor change the caller's command", async (context) => {
  const shop = await registerRules(context, {
    initialState: 0,
    evolve: (state) => state,
    observe: (_states, { seats }) => (seats.push("A2"), Object.freeze(seats)),
  });
  for (const seats of [["A1"], Object.freeze(["A1"])]) {
    const isFrozen = Object.isFrozen(seats);
    assert.deepEqual(
      [await shop.getResult("a", { seats }), seats, Object.isFrozen(seats)],
      [["A1", "A2"], ["A1"], isFrozen],
    );
  }
});

test("a state may keep deeply nested data", async (context) => {
  const shop = await registerRules<any>(context, {
    initialState: null,
    evolve: (_state, { data }) => data,
    observe: ([state]) => Array.isArray(state),
  });
  await shop.appendEvents("a", new TextEncoder().encode("[".repeat(9000) + "]".repeat(9000)));
  assert.equal(await shop.getResult("a"), true);
});

test("a command keeps the identity of an object that the rules reach only later", async (context) => {
  const tiers = new Map<string, object>();
  const getTier = (name: string) => tiers.get(name) ?? tiers.set(name, {}).get(name)!;
  const shop = await registerRules(context, {
    initialState: 0,
    evolve: (state) => state,
    observe: (_states, { tier, name }) => tier === getTier(name),
  });
  for (const name of ["silver", "gold", "gold"])
    assert.deepEqual(await shop.getResult("a", { tier: getTier(name), name }), true);
});

const soldCounts = new WeakMap<object, number>();

/** Each returns an aggregate whose `increment` changes a count that no property has. */
const AGGREGATES: Record<string, () => { increment(): number }> = {
  "a private field": () =>
    new (class {
      #count = 0;
      increment() {
        return ++this.#count;
      }
    })(),
  "a weak map": () =>
    new (class {
      increment() {
        return soldCounts.set(this, (soldCounts.get(this) ?? 0) + 1).get(this)!;
      }
    })(),
  "a closure": (count = 0) => ({ increment: () => ++count }),
  "an object of a closure": (numbers: number[] = []) => ({ increment: () => numbers.push(0) }),
  "the receiver of a bound method": () => ({ increment: Array.prototype.push.bind([], 0) }),
  "the this of an arrow function": () =>
    new (class {
      count = 0;
      createFacade() {
        return { increment: () => ++this.count };
      }
    })().createFacade(),
  "a weak set": () =>
    new (class {
      issued = new WeakSet();
      increment() {
        return this.issued.has(this) ? 2 : (this.issued.add(this), 1);
      }
    })(),
  "a subclass of Set": () =>
    new (class extends Set {
      increment() {
        return this.add(this.size).size;
      }
    })(),
};

/** Runs Client.decide on an aggregate, with one conflict. `decide` is asynchronous if `observe` is. */
function decideWithConflict<State>(initialState: State, observe: (state: State) => unknown) {
  const tags = [crypto.randomUUID()];
  const events = [{ type: "Issued", tags }];
  let hasDecided = false;
  let conflictingAppend: Promise<unknown> | undefined;
  const client = createClient<Event>(0, {
    async fetch(url, init) {
      if (hasDecided) await (conflictingAppend ??= createClient<Event>().append({ events }));
      return fetch(url, init);
    },
  });
  return client.decide<State, unknown>({
    query: { items: [{ tags }] },
    initialState,
    evolve: (state) => state,
    decide(state) {
      hasDecided = true;
      const result = observe(state);
      return result instanceof Promise ? result.then((result) => ({ events, result })) : { events, result };
    },
  });
}

for (const [name, createAggregate] of Object.entries(AGGREGATES)) {
  test(`Client.decide does not decide again after a change to ${name}`, async () => {
    const outcome = decideWithConflict(createAggregate(), (aggregate) => aggregate.increment());
    await assert.rejects(outcome, { code: "conflict", message: /cannot be repeated/ });
  });
}

test("Client.decide decides again after reading the parameters of a URL", async () => {
  const { result } = await decideWithConflict(new URL("https://shop.invalid/?seat=A1"), (url) =>
    url.searchParams.get("seat"),
  );
  assert.equal(result, "A1");
});

const basketTotals = new WeakMap<object, number>();

/** Each returns an object whose `getTotal` keeps the result of its first call. */
const MEMOS: Record<string, () => { getTotal(total: number): number }> = {
  "a private field": () =>
    new (class {
      #total?: number;
      getTotal(total: number) {
        return (this.#total ??= total);
      }
    })(),
  "a new property of an instance": () =>
    new (class {
      declare total?: number;
      getTotal(total: number) {
        return (this.total ??= total);
      }
    })(),
  "a private field that was null": () =>
    new (class {
      #cache: { total: number } | null = null;
      getTotal(total: number) {
        if (this.#cache === null) this.#cache = { total };
        return this.#cache.total;
      }
    })(),
  "a weak map": () =>
    new (class {
      getTotal(total: number) {
        if (!basketTotals.has(this)) basketTotals.set(this, total);
        return basketTotals.get(this)!;
      }
    })(),
};

for (const [name, createMemo] of Object.entries(MEMOS)) {
  const symptom = name === "a new property of an instance" ? undefined : /cannot be repeated/;
  testKnownBug(`Client.decide decides again after reading a memo in ${name}`, symptom, async () => {
    let executionCount = 0;
    assert.equal((await decideWithConflict(createMemo(), (memo) => memo.getTotal(++executionCount))).result, 2);
  });
}

test("a conflict does not restart a generator whose private counter was unset", async () => {
  const generator = new (class {
    #lastId?: number;
    generateId() {
      return (this.#lastId = (this.#lastId ?? 0) + 1);
    }
  })();
  const ids: number[] = [];
  await decideWithConflict({ generator }, (state) => {
    // Another caller takes an ID during the append.
    setImmediate(() => ids.push(generator.generateId()));
    return state.generator.generateId();
  }).catch((error) => assert.equal(error.code, "conflict"));
  ids.push(generator.generateId(), generator.generateId());
  assert.deepEqual(ids, [...new Set(ids)]);
});

test("a conflict does not undo another caller's change to an object in a private field", async () => {
  const generator = new (class {
    #counter = { lastId: 0 };
    generateId() {
      return ++this.#counter.lastId;
    }
  })();
  const outcome = decideWithConflict({ generator }, (state) => {
    setImmediate(() => generator.generateId());
    return state.generator.generateId();
  });
  await assert.rejects(outcome, { code: "conflict", message: /another caller/ });
  assert.equal(generator.generateId(), 3);
});

test("Client.decide keeps a memo whose flag it cannot reset", async () => {
  const basket = new (class {
    #total?: number;
    #hasTotal = false;
    getTotal() {
      if (!this.#hasTotal) [this.#total, this.#hasTotal] = [5, true];
      return this.#total;
    }
  })();
  const outcome = decideWithConflict(basket, (state) => state.getTotal());
  await assert.rejects(outcome, { code: "conflict", message: /cannot be repeated/ });
  assert.equal(basket.getTotal(), 5);
});

test("Client.decide does not decide again after filling a private field whose name a subclass repeats", async () => {
  class Basket {
    #total?: number;
    getTotal() {
      return (this.#total ??= 5);
    }
  }
  class GiftBasket extends Basket {
    #total = 1;
    override getTotal() {
      return super.getTotal() + this.#total;
    }
  }
  const outcome = decideWithConflict(new GiftBasket(), (basket) => basket.getTotal());
  await assert.rejects(outcome, { code: "conflict", message: /cannot be repeated/ });
});

testKnownBug("Client.decide decides again after reading a memo in a closure", /cannot be repeated/, async () => {
  let total: number | undefined;
  assert.equal((await decideWithConflict({ getTotal: () => (total ??= 5) }, ({ getTotal }) => getTotal())).result, 5);
});

test("Client.decide decides again if it can restore what a private field holds", async () => {
  class Ledger {
    readonly #numbers: number[] = [];
    readonly #step = 1n;
    issueNumber() {
      return this.#numbers.push(0) * Number(this.#step);
    }
  }
  const offsets = [0];
  const state = {
    ledger: new Ledger(),
    addOffset: (number: number) => number + offsets[0]!,
    format: new Intl.NumberFormat(),
  };
  const { result, executionCount } = await decideWithConflict(state, ({ ledger, addOffset }) =>
    addOffset(ledger.issueNumber()),
  );
  assert.deepEqual([result, executionCount], [1, 2]);
});

test("Client.decide undoes a change by an arrow function that is a field of the state", async () => {
  class Ledger {
    count = 0;
    increment = () => ++this.count;
  }
  const { result, executionCount } = await decideWithConflict(new Ledger(), (ledger) => ledger.increment());
  assert.deepEqual([result, executionCount], [1, 2]);
});

test("Client.decide decides again if the word this occurs only in a string", async () => {
  const { result, executionCount } = await decideWithConflict({ count: 0 }, (state) => `this is ${++state.count}`);
  assert.deepEqual([result, executionCount], ["this is 1", 2]);
});

test("Client.decide keeps a table in its state that decide fills by name", async () => {
  const prices: number[] = [];
  let isLoaded = false;
  const outcome = decideWithConflict({ prices }, () => (isLoaded ||= prices.push(5) > 0));
  await assert.rejects(outcome, { code: "conflict", message: /through a variable/ });
  assert.deepEqual(prices, [5]);
});

test("Client.decide keeps another caller's change during an await of decide", async () => {
  const counter = { lastId: 0 };
  const outcome = decideWithConflict(
    { counter },
    () => new Promise((resolve) => setImmediate(() => resolve(++counter.lastId))),
  );
  await assert.rejects(outcome, { code: "conflict", message: /after an await/ });
  assert.equal(counter.lastId, 1);
});

test("Client.decide undoes a change before the first await of decide", async () => {
  const { result, executionCount } = await decideWithConflict({ count: 0 }, async (state) => await ++state.count);
  assert.deepEqual([result, executionCount], [1, 2]);
});

function importPackage(context: TestContext, source: string): Promise<any> {
  const directory = mkdtempSync(join(tmpdir(), "tagstore-test-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const path = join(directory, "node_modules", "index.mjs");
  mkdirSync(dirname(path));
  writeFileSync(path, source);
  return import(path);
}

test("Client.decide does not decide again after a change to an object or a closure of a package", async (context) => {
  const source = "export class Counter { count = 0; }; export const createCounter = (count = 0) => () => ++count;";
  const { Counter, createCounter } = await importPackage(context, source);
  const counter = new Counter();
  for (const increment of [() => ++counter.count, createCounter()]) {
    const outcome = decideWithConflict({ increment }, (state) => state.increment());
    await assert.rejects(outcome, { code: "conflict", message: /cannot be repeated/ });
  }
});

test("Client.decide decides again after calling a pure function of a package", async (context) => {
  const { createScale } = await importPackage(context, "export const createScale = (factor) => (x) => factor * x;");
  const { result, executionCount } = await decideWithConflict({ scale: createScale(2) }, ({ scale }) => scale(3));
  assert.deepEqual([result, executionCount], [6, 2]);
});

test("what evolve can name does not include the states of a handle that it reaches", async (context) => {
  const client = createClient<Event>();
  let readCount = 0;
  const countReads = { ownKeys: (target: object) => (readCount++, Reflect.ownKeys(target)) };
  const registerFold = (name: string, initialState: unknown, evolve: (state: unknown) => unknown) => {
    const fold = client.defineFold({ initialState, evolve });
    const decide = () => ({ events: [{ type: "Reached", tags: [name] }], result: null });
    return closeAfter(context, client.register({ name, folds: { fold }, query: () => [fold.select(name)], decide }));
  };
  const first = await registerFold("reached", new Proxy({}, countReads), (state) => state);
  const second = await registerFold("reaching", 0, () => Number(Boolean(first)));
  readCount = 0;
  await second.decide(null);
  assert.equal(readCount, 0);
});

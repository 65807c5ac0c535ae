import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { expectKnownBug } from "./expected_failure.js";
import { closeAfter, createClient } from "./workers.js";

/** Sends commands with a tier that the rules reach only after forwarding has begun. */
async function sendLateTier(context: TestContext, name: string): Promise<void> {
  const tiers = new Map<string, object>();
  let forwardedCount = 0;
  const startWorker = (index: number) => {
    const client = createClient<Event>(index);
    const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    const registration = client.register(
      {
        name,
        folds: { count },
        query: ({ show }: { show: string; originIndex: number; tier?: object }) => [count.select(show)],
        decide({ show, originIndex, tier }) {
          if (originIndex !== index) forwardedCount++;
          const type = tier === tiers.get("gold") ? "Recognized" : "Unrecognized";
          return { events: [{ type, tags: [show] }], result: type };
        },
      },
      { trustsPeers: true },
    );
    return closeAfter(context, registration);
  };
  const handles = await Promise.all([0, 1].map(startWorker));
  const sendCommands = (show: string, tier?: object) =>
    handles.map((handle, originIndex) => handle.decide({ show, originIndex, tier }));
  const sendBurst = (tier?: object) =>
    Promise.allSettled(Array.from({ length: 50 }, () => sendCommands(crypto.randomUUID(), tier)).flat());
  // The first commands of a process are compared on initial states before they run in another.
  await waitUntil("commands are forwarded", async () => (await sendBurst(), forwardedCount > 400));
  await sendBurst(tiers.set("gold", {}).get("gold"));
}

test("with trustsPeers, a command keeps the identity of an object that the rules reach only later", (context) =>
  expectKnownBug(/a peer has decided on a copy/, async () => {
    // One comparison on initial states, or a change of owners, can hide the bug in a round.
    for (let round = 0; round < 5; round++) {
      await sendLateTier(context, `late-tier-${round}`);
      const { totals } = await createClient().count({ items: [{ types: ["Unrecognized"] }] });
      assert.equal(totals[0]!.count, 0, "a peer has decided on a copy of the tier");
    }
  }));

test("Client.decide undoes a change through the this of an arrow function, or throws the conflict", () =>
  expectKnownBug(/the first execution's change has stayed/, async () => {
    class Counter {
      count = 0;
      createFacade() {
        return { increment: () => ++this.count };
      }
    }
    const [client, tags] = [createClient<Event>(), ["facade"]];
    const events = [{ type: "Issued", tags }];
    let executionCount = 0;
    const outcome = client.decide({
      query: { items: [{ tags }] },
      initialState: new Counter().createFacade(),
      evolve: (state) => state,
      async decide(state) {
        if (++executionCount === 1) await client.append({ events });
        return { events, result: state.increment() };
      },
    });
    const { result } = await outcome.catch((error) => (assert.equal(error.code, "conflict"), { result: 1 }));
    assert.equal(result, 1, "the first execution's change has stayed");
  }));

test("Client.decide keeps a table in its state that decide fills by name, or throws the conflict", () =>
  expectKnownBug(/the table is erased/, async () => {
    const [client, tags, prices] = [createClient<Event>(), ["table"], [] as number[]];
    const events = [{ type: "Issued", tags }];
    let isLoaded = false;
    const outcome = client.decide({
      query: { items: [{ tags }] },
      initialState: { prices },
      evolve: (state) => state,
      async decide() {
        if (!isLoaded) await client.append({ events });
        isLoaded ||= prices.push(5) > 0;
        return { events, result: null };
      },
    });
    await outcome.catch((error) => assert.equal(error.code, "conflict"));
    assert.deepEqual(prices, [5], "the table is erased");
  }));

test("Client.decide keeps another caller's change during an await of decide, or throws the conflict", () =>
  expectKnownBug(/the counter is rewound/, async () => {
    const [client, tags, counter] = [createClient<Event>(), ["counter"], { lastId: 0 }];
    const events = [{ type: "Issued", tags }];
    let otherCall: Promise<number> | undefined;
    const outcome = client.decide({
      query: { items: [{ tags }] },
      initialState: { counter },
      evolve: (state) => state,
      async decide() {
        await (otherCall ??= client.append({ events }).then(() => ++counter.lastId));
        return { events, result: null };
      },
    });
    await outcome.catch((error) => assert.equal(error.code, "conflict"));
    assert.equal(counter.lastId, 1, "the counter is rewound");
  }));

/** Each has the size of a state, and the events that give it a layout from a cache and sell a seat. */
const UNSEEN_CHANGES = {
  "the call that first takes it": [0, ["Sold"]],
  "the batch that first takes it into a large state": [100_000, ["Opened", "Sold"]],
} as const;

for (const [moment, [noteCount, types]] of Object.entries(UNSEEN_CHANGES)) {
  test(`evolve does not change a layout of other items in ${moment}`, (context) =>
    expectKnownBug(/another show has the sale/, async () => {
      const [client, name] = [createClient<Event>(), crypto.randomUUID()];
      let layout: boolean[] | undefined;
      const shows = client.defineFold<{ notes: number[]; seats?: boolean[] }>({
        initialState: { notes: Array(noteCount).fill(0) },
        evolve(state, { type }) {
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
    }));
}

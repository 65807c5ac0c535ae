import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

type Command = { tier: object; note?: string };
type Rule = (command: Command) => boolean;

class Catalog {
  readonly #tier: object;

  constructor(tier: object) {
    this.#tier = tier;
  }

  hasTier({ tier }: Command): boolean {
    return tier === this.#tier;
  }

  createRule(): Rule {
    return (command) => this.hasTier(command);
  }
}

const callMethod = (catalog: Catalog) => (command: Command) => catalog.hasTier(command);
const searchSet = (tiers: WeakSet<object>) => (command: Command) => tiers.has(command.tier);
const compareTiers = (tier: object, command: Command) => command.tier === tier;

/** Each rule reaches `tier` in another way. */
const RULE_FACTORIES: Record<string, (tier: object) => Rule> = {
  "a closure": (tier) => (command) => compareTiers(tier, command),
  "a private field": (tier) => callMethod(new Catalog(tier)),
  "a weak set": (tier) => searchSet(new WeakSet([tier])),
  "a bound argument": (tier) => compareTiers.bind(undefined, tier),
  "the this of an arrow function": (tier) => new Catalog(tier).createRule(),
};

for (const [name, createRule] of Object.entries(RULE_FACTORIES)) {
  test(`a command keeps the identity of an object that the rules reach through ${name}`, async (context) => {
    const [client, expectedTier] = [createClient(), { name: "gold" }];
    const fold = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    const registration = client.register({
      name,
      folds: { fold },
      query: (_command: Command) => [fold.select(name)],
      decide: (received) => ({ result: [applyRule(received), received.note] }),
    });
    const handle = await closeAfter(context, registration);
    const applyRule: Rule = createRule(expectedTier);

    const command = { tier: expectedTier, note: "first" };
    const first = handle.decide(command);
    const second = handle.decide(Object.assign(command, { tier: { ...expectedTier }, note: "second" }));
    assert.deepEqual((await first).result, [true, "first"]);
    assert.deepEqual((await second).result, [false, "second"]);
    for (const value of [new Date(), new Map(), new Set(), NaN, 1n, new Catalog({}), [undefined]])
      await assert.rejects(handle.decide({ tier: { value } }), { code: "invalid_argument" });
  });
}

type Sale = { show: string; originIndex: number; isLate: boolean; tier?: object };

/** A command that is a string can always be forwarded. */
const parseSale = (command: Sale | string): Sale => (typeof command === "string" ? JSON.parse(command) : command);

/** Sends commands that have, or are, an object that the rules reach only after forwarding has begun. */
async function sendLateTier(context: TestContext, name: string, isNested: boolean): Promise<void> {
  const tiers = new Set<unknown>();
  let forwardedCount = 0;
  const startWorker = (index: number) => {
    const client = createClient<Event>(index);
    const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    const registration = client.register(
      {
        name,
        folds: { count },
        query: (command: Sale | string) => [count.select(parseSale(command).show)],
        decide(command) {
          const { show, originIndex, tier, isLate } = parseSale(command);
          if (originIndex !== index) forwardedCount++;
          const type = !isLate || tiers.has(tier ?? command) ? "Recognized" : "Unrecognized";
          return { events: [{ type, tags: [show, name] }], result: type };
        },
      },
      { trustsPeers: true, ...(isNested && { trustsCommandCopies: true }) },
    );
    return closeAfter(context, registration);
  };
  const handles = await Promise.all([0, 1].map(startWorker));
  const sendCommands = (show: string, isLate: boolean) =>
    handles.map((handle, originIndex) => {
      const command = { show, originIndex, isLate, tier: isLate && isNested ? {} : undefined };
      if (isLate) tiers.add(command.tier ?? command);
      return handle.decide(isLate ? command : JSON.stringify(command));
    });
  const sendBurst = (isLate: boolean) =>
    Promise.allSettled(Array.from({ length: 50 }, () => sendCommands(crypto.randomUUID(), isLate)).flat());
  // The first commands of a process are compared on initial states before they run in another.
  await waitUntil("commands are forwarded", async () => (await sendBurst(false), forwardedCount > 400));
  await sendBurst(true);
}

for (const [subject, isNested] of [
  ["the identity of an object that the rules reach", true],
  ["its own identity if the rules reach it", false],
] as const) {
  test(`with trustsPeers, a command keeps ${subject} only later`, async (context) => {
    // One comparison on initial states, or a change of owners, can hide the bug in a round.
    for (let round = 0; round < 5; round++) {
      const name = crypto.randomUUID();
      await sendLateTier(context, name, isNested);
      const { totals } = await createClient().count({ items: [{ types: ["Unrecognized"], tags: [name] }] });
      assert.equal(totals[0]!.count, 0, "a peer has decided on a copy");
    }
  });
}

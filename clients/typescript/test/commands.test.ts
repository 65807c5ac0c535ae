import assert from "node:assert/strict";
import { test } from "node:test";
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

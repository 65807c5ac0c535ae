// Commands are values: their JSON at the call defines their content.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { closeAfter, createClient } from "./workers.js";

test("query and decide each get the JSON of the command as it was at the call", async (context) => {
  const client = createClient();
  const fold = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const registration = client.register(
    client.defineDecider({
      name: "values",
      folds: { fold },
      query: (command: any) => [fold.select(command.shows.pop())],
      decide: (command) => ({ result: inspect([command, command.shows.pop(), command.tier === command.nextTier]) }),
    }),
  );
  const handle = await closeAfter(context, registration);
  const tier = { name: "gold" };
  const command = { shows: ["a", "b"], tier, nextTier: tier, absent: undefined, zero: -0 };
  const expected = inspect([{ ...JSON.parse(JSON.stringify(command)), shows: ["a"] }, "b", false]);
  const pending = handle.decide(command);
  tier.name = "silver";
  assert.equal((await pending).result, expected);
  assert.deepEqual(command.shows, ["a", "b"]);

  for (const value of [new Date(), new Map(), new Set(), NaN, 1n, new (class Tier {})(), [undefined], () => 1])
    await assert.rejects(handle.decide({ shows: ["a"], value }), { code: "invalid_argument" });
  await assert.rejects(handle.decide(undefined), { code: "invalid_argument" });
});

test("a decider that is not from defineDecider takes no command that its JSON could misrepresent", async (context) => {
  const client = createClient<{ type: string }>();
  const fold = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const VIP = { name: "vip" };
  const registration = client.register(
    // @ts-expect-error
    {
      name: "identity",
      folds: { fold },
      query: () => [fold.select("identity")],
      decide: (tier: object | number) => ({ result: tier === VIP }),
    },
  );
  const handle = await closeAfter(context, registration);
  for (const command of [VIP, [], -0])
    await assert.rejects(handle.decide(command), { code: "invalid_argument", message: /defineDecider.*Upgrade/ });
  assert.equal((await handle.decide(0)).result, false);

  // A key that has committed keeps its answer.
  const decide = () => ({ events: [{ type: "Sold" }], result: true });
  const decider = client.defineDecider({
    name: "identity",
    folds: { fold },
    query: (_tier: object) => [fold.select("identity")],
    decide,
  });
  await (await closeAfter(context, client.register(decider))).decide(VIP, { idempotencyKey: "identity" });
  assert.equal((await handle.decide(VIP, { idempotencyKey: "identity" })).result, true);
});

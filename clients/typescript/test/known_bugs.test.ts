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

// The bound on the memory of large states.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import type { Event } from "@wildgate/tagstore";
import { TOKENS } from "./cluster.js";
import { closeAfter, cluster, createClient } from "./workers.js";

/** Exceeds the time after which a state is idle. */
const IDLE_MS = 1100;

async function registerEditor(
  context: TestContext,
  name: string,
  maxStateBytes: number,
  fetch?: typeof globalThis.fetch,
) {
  const client = createClient<Event>(0, { fetch, attemptTimeoutMs: 60_000 });
  let foldedCount = 0;
  const pages = client.defineFold<unknown[]>({
    initialState: () => [],
    evolve: (state, { data }) => (foldedCount++, [...state, data]),
  });
  const registration = client.register(
    client.defineDecider({
      name,
      folds: { pages },
      query: ({ documents }: { documents: string[]; text?: string }) =>
        documents.map((tag) => pages.select(name + tag)),
      decide: ({ documents, text }, states) => ({
        events: text ? documents.map((tag) => ({ type: "PageAdded", tags: [name + tag], data: text })) : [],
        result: states.map(({ length }) => length),
      }),
    }),
    { maxStateBytes },
  );
  return { handle: await closeAfter(context, registration), getFoldedCount: () => foldedCount };
}

test("an idle state that has grown beyond maxStateBytes is dropped", async (context) => {
  const { handle, getFoldedCount } = await registerEditor(context, "grown", 500_000);
  for (let count = 0; count < 20; count++) await handle.decide({ documents: ["a"], text: "x".repeat(50_000) });
  await setTimeout(IDLE_MS);
  await handle.decide({ documents: ["b"] });
  await setTimeout(IDLE_MS);
  await handle.decide({ documents: ["b"] });
  const previousCount = getFoldedCount();
  assert.deepEqual((await handle.decide({ documents: ["a"] })).result, [20]);
  assert.ok(getFoldedCount() - previousCount >= 20, "the state is folded again");
});

test("a command runs although each of its states becomes idle while the other is rebuilt", async (context) => {
  const controller = new AbortController();
  let lossCount = 0;
  const delayLosses: typeof fetch = async (url, init) => {
    if (String(init!.body).includes('"lost"')) {
      if (++lossCount > 6) controller.abort("the states are lost again and again");
      await setTimeout(IDLE_MS);
    }
    return fetch(url, init);
  };
  const { handle } = await registerEditor(context, "rebuilt", 0, delayLosses);
  for (let count = 0; count < 3; count++) await handle.decide({ documents: ["a", "b"], text: "x".repeat(200) });
  await setTimeout(IDLE_MS);
  await handle.decide({ documents: ["b"] });
  assert.deepEqual((await handle.decide({ documents: ["a", "b"] }, { signal: controller.signal })).result, [3, 3]);
  assert.ok(lossCount > 0);
});

test("idle states that are far larger than their events do not exhaust the heap", async () => {
  const source = `
    import { setTimeout } from "node:timers/promises";
    import { Client } from "@wildgate/tagstore";
    const client = new Client({ endpoints: ["${cluster.endpoints[0]}"], token: "${TOKENS.admin}" });
    const seats = client.defineFold({ initialState: () => new Array(1e6).fill(0), evolve: (seats) => seats });
    const decide = (tag) => ({ events: [{ type: "Sold", tags: [tag] }] });
    const decider = { name: "heap", folds: { seats }, query: (tag) => [seats.select(tag)], decide };
    const handle = await client.register(decider, { trustsDecide: true });
    for (let index = 0; index < 40; index++) await Promise.all([handle.decide("heap:" + index), setTimeout(100)]);
    await handle.close();`;
  const flags = ["--max-old-space-size=256", "--input-type=module", "--eval", source];
  await promisify(execFile)(process.execPath, flags, { cwd: new URL(".", import.meta.url) });
});

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

test("the replies to a burst fit a proxy's body limit of 1 MiB", async (context) => {
  // Only its length may end a reply.
  context.mock.method(performance, "now", () => 0);
  let maxBodyBytes = 0;
  const measureBody: typeof fetch = (url, init) => {
    maxBodyBytes = Math.max(maxBodyBytes, Buffer.byteLength(String(init?.body)));
    return fetch(url, init);
  };
  const client = createClient<Event>(0, { fetch: measureBody });
  const fold = client.defineFold({ initialState: 0, evolve: (count: number) => count + 1 });
  const decide = () => ({ events: [{ type: "Sold", tags: ["show"], data: "€".repeat(30_000) }], result: 0 });
  const decider = { name: "sell", folds: { fold }, query: () => [fold.select("show")], decide };
  const handle = await closeAfter(context, client.register(client.defineDecider(decider)));
  await Promise.all(Array.from({ length: 100 }, () => handle.decide({})));
  assert.ok(maxBodyBytes <= 1 << 20, `a request has ${maxBodyBytes} bytes`);
});

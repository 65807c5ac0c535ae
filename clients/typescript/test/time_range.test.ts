// Reads by time against a cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { createClient } from "./workers.js";

test("a read selects a time range, also beside batched calls", async () => {
  const client = createClient<Event>(0, { attemptTimeoutMs: 60_000 });
  for (let index = 0; index < 5; index++) await client.append({ events: [{ type: "Timed" }] });
  const { events } = await client.read();
  const [since, until] = [events[1]!.timestamp, events[4]!.timestamp];

  const pages = await Promise.all([
    client.read({ since, until }),
    client.read({ since, after: 3 }),
    client.read({ since: new Date(0), until, backwards: true, limit: 1 }),
    client.read({ since: new Date(Date.now() + 60_000) }),
  ]);
  assert.deepEqual(
    pages.map((page) => page.events.map(({ position }) => position)),
    [[2, 3, 4], [4, 5], [4], []],
  );
  assert.deepEqual(await client.findRange({ since, until }), { after: 1, before: 5, clusterId: client.clusterId });
  await assert.rejects(client.read({ until: new Date(NaN) }), { code: "invalid_argument", message: /until/ });
});

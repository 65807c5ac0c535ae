import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";

const [original, replacement] = [new Cluster(), new Cluster()];
before(() => Promise.all([original.start(1), replacement.start(1)]));
after(() => Promise.all([original.stop(), replacement.stop()]));

const events = [{ type: "Sold", tags: ["seat"] }];

test("positions of a replaced cluster are refused, also after the new history has passed them", async () => {
  const options = { endpoints: replacement.endpoints, token: TOKENS.admin };
  const writer = new Client(options);
  await writer.append({ events: [...events, ...events, ...events] });

  // This fetch acts as a load balancer whose backend is exchanged.
  let backend = original.endpoints[0]!;
  const connections = new AbortController();
  const client = new Client({
    ...options,
    fetch: (url, init) => {
      const isOriginal = backend === original.endpoints[0];
      const signal = isOriginal ? AbortSignal.any([init!.signal!, connections.signal]) : init!.signal;
      return fetch(String(url).replace(options.endpoints[0]!, backend), { ...init, signal });
    },
  });
  const { lastPosition: cursor } = await client.append({ events });
  const updates = client.subscribe({ after: cursor });
  assert.ok((await updates.next()).value?.caughtUp);
  backend = replacement.endpoints[0]!;
  connections.abort();

  const expected = { code: "cluster_changed" };
  await assert.rejects(updates.next(), expected);
  for (const stale of [client, new Client({ ...options, clusterId: client.clusterId })]) {
    await assert.rejects(stale.read({ after: cursor }), expected);
    await assert.rejects(stale.count({ items: [{ tags: ["seat"] }], after: cursor }), expected);
    const condition = { failIfEventsMatch: { items: [{ tags: ["other"] }] }, after: cursor };
    await assert.rejects(stale.append({ events, condition }), expected);
  }
  assert.equal(await writer.head(), 3);
  await assert.rejects(writer.read({ after: 4 }), { code: "invalid_argument" });
});

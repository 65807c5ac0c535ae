import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";

const [original, restored] = [new Cluster(), new Cluster()];
before(() => Promise.all([original.start(1), restored.start(1)]));
after(() => Promise.all([original.stop(), restored.stop()]));

const events = [{ type: "Sold", tags: ["show"] }];
const query = { items: [{ tags: ["show"] }] };
const sellAfter = (client: Client, after: number) =>
  client.append({ events, condition: { failIfEventsMatch: query, after } });

test("a restored cluster refuses a kept position, and accepts those that it has returned", async () => {
  const writer = new Client({ endpoints: original.endpoints, token: TOKENS.admin });
  await writer.append({ events });
  restored.restoreFrom(original);
  const { lastPosition: kept } = await writer.append({ events });
  const options = { endpoints: restored.endpoints, token: TOKENS.admin };
  const client = new Client(options);
  await sellAfter(client, 1);

  const restarted = new Client(options);
  const expected = { code: "invalid_argument", message: /bare position 2.*clusterId/ };
  await assert.rejects(sellAfter(restarted, kept), expected);
  assert.equal(await restarted.head(), kept);
  assert.equal((await restarted.read({ query: { items: [{ tags: ["other"] }] } })).position, kept);
  const calls = [
    sellAfter(restarted, kept),
    restarted.append({ events, limits: [{ item: query.items[0]!, after: kept, maxCount: 1 }] }),
    restarted.read({ query, after: kept }),
    restarted.read({ query, before: kept + 1 }),
    restarted.count({ ...query, after: kept }),
  ];
  await Promise.all(calls.map((call) => assert.rejects(call, expected)));

  const decider = {
    query,
    initialState: 0,
    evolve: (soldCount: number) => soldCount + 1,
    decide: (soldCount: number) => ({ events: soldCount < 6 ? events : [], result: null }),
  };
  await Promise.all(Array.from({ length: 8 }, () => restarted.decide(decider)));
  const { lastPosition } = await sellAfter(client, (await client.count(query)).position);
  assert.equal(lastPosition, 7);
  await sellAfter(client, lastPosition);
  await sellAfter(new Client({ ...options, clusterId: client.clusterId }), 8);

  const sellWithinQuota = async (store: Client) => {
    const sales = store.defineFold({ initialState: 0, evolve: (soldCount: number) => soldCount + 1 });
    const handle = await store.register({
      name: "quota",
      folds: { sales },
      query: (_after: number) => [sales.select("show")],
      decide: (after) => ({ events, limits: [{ item: query.items[0]!, after, maxCount: 100 }], result: null }),
    });
    return handle.decide(kept).finally(() => handle.close());
  };
  await assert.rejects(sellWithinQuota(new Client(options)), { message: expected.message });
  assert.ok((await sellWithinQuota(new Client({ ...options, clusterId: client.clusterId }))).commit);
});

test("a client follows the shared position as it rises at the end of a restore", async () => {
  let sharedPosition = 0;
  const bareHeaders: (string | null)[] = [];
  const client = new Client({
    endpoints: ["http://127.0.0.1:1"],
    fetch: async (_, init) => {
      bareHeaders.push(new Headers(init?.headers).get("Tagstore-Bare-Positions"));
      const name = sharedPosition ? "Tagstore-Shared-Position" : "Tagstore-Provisional-Shared-Position";
      const headers = { "Tagstore-Cluster-Id": "c1", [name]: String(sharedPosition) };
      return new Response(JSON.stringify({ totals: [], position: 20 }), { headers });
    },
  });
  await client.count(query);
  sharedPosition = 10;
  await client.count({ ...query, after: 20 });
  await client.count({ ...query, after: 10 });
  await client.count({ ...query, after: 11 });
  assert.deepEqual(bareHeaders.slice(1), [null, null, "true"]);
});

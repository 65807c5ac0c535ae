import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";

const [original, restored] = [new Cluster(), new Cluster()];
before(() => Promise.all([original.start(1), restored.start(1)]));
after(() => Promise.all([original.stop(), restored.stop()]));

const events = [{ type: "Sold", tags: ["show"] }];
const query = { items: [{ tags: ["show"] }] };
const sellAfter = (client: Client, after: number, clusterId?: string) =>
  client.append({ events, condition: { failIfEventsMatch: query, after, clusterId } });

test("a restored cluster accepts a position only with a history that it continues", async () => {
  const writer = new Client({ endpoints: original.endpoints, token: TOKENS.admin });
  await writer.append({ events });
  const shared = await writer.read({ query });
  restored.restoreFrom(original);
  await writer.append({ events });
  const { position: kept, clusterId: lostId } = await writer.count(query);
  const options = { endpoints: restored.endpoints, token: TOKENS.admin };
  const client = new Client(options);
  await sellAfter(client, shared.position, shared.clusterId);

  const restarted = new Client(options);
  assert.equal((await restarted.read({ query })).position, kept);
  const expected = { code: "invalid_argument", message: /bare position 2.*clusterId/ };
  for (const [clusterId, refusal] of [
    [undefined, expected],
    [lostId, { code: "cluster_changed", message: /only through position 1/ }],
  ] as const) {
    const calls = [
      sellAfter(restarted, kept, clusterId),
      restarted.append({ events, limits: [{ item: query.items[0]!, after: kept, clusterId, maxCount: 1 }] }),
      restarted.read({ query, after: kept, clusterId }),
      restarted.read({ query, before: kept + 1, clusterId }),
      restarted.count({ ...query, after: kept, clusterId }),
      restarted.subscribe({ query, after: clusterId ? `${kept}@${clusterId}` : kept }).next(),
    ];
    await Promise.all(calls.map((call) => assert.rejects(call, refusal)));
  }
  const configured = new Client({ ...options, clusterId: client.clusterId });
  for (const updates of [restarted.subscribe({ after: `1@${lostId}` }), configured.subscribe({ after: 1 })]) {
    assert.equal((await updates.next()).value?.cursor, `2@${client.clusterId}`);
    await updates.return();
  }

  const decider = {
    query,
    initialState: 0,
    evolve: (soldCount: number) => soldCount + 1,
    decide: (soldCount: number) => ({ events: soldCount < 6 ? events : [], result: null }),
  };
  await Promise.all(Array.from({ length: 8 }, () => restarted.decide(decider)));
  const counted = await client.count(query);
  assert.equal((await sellAfter(client, counted.position, counted.clusterId)).lastPosition, 7);
  await sellAfter(configured, 7);

  const sellWithinQuota = async (store: Client, clusterId?: string) => {
    const sales = store.defineFold({ initialState: 0, evolve: (soldCount: number) => soldCount + 1 });
    const handle = await store.register({
      name: "quota",
      folds: { sales },
      query: (_after: number) => [sales.select("show")],
      decide: (after) => ({
        events,
        limits: [{ item: query.items[0]!, after, clusterId, maxCount: 100 }],
        result: null,
      }),
    });
    return handle.decide(kept).finally(() => handle.close());
  };
  await assert.rejects(sellWithinQuota(new Client(options)), { message: expected.message });
  assert.ok((await sellWithinQuota(new Client(options), client.clusterId)).commit);
});

test("a commit that was restored as erased acknowledges no command", async (context) => {
  const clusters = [new Cluster(), new Cluster()] as const;
  context.after(() => Promise.all(clusters.map((cluster) => cluster.stop())));
  await Promise.all(clusters.map((cluster) => cluster.start(1)));
  const [source, copy] = clusters.map(({ endpoints }) => new Client({ endpoints, token: TOKENS.admin }));
  const greet = (client: Client, text: string) => {
    const sales = client.defineTotal({ types: ["Sold"] });
    const decider = client.defineDecider({
      name: "greet",
      query: (_text: string) => [sales.select("show")],
      decide: (data) => ({ events: [{ type: "Greeted", tags: ["show"], data }], result: "greeted" }),
    });
    return client.decide(decider, text, { idempotencyKey: "key" });
  };
  await greet(source!, "hello");
  await source!.erase({ query, confirm: true });
  clusters[1].restoreFrom(clusters[0]);
  await assert.rejects(greet(copy!, "bye"), { code: "outcome_unknown", position: 1 });
});

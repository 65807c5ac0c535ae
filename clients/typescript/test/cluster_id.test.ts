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
  const stored = (await updates.next()).value;
  assert.ok(stored?.caughtUp);
  backend = replacement.endpoints[0]!;
  connections.abort();

  const expected = { code: "cluster_changed" };
  await assert.rejects(updates.next(), expected);
  await assert.rejects(writer.subscribe({ after: stored.cursor }).next(), expected);
  for (const stale of [client, new Client({ ...options, clusterId: client.clusterId })]) {
    await assert.rejects(stale.subscribe({ after: cursor }).next(), expected);
    await assert.rejects(stale.read({ after: cursor }), expected);
    await assert.rejects(stale.count({ items: [{ tags: ["seat"] }], after: cursor }), expected);
    const condition = { failIfEventsMatch: { items: [{ tags: ["other"] }] }, after: cursor };
    await assert.rejects(stale.append({ events, condition }), expected);
  }
  assert.equal(await writer.head(), 3);
  await assert.rejects(writer.read({ after: 4 }), { code: "invalid_argument" });
});

test("an ID that was taken from a cursor starts a subscription to another query", async () => {
  const options = { endpoints: original.endpoints, token: TOKENS.admin };
  const getFirstUpdate = async (client: Client, tag: string) => {
    for await (const update of client.subscribe({ query: { items: [{ tags: [tag] }] }, after: "now" })) return update;
    assert.fail("the subscription has ended");
  };
  const client = new Client(options);
  const updates = client.subscribe({ query: { items: [{ tags: ["other"] }] }, after: await client.head() });
  const { lastPosition } = await client.append({ events });
  for await (const { cursor, position } of updates) {
    if (position < lastPosition) continue;
    const taken = new Client({ ...options, clusterId: cursor.split("@")[1] });
    assert.equal((await getFirstUpdate(taken, "seat")).position, lastPosition);
    break;
  }
});

test("a resized group continues only from the cursors of all members, and receives each event once", async () => {
  const client = new Client({ endpoints: original.endpoints, token: TOKENS.admin });
  const orders = Array.from({ length: 50 }, (_, number) => ({ type: "Ordered", tags: [`customer:${number}`] }));
  const positions: number[] = [];
  const runMember = async (memberCount: number, memberIndex: number, after: string | number) => {
    for await (const update of client.subscribe({
      after,
      group: { tagPrefix: "customer:", memberCount, memberIndex },
    })) {
      positions.push(...update.events.map(({ position }) => position));
      if (update.caughtUp) return update.cursor;
    }
    assert.fail("the subscription ended");
  };
  const cursors = [await runMember(2, 0, "now"), await runMember(2, 1, "now")];
  const { firstPosition } = await client.append({ events: orders });
  cursors[0] = await runMember(2, 0, cursors[0]!);
  await assert.rejects(runMember(3, 0, cursors[0]), /cursors of all its members/);
  await assert.rejects(runMember(3, 0, firstPosition), /bare position/);
  for (const memberIndex of [0, 1, 2]) await runMember(3, memberIndex, cursors.join(","));
  assert.deepEqual(
    positions.sort((a, b) => a - b),
    orders.map((_, index) => firstPosition + index),
  );
});

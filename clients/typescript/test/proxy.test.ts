import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start(1));
after(() => cluster.stop());

test("a subscription with a long query passes a proxy that limits URLs", async () => {
  const limitUrl: typeof fetch = async (url, init) =>
    String(url).length > 8192 ? new Response("", { status: 414 }) : fetch(url, init);
  const client = new Client({
    endpoints: cluster.endpoints,
    token: TOKENS.admin,
    fetch: limitUrl,
    retryTimeoutMs: 60_000,
  });
  const query = { items: Array.from({ length: 250 }, (_, index) => ({ tags: [`customer:${1e12 + index}`] })) };
  const updates = client.subscribe({ query });
  const { cursor } = (await updates.next()).value!;
  await updates.return();
  await client.append({ events: [{ type: "Paid", tags: query.items[0]!.tags }] });
  for await (const { events } of client.subscribe({ query, after: cursor })) {
    if (events.length > 0) return assert.equal(events[0]!.type, "Paid");
  }
});

test("a started subscription outlasts a proxy's outage, and reports its lasting refusal", async () => {
  const statuses = [200, 502, 429, 408, 502, 502];
  const answerRequest = async () => {
    const status = statuses.shift() ?? 403;
    return new Response('event: caught-up\nid: 1@a\ndata: {"position":1}\n\n', { status });
  };
  const client = new Client({ endpoints: ["http://127.0.0.1:1"], fetch: answerRequest, retryTimeoutMs: 1 });
  const updates = client.subscribe({}, { signal: AbortSignal.timeout(30_000) });
  assert.equal((await updates.next()).value!.caughtUp, true);
  await assert.rejects(updates.next(), { code: "unavailable", message: /HTTP status 403/ });
});

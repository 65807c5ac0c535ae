// No argument takes a string for a list, in a program that the compiler has not checked.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Event } from "@wildgate/tagstore";
import { createClient } from "./workers.js";

const FOLD = { initialState: 0, evolve: (count: number) => count + 1 };

function runDecider(client: Client, decision: object, query: any = [client.defineTotal({}).select("a")]) {
  const decide = () => ({ result: 0, ...decision });
  return client.decide(client.defineDecider({ name: "lists", query: () => query, decide }), 0);
}

const events = [{ type: "A" }];
const CALLS: Record<string, (client: Client, text: any) => unknown> = {
  endpoints: (_, endpoints) => new Client({ endpoints }),
  "types of a total": (client, types) => client.defineTotal({ types }),
  "types of a fold": (client, types) => client.defineFold({ ...FOLD, types }),
  "list in select": (client, text) => runDecider(client, {}, [client.defineTotal({}).select([text] as any)]),
  "query of a command": (client, text) => runDecider(client, {}, text),
  "events of a decision": (client, text) => runDecider(client, { events: text }),
  "limits of a decision": (client, limits) => runDecider(client, { events, limits }),
  "tags of a decision": (client, tags) => runDecider(client, { events: [{ type: "A", tags }] }),
  events: (client, text) => client.append({ events: text }),
  "tags of an event": (client, tags) => client.append({ events: [{ type: "A", tags }] }),
  limits: (client, limits) => client.append({ events, limits }),
  "limits of a check": (client, limits) => client.check({ limits }),
  "types of a limit": (client, types) => client.check({ limits: [{ item: { types, tags: ["a"] }, maxCount: 9 }] }),
  "items of a condition": (client, items) => client.append({ events, condition: { failIfEventsMatch: { items } } }),
  "items of a read": (client, items) => client.read({ query: { items } }),
  "tags of a read": (client, tags) => client.read({ query: { items: [{ types: ["A"], tags }] } }),
  "items of a count": (client, items) => client.count({ items }),
  "items of an erasure": (client, items) => client.erase({ query: { items } }),
  "items of a subscription": (client, items) => client.subscribe({ query: { items } }).next(),
  "items of the plain loop": (client, items) =>
    client.decide({ ...FOLD, query: { items }, decide: () => ({ result: 0 }) }),
};

test("a string is no list", async () => {
  const client = createClient<Event>(0, { attemptTimeoutMs: 60_000 });
  for (const [name, call] of Object.entries(CALLS))
    for (const text of ["Sold", ""])
      await assert.rejects(
        async () => call(client, text),
        (error: any) => error instanceof TypeError || ["invalid_argument", "decider_failed"].includes(error.code),
        `${name}: "${text}"`,
      );
});

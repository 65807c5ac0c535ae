// Shared code of the tests of registered deciders.

import { after, before, type TestContext } from "node:test";
import { Client, type ClientOptions, type Event } from "@wildgate/tagstore";
import { Cluster, TOKENS } from "./cluster.js";
import type { Purchased } from "./shop.js";

export const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

export function createClient<E extends Event = Purchased>(gatewayIndex = 0, options: Partial<ClientOptions> = {}) {
  const endpoints = cluster.endpoints.map((_, offset, all) => all[(gatewayIndex + offset) % all.length]!);
  return new Client<E>({ endpoints, token: TOKENS.admin, retryTimeoutMs: 60_000, ...options });
}

export async function closeAfter<Handle extends { close(): Promise<void> }>(
  context: TestContext,
  pending: Promise<Handle>,
) {
  const handle = await pending;
  context.after(() => handle.close());
  return handle;
}

export async function postCommand(gatewayIndex: number, decider: string, body: string, token = TOKENS.admin) {
  const url = `${cluster.endpoints[gatewayIndex]}/v1/deciders/${encodeURIComponent(decider)}`;
  const response = await fetch(url, { method: "POST", body, headers: { Authorization: `Bearer ${token}` } });
  return { status: response.status, ...((await response.json()) as { result?: any; error?: any; commit?: any }) };
}

// The spans of a client, and those that its node exports.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import * as openTelemetry from "@opentelemetry/api";
import { InMemorySpanExporter, NodeTracerProvider, SimpleSpanProcessor } from "@opentelemetry/sdk-trace-node";
import { Client } from "@wildgate/tagstore";
import { Cluster, TOKENS, waitUntil } from "./cluster.js";

test("single, batched and worker calls under a sampled span reach the node", async (context) => {
  const exported: Buffer[] = [];
  const collector = createServer((request, response) =>
    request.on("data", (chunk) => exported.push(chunk)).on("end", () => response.end()),
  );
  await once(collector.listen(0, "127.0.0.1"), "listening");
  process.env.OTEL_EXPORTER_OTLP_ENDPOINT = `http://127.0.0.1:${(collector.address() as AddressInfo).port}`;
  process.env.OTEL_BSP_SCHEDULE_DELAY = "10";
  const cluster = new Cluster();
  context.after(() => cluster.stop().then(() => collector.close()));
  await cluster.start(1);

  const exporter = new InMemorySpanExporter();
  new NodeTracerProvider({ spanProcessors: [new SimpleSpanProcessor(exporter)] }).register();
  const client = new Client({
    endpoints: cluster.endpoints,
    token: TOKENS.admin,
    attemptTimeoutMs: 60_000,
    openTelemetry,
  });
  const count = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const handle = await client.register({
    name: "traced",
    folds: { count },
    query: (tag: string) => [count.select(tag)],
    decide: (tag) => ({ events: [{ type: "Counted", tags: [tag] }], result: "" }),
  });
  const appendEvent = () => client.append({ events: [{ type: "Appended" }] });
  const runInTrace = (runCall: () => Promise<unknown>) =>
    openTelemetry.trace.getTracer("test").startActiveSpan("request", (root) => runCall().finally(() => root.end()));
  await runInTrace(appendEvent);
  await Promise.all([appendEvent(), runInTrace(appendEvent), runInTrace(appendEvent)]);
  await runInTrace(() => handle.decide("show:1"));
  await handle.close();

  const listSpans = () => exporter.getFinishedSpans().filter(({ name }) => name !== "request");
  await waitUntil("the client has exported its spans", () => listSpans().length >= 4);
  assert.deepEqual(
    listSpans().map(({ name }) => name),
    ["tagstore append", "tagstore append", "tagstore append", "tagstore decide"],
  );
  assert.equal(new Set(listSpans().map((span) => span.parentSpanContext!.spanId)).size, 4);
  await waitUntil("the node has exported a child of each, with its commit", () => {
    const bytes = Buffer.concat(exported);
    const hasChildren = listSpans().every((span) => bytes.includes(span.spanContext().spanId, 0, "hex"));
    return hasChildren && bytes.toString("latin1").match(/commit/g)?.length === 4;
  });
});

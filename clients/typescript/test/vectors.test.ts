// Runs the vectors that all clients share, on scripted HTTP responses. clients/vectors/README.md has their format.

import assert from "node:assert/strict";
import { EventEmitter, on } from "node:events";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { Client, type ComparedTotal, type Decision, type Event } from "@wildgate/tagstore";

const vectors: any[] = JSON.parse(readFileSync(new URL("../../../vectors/totals.json", import.meta.url), "utf8"));
const HEADERS = { "Tagstore-Cluster-Id": "cluster", "Tagstore-Fence-Token": "5.1", "Tagstore-Call-Scope": "7" };
const BOUNDS: Record<string, number> = { largest: Number.MAX_SAFE_INTEGER, smallest: Number.MIN_SAFE_INTEGER };
const WAIT_MS = 250;

/** A request, or the start of a wait. `respond` ends it. */
interface Output {
  operation: string;
  body?: any;
  respond(reply?: any): void;
}

interface Call {
  key?: string;
  startTime: number;
  answer: Promise<any>;
  callId?: number;
  output?: Output;
}

function runRule(rule: any, totals: ComparedTotal[]): Decision<Event, string> {
  if (rule.panic || rule.error) throw new Error(rule.error ?? "panic");
  if (!rule.if) return rule;
  const { item, ...comparison } = rule.if;
  const [name, bound] = Object.entries(comparison)[0] as [keyof ComparedTotal, number];
  return runRule(totals[item]![name](BOUNDS[bound] ?? bound) ? rule.then : rule.else, totals);
}

/** Returns a client that knows the vector's estimates, with the means to script it. */
async function prepareClient(context: TestContext, { items, estimates = [] }: any) {
  const script = { now: 0, foldPosition: 0, commandHash: "" };
  const emitter = new EventEmitter();
  const outputs = on(emitter, "output");
  const takeOutput = async (): Promise<Output> => (await outputs.next()).value[0];
  const { setTimeout } = globalThis;
  context.mock.method(performance, "now", () => script.now);
  context.mock.method(globalThis, "setTimeout", (respond: () => void, delayMs: number) => {
    if (delayMs === WAIT_MS) emitter.emit("output", { operation: "wait", respond });
    else if (delayMs < WAIT_MS) return setTimeout(respond);
  });
  const client = new Client({
    endpoints: ["http://127.0.0.1:1"],
    fetch: (url, init) =>
      new Promise((resolve) => {
        const respond = (reply: any) =>
          resolve(Response.json(reply, { status: reply.error ? 409 : 200, headers: HEADERS }));
        const operation = String(url).split("/").at(-1);
        if (operation === "read") respond({ events: [], position: script.foldPosition });
        else emitter.emit("output", { operation, body: JSON.parse(String(init!.body)), respond });
      }),
  });
  const selected = items.map(({ types, tags }: any) => client.defineTotal({ types }).select(...tags));
  // The rule first appends on the estimate 0, and then refuses on the reported totals.
  let executionCount = 0;
  const decide = (_command: null, totals: readonly any[]) => ({
    events: executionCount++ === 0 ? (totals.forEach((total) => total.countExceeds(0)), [{ type: "Prepared" }]) : [],
    result: 0,
  });
  const pending = client.decide(
    client.defineDecider({ name: "vector", query: () => estimates.map(({ item }: any) => selected[item]), decide }),
    null,
  );
  const { body, respond } = await takeOutput();
  script.commandHash = body.commandHash;
  const totals = estimates.map(({ count, quantity }: any) => ({ count, quantity }));
  respond(
    totals.length > 0
      ? { error: { code: "limit_exceeded", position: 1, totals } }
      : { firstPosition: 1, lastPosition: 1 },
  );
  if (totals.length > 0) (await takeOutput()).respond({ position: 1, committed: false });
  await pending;
  return { client, selected, script, takeOutput };
}

function checkAnswer({ result, commit, decidedAt, code, position, message, cause }: any, expected: any): void {
  // Here an exception is the only error of a rule, and an invalid event is also decider_failed, as in a worker.
  const error =
    code === "decider_failed" && message.endsWith("rule")
      ? "rule"
      : code === "decider_failed"
        ? (cause.code ?? code)
        : code;
  const isCommitted = !!commit || code === "idempotency_key_reused";
  assert.deepEqual([result, isCommitted, error], [expected.result, expected.committed ?? false, expected.error]);
  if (code === "idempotency_key_reused") assert.equal(position - 1, expected.decidedAt);
  else if (!code) assert.equal(decidedAt, expected.decidedAt);
}

for (const vector of vectors) {
  test(vector.name, { timeout: 60_000 }, async (context) => {
    const { client, selected, script, takeOutput } = await prepareClient(context, vector);
    const convertLimit = ({ item, ...bounds }: any) => ({
      item: vector.items[item],
      ...Object.fromEntries(Object.entries<any>(bounds).map(([name, bound]) => [name, BOUNDS[bound] ?? bound])),
    });
    const fold = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    let decision: Decision<Event, string>;
    const decider = client.defineDecider({
      name: "vector",
      query: (_command: null) => (vector.hasFold ? [...selected, fold.select("fold")] : selected),
      decide: (_command, totals: any) => ({
        ...(decision = runRule(vector.rule, totals)),
        limits: vector.limits?.map(convertLimit),
      }),
    });
    const checkRequest = (call: Call, { operation, body }: Output, [kind, expected]: [string, any]) => {
      assert.equal(operation, kind === "replay" ? "append" : kind);
      if (kind === "wait") return;
      if (kind === "count") return assert.deepEqual([body.items, body.before], [vector.items, expected.before]);
      assert.deepEqual(body.limits, expected.limits?.map(convertLimit));
      assert.equal(body.condition?.itemAfter[0], expected.foldAfter);
      assert.deepEqual(body.events, kind === "check" ? undefined : decision.events);
      if (kind === "check" && !expected.hasKey) return assert.equal(body.idempotencyKey, undefined);
      assert.ok(body.idempotencyKey && body.callId);
      assert.deepEqual(
        [body.idempotencyKey, body.callId],
        [(call.key ??= body.idempotencyKey), (call.callId ??= body.callId)],
      );
      if (kind === "append")
        assert.deepEqual(
          [body.isProvisional, body.result, body.fenceToken],
          [true, decision.result, expected.fenceToken ?? "5.1"],
        );
    };
    const calls = new Map<string, Call>();
    for (const { call: name, start, reply, wake, ageMs = 0, expect } of vector.steps) {
      if (start) {
        const answer = client.decide(decider, null, { idempotencyKey: start.key }).catch((error) => error);
        calls.set(name, { key: start.key, startTime: script.now, answer });
      }
      const call = calls.get(name)!;
      script.now = call.startTime + ageMs;
      if (reply?.error?.code === "conflict") script.foldPosition = reply.error.position;
      // The transport resends by time, not by count. So the last transient error asks for more time than it has.
      const error = reply?.error && { ...reply.error, retryAfterMs: expect.answer && 60_000 };
      const commandHash = reply?.commandHash && (reply.commandHash === "same" ? script.commandHash : "1");
      if (reply) call.output!.respond(error ? { error } : { ...reply, commandHash });
      if (wake === "timeout") call.output!.respond();
      if (expect.answer) checkAnswer(await call.answer, expect.answer);
      else checkRequest(call, (call.output = await takeOutput()), Object.entries(expect)[0]!);
    }
  });
}

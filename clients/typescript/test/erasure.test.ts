// Erasures against a cluster.

import assert from "node:assert/strict";
import { test } from "node:test";
import { getErasure, type Event } from "@wildgate/tagstore";
import { TOKENS } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

const OPTIONS = { attemptTimeoutMs: 60_000 };

for (const kind of ["caller", "worker"]) {
  test(`an erasure reaches reads, subscribers and the cached fold of a ${kind}`, async (context) => {
    const admin = createClient<Event>(0, OPTIONS);
    const client = createClient<Event>(0, { ...OPTIONS, token: TOKENS["read,append"] });
    const query = { items: [{ tags: [kind] }] };
    const names = client.defineFold<unknown>({
      types: ["Named"],
      initialState: "",
      evolve: (_, { data, erased }) => (erased ? "erased" : data),
    });
    const greeting = client.defineDecider({
      name: `greet-${kind}`,
      ...(kind === "worker" && { folds: { names } }),
      query: (tag: string) => [names.select(tag)],
      decide: (tag, [name]) => ({ events: [{ type: "Greeted", tags: [tag], data: name }], result: name }),
    });
    const handle = await closeAfter(context, client.register(greeting));
    const { firstPosition } = await client.append({ events: [{ type: "Named", tags: [kind], data: "Ada" }] });
    await client.append({ events: [{ type: "Named", tags: [kind], data: "Grace" }] });
    assert.equal((await handle.decide(kind, { idempotencyKey: kind })).result, "Grace");

    await assert.rejects(client.erase({ query, confirm: true }), { code: "permission_denied" });
    assert.equal((await admin.erase({ query })).eventCount, 3);
    assert.equal((await admin.erase({ query, confirm: true })).eventCount, 3);
    for (const { erased, data } of (await client.read({ query })).events)
      assert.deepEqual([erased, data], [true, undefined]);
    for await (const { events } of client.subscribe({
      query: { ...query, includesErasures: true },
      after: firstPosition + 2,
    })) {
      if (events.length === 0) continue;
      assert.deepEqual(getErasure(events[0]!), { position: firstPosition, type: "Named" });
      break;
    }
    assert.equal((await handle.decide(kind)).result, "erased");

    const expected = { code: "outcome_unknown", position: firstPosition + 2, idempotencyKey: kind };
    await assert.rejects(handle.decide(kind, { idempotencyKey: kind }), expected);
  });
}

test("a decision without a command starts again after an erasure", async () => {
  const admin = createClient<Event>(0, OPTIONS);
  const query = { items: [{ tags: ["plain"] }] };
  await admin.append({ events: [{ type: "Named", tags: ["plain"], data: "Ada" }] });
  const { result } = await admin.decide({
    query,
    initialState: (): unknown[] => [],
    evolve: (state, { data }) => [...state, data],
    decide: async (state) => {
      await admin.erase({ query, confirm: true });
      return { events: [{ type: "Greeted" }], result: state };
    },
  });
  assert.deepEqual(result, [undefined]);
});

const REPEATED_KEY_CASES = [
  ["same command", ["Greeted"], {}, true],
  ["other trace ID", ["Greeted"], { traceId: "2" }, true],
  ["other data", ["Greeted"], { text: "bye" }, "idempotency_key_reused"],
  ["other tag", ["Greeted", "Named"], { person: "grace" }, "idempotency_key_reused"],
  ["same command, erased fold", ["Greeted", "Named"], {}, "outcome_unknown"],
  ["other data, erased fold", ["Greeted", "Named"], { text: "bye" }, "outcome_unknown"],
  ["other quantity, erased fold", ["Greeted", "Named"], { quantity: 2 }, "outcome_unknown"],
  ["other trace ID, only the fold erased", ["Named"], { traceId: "2" }, "outcome_unknown"],
] as const;

for (const kind of ["caller", "worker"]) {
  test(`after an erasure, a ${kind} acknowledges only the command that its key has committed`, async (context) => {
    const client = createClient<Event>(0, { ...OPTIONS, retryTimeoutMs: 30_000 });
    const names = client.defineFold<unknown>({
      types: ["Named"],
      initialState: "",
      evolve: (_, { data }) => data ?? "",
    });
    const greeting = client.defineDecider({
      name: `repeat-${kind}`,
      ...(kind === "worker" && { folds: { names } }),
      query: ({ person }: { person: string; text: string; traceId: string; quantity: number }) => [
        names.select(person),
      ],
      decide: ({ person, text, traceId, quantity }, [name]) => ({
        events: [{ type: "Greeted", tags: [person], data: text + name, metadata: { traceId }, quantity }],
        result: "greeted",
      }),
    });
    const handle = await closeAfter(context, client.register(greeting));
    for (const [name, types, change, expected] of REPEATED_KEY_CASES) {
      const person = `${kind}, ${name}`;
      const command = { person, text: "hello", traceId: "1", quantity: 1 };
      await client.append({ events: [{ type: "Named", tags: [person], data: "Ada" }] });
      await handle.decide(command, { idempotencyKey: person });
      await client.erase({ query: { items: [{ types, tags: [person] }] }, confirm: true });
      await handle.decide(command); // Removes the erased data from the cache.
      const answer = await handle.decide({ ...command, ...change }, { idempotencyKey: person }).then(
        ({ result, commit }) => result ?? commit?.duplicate,
        (error) => error.code,
      );
      assert.equal(answer, expected, name);
    }
  });
}

for (const kind of ["caller", "worker"]) {
  test(`the fold of a ${kind} receives every field of a read, except those of a commit`, async (context) => {
    const client = createClient<Event>(0, OPTIONS);
    const tag = `fields-${kind}`;
    const event = { tags: [tag], data: 1, metadata: { trace: "1" }, quantity: 2 };
    await client.append({ events: ["Kept", "Personal"].map((type) => ({ type, ...event })) });
    await client.erase({ query: { items: [{ types: ["Personal"], tags: [tag] }] }, confirm: true });
    const list = client.defineFold({ initialState: (): unknown[] => [], evolve: (events, next) => [...events, next] });
    const decider = client.defineDecider({
      name: tag,
      ...(kind === "worker" && { folds: { list } }),
      query: (name: string) => [list.select(name)],
      decide: (_, [events]) => ({ result: events }),
    });
    const handle = await closeAfter(context, client.register(decider));
    const { events } = await client.read({ query: { items: [{ tags: [tag] }] } });
    const expected = events.map(({ position, timestamp, historyId, ...fields }) => fields);
    assert.deepEqual((await handle.decide(tag)).result, expected);
  });
}

for (const kind of ["caller", "worker"]) {
  test(`the fold of a ${kind} fails only on data that is not erased`, async (context) => {
    const client = createClient<Event>(0, OPTIONS);
    const tags = [`sum-of-${kind}`];
    const sum = client.defineFold<number>({
      initialState: 0,
      evolve: (total, { data = 0 }) => (total + Number(data) > 1 ? assert.fail("too large") : total + Number(data)),
    });
    const decider = client.defineDecider({
      name: tags[0]!,
      ...(kind === "worker" && { folds: { sum } }),
      query: (tag: string) => [sum.select(tag)],
      decide: (_, [total]) => ({ result: total }),
    });
    const handle = await closeAfter(context, client.register(decider));
    await client.append({ events: [{ type: "First", tags, data: 1 }] });
    assert.equal((await handle.decide(tags[0]!)).result, 1);
    // The tombstone is on a later page.
    await client.append({ events: [{ type: "Second", tags, data: 1 }, ...Array(600).fill({ type: "Later", tags })] });
    await client.erase({ query: { items: [{ types: ["First"], tags }] }, confirm: true });
    assert.equal((await handle.decide(tags[0]!)).result, 1);
  });
}

test("commands whose fold keeps failing share its reads", async (context) => {
  const client = createClient<Event>(0, OPTIONS);
  const tag = "unfoldable";
  let foldCount = 0;
  const failing = client.defineFold<number>({
    initialState: 0,
    evolve: () => (foldCount++, assert.fail("unfoldable")),
  });
  const decider = client.defineDecider({
    name: tag,
    query: (tag: string) => [failing.select(tag)],
    decide: () => ({ result: 0 }),
  });
  const handle = await closeAfter(context, client.register(decider));
  await client.append({ events: [{ type: "First", tags: [tag] }] });
  const errors = await Promise.all(Array.from({ length: 100 }, () => handle.decide(tag).catch((error) => error)));
  assert.deepEqual(new Set(errors.map(({ code }) => code)), new Set(["decider_failed"]));
  assert.equal(foldCount, 2);
});

test("after the erasure of a commit and its fold, its key acknowledges no other data", async () => {
  const client = createClient<Event>(0, OPTIONS);
  const names = client.defineFold<unknown>({ types: ["Named"], initialState: "", evolve: (_, { data }) => data ?? "" });
  const encoders = [
    (amount: number) => ({ amount }),
    (amount: number) => new TextEncoder().encode(amount === 10 ? "1.10" : "1.1"),
    (amount: number) => (amount === 10 ? new TextEncoder().encode("1.10") : 1.1),
    (amount: number) => Uint8Array.of(255, amount),
  ];
  for (const [index, encodeData] of encoders.entries()) {
    const tag = `payer-${index}`;
    const payment = client.defineDecider({
      name: tag,
      query: (_: number) => [names.select(tag)],
      decide: (amount, [name]) => ({
        events: [
          { type: "Paid", data: encodeData(amount) },
          { type: "Greeted", tags: [tag], data: name },
        ],
        result: "paid",
      }),
    });
    await client.append({ events: [{ type: "Named", tags: [tag], data: "Ada" }] });
    await client.decide(payment, 10, { idempotencyKey: tag });
    await client.erase({ query: { items: [{ tags: [tag] }] }, confirm: true });
    await assert.rejects(client.decide(payment, 90, { idempotencyKey: tag }), { code: "outcome_unknown" });
    // An erasure before the commit hides nothing.
    const options = { idempotencyKey: `later ${tag}` };
    await client.decide(payment, 10, options);
    await assert.rejects(client.decide(payment, 90, options), { code: "idempotency_key_reused" });
  }
});

test("an ordinary event of an earlier release is no tombstone", () => {
  const event = { type: "tagstore:Erasure", quantity: 0, data: { position: 1, type: "Named" }, ordinary: true };
  assert.equal(getErasure(event), undefined);
});

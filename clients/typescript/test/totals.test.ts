// Commands that run in their caller, on compared totals and cached folds.

import assert from "node:assert/strict";
import { once, EventEmitter } from "node:events";
import { test } from "node:test";
import { checkDecider, type Client, type ComparedTotal, type Decision, type Event } from "@wildgate/tagstore";
import { closeAfter, createClient, postCommand } from "./workers.js";

/** Returns a client whose calls are recorded, as pairs of the operation and the request. `send` replaces fetch. */
function createRecordingClient(send: typeof fetch = fetch) {
  const calls: [operation: string, request: any][] = [];
  const client = createClient<Event>(0, {
    fetch(url, init) {
      const operation = String(url).split("/").at(-1)!;
      const lines = init?.body
        ? String(init.body)
            .split("\n")
            .map((line) => JSON.parse(line))
        : [{}];
      for (const line of lines) calls.push(operation === "batch" ? Object.entries(line)[0]! : [operation, line]);
      return send(url, init);
    },
  });
  const takeOperations = () => calls.splice(0).map(([operation]) => operation);
  return { client, calls, takeOperations };
}

/** Returns a decider whose command is a number, and whose query is the total of a new tag. */
function defineRule<Result>(
  rule: (total: ComparedTotal, quantity: number, sell: Decision<Event, string>) => Decision<Event, Result>,
  tag: string = crypto.randomUUID(),
) {
  const client = createClient<Event>();
  const total = client.defineTotal({ types: ["Sold"] });
  const buildEvents = (quantity: number) => [{ type: "Sold", tags: [tag], quantity }];
  const decider = client.defineDecider({
    name: "rule",
    query: (_quantity: number) => [total.select(tag)],
    decide: (quantity, [sold]) => rule(sold, quantity, { events: buildEvents(quantity), result: "bought" }),
  });
  return {
    decider,
    tag,
    addQuantity: (quantity: number) => client.append({ events: buildEvents(quantity) }),
    getQuantity: async () => (await client.count({ items: [{ tags: [tag] }] })).totals[0]!.quantity,
  };
}

const defineSale = (capacity: number) =>
  defineRule((sold, quantity, sell) => (sold.exceeds(capacity - quantity) ? { result: "sold out" } : sell));

test("every answer is that of the rule on the exact log, with refunds, promo codes and price changes", async (context) => {
  type Command = { customer: string; quantity: number };
  const client = createClient<Event>();
  const price = client.defineFold({ types: ["Priced"], initialState: 0, evolve: (_price, { data }) => data as number });
  const tickets = client.defineTotal({ types: ["Sold"] });
  const decider = client.defineDecider({
    name: "exact",
    folds: { price },
    query: ({ customer }: Command) => [
      price.select("exact"),
      tickets.select("exact"),
      tickets.select("exact", customer),
    ],
    decide({ customer, quantity }, [price, sold, owned]) {
      if (owned.isBelow(-quantity)) return { result: "nothing to refund" };
      if (sold.exceeds(30 - quantity)) return { result: `sold out at ${price}` };
      if (owned.exceeds(6 - quantity)) return { result: "too many tickets" };
      const result = `${price} ${sold.countIsBelow(20)} ${owned.countExceeds(2)}`;
      return { events: [{ type: "Sold", tags: ["exact", customer], quantity }], result };
    },
  });
  const handle = await closeAfter(context, client.register(decider));
  const clients = [1, 2, 3].map((index) => createClient<Event>(index));
  const runCommands = async (callerIndex: number) => {
    const answers = [];
    for (let index = 20 * callerIndex; index < 20 * callerIndex + 20; index++) {
      const command = { customer: `customer:${index % 11}`, quantity: [1, 3, -2, 4, 2, -1, 1][index % 7]! };
      const options = { idempotencyKey: index % 2 ? `exact-${index}` : undefined };
      if (index % 47 === 9) await client.append({ events: [{ type: "Priced", tags: ["exact"], data: index }] });
      answers.push({
        command,
        ...(await (clients[callerIndex % 4]?.decide(decider, command, options) ?? handle.decide(command, options))),
      });
    }
    return answers;
  };
  const answers = (await Promise.all(Array.from({ length: 12 }, (_, index) => runCommands(index)))).flat();
  const { events } = await client.read({ query: { items: [{ tags: ["exact"] }] } });
  for (const { command, result, decidedAt, commit } of answers) {
    const log = events.filter(({ position }) => position <= decidedAt);
    const sumTickets = (tag: string): ComparedTotal => {
      const sales = log.filter(({ type, tags }) => type === "Sold" && tags.includes(tag));
      const quantity = sales.reduce((sum, event) => sum + (event.quantity ?? 1), 0);
      return {
        exceeds: (bound) => quantity > bound,
        isBelow: (bound) => quantity < bound,
        countExceeds: (bound) => sales.length > bound,
        countIsBelow: (bound) => sales.length < bound,
      };
    };
    const price = (log.findLast(({ type }) => type === "Priced")?.data as number) ?? 0;
    const expected = decider.decide(command, [price, sumTickets("exact"), sumTickets(command.customer)]);
    assert.deepEqual([result, commit?.firstPosition], [expected.result, expected.events && decidedAt + 1]);
  }
  assert.equal(answers.filter(({ commit }) => commit).length, events.filter(({ type }) => type === "Sold").length);
  assert.ok(answers.some(({ executionCount }) => executionCount > 1) && answers.some(({ commit }) => !commit));
  const { error } = await postCommand(0, "exact", '{"command": {"customer": "customer:1", "quantity": 1}}');
  assert.match(error.message, /the query has a total/);
  checkDecider(decider, { commands: answers.map(({ command }) => command) });
});

test("a new client sells in one request, and a registration needs none", async () => {
  const { decider } = defineSale(3);
  const first = createRecordingClient();
  assert.equal((await first.client.decide(decider, 2, { idempotencyKey: crypto.randomUUID() })).result, "bought");
  assert.deepEqual(first.takeOperations(), ["append"]);

  const { client, takeOperations } = createRecordingClient();
  const handle = await client.register(decider);
  for (const operations of [["append", "check"], ["check"]]) {
    assert.equal((await handle.decide(2)).result, "sold out");
    assert.deepEqual(takeOperations(), operations);
  }
  const pending = handle.decide(1);
  await handle.close();
  assert.equal((await Promise.race([pending, undefined]))?.result, "bought");
});

test("a refusal, an exception and an invalid event on a wrong estimate are no answers", async () => {
  const failures = [
    () => ({ result: "refused" }),
    () => assert.fail("it is sold out"),
    () => ({ events: [{ type: "" }], result: "" }),
  ];
  for (const [index, fail] of failures.entries()) {
    const { decider, addQuantity, getQuantity } = defineRule((sold, _quantity, sell) =>
      sold.isBelow(1) ? fail() : sell,
    );
    const client = createClient<Event>();
    assert.equal(
      await client.decide(decider, 1).then(
        ({ result }) => result,
        ({ code }) => code,
      ),
      index ? "decider_failed" : "refused",
    );
    await addQuantity(1);
    const { result, executionCount } = await client.decide(decider, 1);
    assert.deepEqual([result, executionCount, await getQuantity()], ["bought", 2, 2]);
  }
});

test("a guard includes the own events that match as JSON, also for a total without types", async () => {
  const client = createClient<Event>();
  const tag = { toJSON: () => "serialized" } as any;
  const decider = client.defineDecider({
    name: "serialized",
    query: (isString: boolean) => [client.defineTotal({}).select(isString ? "serialized" : tag)],
    decide: (_isString, [sold]) => ({ events: sold.exceeds(0) ? [] : [{ type: "Sold", tags: [tag] }], result: 0 }),
  });
  assert.ok((await client.decide(decider, true)).commit);
  assert.ok(!(await client.decide(decider, true)).commit);
  await assert.rejects(client.decide(decider, false), { code: "invalid_argument", message: /no string/ });
});

test("a limit of the decision fails a command only on confirmed totals", async () => {
  const { decider, addQuantity, tag } = defineRule((sold, _quantity, sell): Decision<Event, string> => ({
    ...sell,
    limits: sold.exceeds(0) ? [] : [{ item: { tags: [tag] }, maxCount: 0 }],
  }));
  const client = createClient<Event>();
  await assert.rejects(client.decide(decider, 1), { code: "limit_exceeded", limitIndex: 0 });
  await addQuantity(1);
  assert.equal((await client.decide(decider, 1)).result, "bought");
});

test("a rule that loops, reads a total or leaves the safe integers gets a clear error, and writes nothing", async () => {
  const { MAX_SAFE_INTEGER } = Number;
  const rules: [RegExp, Parameters<typeof defineRule>[0]][] = [
    [
      /more than 1000000 times/,
      (sold) => {
        while (!sold.exceeds(1));
        return { result: 0 };
      },
    ],
    [/a total has no value/, (sold, _quantity, sell) => ((sold as any) > 5 ? { result: 0 } : sell)],
    [/bound of a comparison is NaN/, (sold, _quantity, sell) => (sold.exceeds(NaN), sell)],
    [
      /bound of a comparison is 9007199254740992/,
      (sold, _quantity, sell) => (sold.isBelow(MAX_SAFE_INTEGER + 1), sell),
    ],
    [
      /with the decision's events/,
      (sold, _quantity, { events }) => (sold.exceeds(0), { events: [...events!, ...events!], result: 0 }),
    ],
  ];
  for (const [message, rule] of rules) {
    const { decider, getQuantity } = defineRule(rule);
    await assert.rejects(createClient<Event>().decide(decider, MAX_SAFE_INTEGER), { code: "decider_failed", message });
    assert.equal(await getQuantity(), 0);
  }
});

test("a total beyond the safe integers is compared exactly, and no decision takes it there", async () => {
  const { MAX_SAFE_INTEGER } = Number;
  const { decider, addQuantity } = defineRule((sold, _quantity, sell) =>
    sold.exceeds(MAX_SAFE_INTEGER) ? { result: "above" } : sell,
  );
  await addQuantity(MAX_SAFE_INTEGER - 1);
  await assert.rejects(createClient<Event>().decide(decider, 2), {
    code: "decider_failed",
    message: /no safe integer/,
  });
  assert.equal((await createClient<Event>().decide(decider, 1)).result, "bought");
  await addQuantity(2);
  assert.equal((await createClient<Event>().decide(decider, 1)).result, "above");
});

test("a rule that depends on the exact value of a changing total gets overloaded", async () => {
  const { decider, addQuantity } = defineRule((sold, _quantity, sell) => {
    for (let bound = 0; sold.exceeds(bound);) bound++;
    return sell;
  });
  const { client, calls } = createRecordingClient(async (url, init) => (await addQuantity(1), fetch(url, init)));
  await assert.rejects(client.decide(decider, 1), { code: "overloaded", message: /has run 32 times/ });
  const [, fence] = calls.pop()!;
  assert.deepEqual([fence.limits, fence.idempotencyKey], [[], calls[0]![1].idempotencyKey]);
  assert.equal(calls.length, 32);
  assert.equal(
    new Set(calls.map(([, { fenceToken, callId, callScope }]) => `${fenceToken} ${callId} ${callScope}`)).size,
    1,
  );
});

test("a repeated key has its stored result whatever the rule now does, and another command has none", async () => {
  const { decider, tag, getQuantity } = defineSale(2);
  const options = { idempotencyKey: crypto.randomUUID() };
  const client = createClient<Event>();
  const { commit } = await client.decide(decider, 2, options);
  const laterDeciders = [
    decider,
    defineRule(() => ({ result: "refused" })).decider,
    defineRule(() => assert.fail("the rule has failed")).decider,
    defineRule((_sold, _quantity, sell) => sell).decider,
    { ...decider, query: () => assert.fail("the query has failed") },
  ];
  for (const later of laterDeciders) {
    const outcome = await client.decide(later, 2, options);
    assert.deepEqual([outcome.result, outcome.commit], ["bought", { ...commit, duplicate: true }]);
  }
  const expected = { code: "idempotency_key_reused", position: commit!.firstPosition, result: "bought" };
  for (const quantity of [1, 3]) await assert.rejects(client.decide(decider, quantity, options), expected);
  // Under another name it is another command, which had the same events on the log before the commit.
  const renamed = {
    ...defineRule((sold, _quantity, sell) => (sold.exceeds(0) ? { result: "" } : sell), tag).decider,
    name: "renamed",
  };
  assert.equal((await client.decide(renamed, 2, options)).result, "bought");
  assert.equal(await getQuantity(), 2);
});

test("a command has the same hash with and without a worker", async (context) => {
  const client = createClient<Event>();
  const fold = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const decider = client.defineDecider({
    name: "hashed €",
    folds: { fold },
    query: (_command: unknown) => [fold.select("hashed")],
    decide: () => ({ events: [{ type: "Sold" }], result: 0 }),
  });
  const handle = await closeAfter(context, client.register(decider));
  const commands = [
    ...[...Array(70).keys(), 20_000].map((length) => "x".repeat(length)),
    { b: [1.5, 2 ** 60, 1e21, null, { z: -0, y: undefined }], 10: '"\n<\u2028', 9: true, "😀": "€", "\uffff": {} },
  ];
  const checkHashes = async (command: unknown) => {
    const keys = [crypto.randomUUID(), crypto.randomUUID()] as const;
    await handle.decide(command, { idempotencyKey: keys[0] });
    await client.decide(decider, command, { idempotencyKey: keys[1] });
    const [first, second] = await Promise.all(keys.map((key) => client.lookupKey(key)));
    assert.ok(first?.committed && second?.committed && first.commandHash);
    assert.equal(second.commandHash, first.commandHash, JSON.stringify(command));
  };
  await Promise.all(commands.map(checkHashes));
});

/** Returns a client whose first request waits for sendRequest. With `isLost`, its caller gets a failure at once. */
function holdFirstRequest(isLost: boolean) {
  const signals = new EventEmitter();
  let isFirst = true;
  const { client, calls } = createRecordingClient(async (url, init) => {
    if (!isFirst) return fetch(url, init);
    isFirst = false;
    const response = once(signals, "send").then(() => fetch(url, { ...init, signal: null }));
    void response.then(async (response) => signals.emit("answer", await response.clone().json()));
    signals.emit("held");
    return isLost ? Promise.reject(new Error("the connection is lost")) : response;
  });
  const sendRequest = async () => (signals.emit("send"), (await once(signals, "answer"))[0]);
  return { client, calls, held: once(signals, "held"), sendRequest };
}

test("only the answer of a call ends a concurrent call with its key", async () => {
  for (const isRefused of [true, false]) {
    const { decider, addQuantity, getQuantity } = defineSale(1);
    const options = { idempotencyKey: crypto.randomUUID() };
    await addQuantity(1);
    const { client, held, sendRequest } = holdFirstRequest(false);
    const delayed = client.decide(decider, 1, options).then(
      ({ result }) => result,
      ({ code }) => code,
    );
    await held;
    const denyCheck = Response.json({ error: { code: "permission_denied" } }, { status: 403 });
    const other = createRecordingClient(async (url, init) =>
      isRefused || !String(url).endsWith("/check") ? fetch(url, init) : denyCheck,
    );
    assert.equal(
      await other.client.decide(decider, 1, options).then(
        ({ result }) => result,
        ({ code }) => code,
      ),
      isRefused ? "sold out" : "outcome_unknown",
    );
    await addQuantity(-1);
    await sendRequest();
    assert.deepEqual([await delayed, await getQuantity()], isRefused ? ["fenced", 0] : ["bought", 1]);
  }
});

for (const idempotencyKey of [undefined, "lost"]) {
  test(`a lost send with the key ${idempotencyKey} cannot commit after its call's refusal`, async () => {
    const { decider, addQuantity, getQuantity } = defineSale(1);
    await addQuantity(1);
    const { client, calls, sendRequest } = holdFirstRequest(true);
    assert.equal((await client.decide(decider, 1, { idempotencyKey })).result, "sold out");
    assert.deepEqual(calls[1], calls[0]);
    await addQuantity(-1);
    assert.deepEqual([(await sendRequest()).error?.code, await getQuantity()], ["fenced", 0]);
  });
}

test("after a lost answer a call has its stored result, or else an unknown outcome", async () => {
  for (const canLookUp of [true, false]) {
    const { decider, getQuantity } = defineSale(1);
    const { client, calls } = createRecordingClient(async (url, init) => {
      if (!canLookUp && calls.length > 2)
        return Response.json({ error: { code: "permission_denied" } }, { status: 403 });
      const response = await fetch(url, init);
      return calls.length > 1 ? response : Promise.reject(new Error("the connection is lost"));
    });
    const answer = await client.decide(decider, 1).catch((error) => error);
    assert.deepEqual([answer.result, answer.code], canLookUp ? ["bought", undefined] : [undefined, "outcome_unknown"]);
    if (!canLookUp) assert.equal(answer.idempotencyKey, calls[0]![1].idempotencyKey);
    assert.equal(await getQuantity(), 1);
  }
});

test("a refund that the client knows does not make every buyer send an append", async (context) => {
  const { decider, addQuantity } = defineSale(1);
  const { client, takeOperations } = createRecordingClient();
  await addQuantity(1);
  await client.decide(decider, 1);
  await client.decide(decider, -1);
  takeOperations();
  // A wait must not end by its timeout on a slow machine.
  const { setTimeout } = globalThis;
  context.mock.method(globalThis, "setTimeout", (run: () => void, delayMs: number) =>
    setTimeout(run, delayMs === 250 ? 60_000 : delayMs),
  );
  const outcomes = await Promise.all(Array.from({ length: 100 }, () => client.decide(decider, 1)));
  assert.equal(outcomes.filter(({ commit }) => commit).length, 1);
  assert.equal(takeOperations().filter((operation) => operation === "append").length, 1);
});

function defineCounter(client: Client<Event>, tag: string) {
  const counter = client.defineFold({
    initialState: 0,
    evolve: (count, { type }) => (assert.equal(type, "Sold"), count + 1),
  });
  return client.defineDecider({
    name: "counter",
    query: (_type: string) => [counter.select(tag), counter.select(`${tag}:other`)],
    decide: (type, [count]) => ({ events: [{ type, tags: [tag] }], result: count }),
  });
}

test("the commands of a client share the reads of a fold, and take turns to write it", async () => {
  const { client, takeOperations } = createRecordingClient();
  const decider = defineCounter(client, "turns");
  const outcomes = await Promise.all(Array.from({ length: 20 }, () => client.decide(decider, "Sold")));
  assert.deepEqual(
    outcomes.map(({ result }) => result),
    [...outcomes.keys()],
  );
  assert.deepEqual(takeOperations(), ["read", "read", ...Array(20).fill("append")]);
  await assert.rejects(client.decide(decider, "Unfoldable"), { code: "decider_failed" });
  await client.append({ events: [{ type: "Sold", tags: ["turns"] }] });
  takeOperations();
  assert.equal((await client.decide(decider, "Sold")).result, 21);
  assert.deepEqual(takeOperations(), ["append", "read", "append"]);
});

test("a command reads a contended fold after its backoff, and does not wait beyond the timeouts", async () => {
  const tags = ["contended"];
  const delaysMs = [0, 0, 120_000];
  const { client, takeOperations } = createRecordingClient(async (url, init) => {
    if (!String(url).endsWith("/append")) return fetch(url, init);
    return Response.json({ error: { code: "conflict", position: 0, retryAfterMs: delaysMs.shift() } }, { status: 409 });
  });
  const counter = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const decide = () => ({ events: [{ type: "Sold", tags }], result: 0 });
  const decider = client.defineDecider({ name: "contended", query: () => [counter.select(...tags)], decide });
  await assert.rejects(client.decide(decider, null), { code: "overloaded", retryAfterMs: 120_000 });
  assert.deepEqual(takeOperations(), ["read", "append", "append", "read", "append", "check"]);
});

test("the excess of a hot fold gets overloaded at once, and other items go on", async () => {
  const signals = new EventEmitter();
  const controller = new AbortController();
  let isHeld = false;
  const client = createClient<Event>(0, {
    fetch: async (url, init) => (
      isHeld && String(init?.body).includes('"hot"') && (await once(signals, "send")),
      fetch(url, init)
    ),
  });
  const counter = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
  const decider = client.defineDecider({
    name: "hot fold",
    query: (tag: string) => [counter.select(tag)],
    decide: (tag, [count]) => ({ events: [{ type: "Sold", tags: [tag] }], result: count }),
  });
  await client.decide(decider, "hot");
  isHeld = true;
  const { signal } = controller;
  const codes = Array.from({ length: 2500 }, () => client.decide(decider, "hot", { signal }).catch(({ code }) => code));
  assert.deepEqual(new Set(await Promise.all(codes.slice(1025))), new Set(["overloaded"]));
  assert.equal((await client.decide(decider, "cold")).result, 0);
  controller.abort({ code: "aborted" });
  signals.emit("send");
  assert.deepEqual(new Set(await Promise.all(codes.slice(1, 1025))), new Set(["aborted"]));
});

test("an abort ends the wait for a fold, and a fold that fails on the log fails its commands", async () => {
  const { client, held, sendRequest } = holdFirstRequest(false);
  const total = client.defineTotal({});
  const fold = client.defineFold({ initialState: 0, evolve: (): number => assert.fail("it is unfoldable") });
  const decider = client.defineDecider({
    name: "waiting",
    query: () => [fold.select("waiting"), total.select("waiting")],
    decide: () => ({ result: 0 }),
  });
  await createClient<Event>().append({ events: [{ type: "Sold", tags: ["waiting"] }] });
  const controller = new AbortController();
  const [aborted, failed] = [controller.signal, undefined].map((signal) =>
    client.decide(decider, null, { signal }).catch((error) => error),
  );
  await held;
  controller.abort("the reason");
  assert.equal(await aborted, "the reason");
  await sendRequest();
  assert.match((await failed).message, /decider_failed.*it is unfoldable/);
});

test("check, minCount, itemAfter and a count at a position", async () => {
  const client = createClient<Event>();
  const items = [{ tags: ["wire:a"] }, { tags: ["wire:b"] }];
  const { firstPosition, lastPosition } = await client.append({
    events: items.map(({ tags }) => ({ type: "Sold", tags, quantity: 3 })),
    idempotencyKey: "wire",
  });
  const [one, none] = [
    { count: 1, quantity: 3 },
    { count: 0, quantity: 0 },
  ];
  assert.deepEqual((await client.count({ items, before: lastPosition })).totals, [one, none]);
  const limits = (minCount: number) => items.map((item) => ({ item, minCount }));
  const condition = (...itemAfter: number[]) => ({ failIfEventsMatch: { items }, itemAfter });
  assert.ok(
    (await client.check({ limits: limits(1), condition: condition(firstPosition, lastPosition) })).position >=
      lastPosition,
  );
  await assert.rejects(client.check({ limits: limits(2) }), { code: "limit_exceeded", totals: [one, one] });
  assert.equal((await client.check({ limits: limits(2), idempotencyKey: "wire" })).committed, true);
  const events = [{ type: "Sold" }];
  await assert.rejects(client.append({ events, limits: limits(2) }), { code: "limit_exceeded" });
  await assert.rejects(client.append({ events, condition: condition(lastPosition, firstPosition) }), {
    code: "conflict",
    itemIndex: 1,
  });
});

// Mistakes of an application give a clear error, and never a wrong answer.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, type Event } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { closeAfter, cluster, createClient, postCommand } from "./workers.js";

/** Registers a decider that counts the events with the tag `name`. `fold` and `decider` replace its fields. */
function registerCounter(name: string, fold: object = {}, decider: object = {}, gatewayIndex = 0, trustsPeers = true) {
  const client = createClient<Event>(gatewayIndex);
  const counter = client.defineFold({ initialState: 0, evolve: (count) => count + 1, ...fold });
  return client.register(
    client.defineDecider({
      name,
      folds: { counter },
      query: (_command: any) => [counter.select(name)],
      decide: (data, [count]) => ({ events: [{ type: "Counted", tags: [name], data }], result: count }),
      ...decider,
    }),
    { trustsPeers },
  );
}

test("an unknown field in any input is refused, and nothing is written", async (context) => {
  const client: any = createClient<Event>();
  const events = [{ type: "Misspelled", tags: ["misspelled"] }];
  const query = { items: [{ tags: ["misspelled"] }] };
  const decider = { query, initialState: 0, evolve: () => 0, decide: () => ({ events }) };
  const handle: any = await closeAfter(
    context,
    registerCounter("misspelled", {}, { decide: (decision: any) => decision }),
  );
  const head = await client.head();
  const unknown = { unknown: 1 };
  const calls = [
    () => new Client({ endpoints: cluster.endpoints, ...unknown }),
    () => client.append({ events, ...unknown }),
    () => client.append({ events: [{ ...events[0], ...unknown }] }),
    () => client.append({ events, limits: [{ item: query.items[0], ...unknown }] }),
    () => client.append({ events }, unknown),
    () => client.read(unknown),
    () => client.read({}, unknown),
    () => client.count({ ...query, ...unknown }),
    () => client.count(query, unknown),
    () => client.head(unknown),
    () => client.lookupKey("key", unknown),
    () => client.subscribe(unknown).next(),
    () => client.subscribe({}, unknown).next(),
    () => client.decide({ ...decider, ...unknown }),
    () => client.decide(decider, unknown),
    () => client.decide({ ...decider, decide: () => ({ events, ...unknown }) }),
    () => client.register({}, unknown),
    () => registerCounter("fold", unknown),
    () => registerCounter("decider", {}, unknown),
    () => handle.decide({ events }, unknown),
    () => handle.decide({ events, ...unknown }),
  ];
  for (const call of calls) await assert.rejects(async () => call(), /unknown field ".*unknown"/, String(call));
  for (const decision of [events, "sold", null, { events: events[0] }, { events, limits: { maxCount: 0 } }]) {
    await assert.rejects(client.decide({ ...decider, decide: () => decision }), /the decision/);
    await assert.rejects(handle.decide(decision), /decider_failed.*the decision/);
  }
  for (const data of [new Set([1]), { seats: new Map([[1, 2]]) }, { bytes: new Uint8Array(1) }])
    await assert.rejects(client.append({ events: [{ ...events[0], data }] }), /expected a JSON value/);
  assert.equal(await client.head(), head);
});

test("an object as initialState, and trustsCommandCopies, give an error with the upgrade step", async () => {
  const client = createClient<Event>();
  const expected = { code: "invalid_argument", message: /initialState: \(\) => \({ ... }\).*CHANGELOG/ };
  const definition = { initialState: { count: 0 }, evolve: (state: { count: number }) => state };
  const query = { items: [{ tags: ["upgrade"] }] };
  // @ts-expect-error
  assert.throws(() => client.defineFold(definition), expected);
  // @ts-expect-error
  assert.throws(() => client.defineFold({ initialState: [], evolve: (state) => state }), expected);
  // @ts-expect-error
  await assert.rejects(client.decide({ ...definition, query, decide: () => ({ result: 0 }) }), expected);
  await assert.rejects(registerCounter("upgrade", {}, { folds: { counter: definition } }), expected);
  // @ts-expect-error
  await assert.rejects(client.register({}, { trustsCommandCopies: true }), /remove the option trustsCommandCopies/);
});

test("a function of a fold that throws or returns a promise fails the command", async (context) => {
  const throwError = () => assert.fail("the function failed");
  const folds: [object, RegExp][] = [
    [{ initialState: async () => 0 }, /initialState returned a promise/],
    [{ evolve: async () => 0 }, /evolve returned a promise/],
    [{ initialState: () => ({}), clone: async () => ({}) }, /clone returned a promise/],
    [{ initialState: throwError }, /the function failed/],
    [{ initialState: () => ({}), clone: throwError }, /the function failed/],
  ];
  for (const [index, [fold, message]] of folds.entries()) {
    const handle = await closeAfter(context, registerCounter(`failing-${index}`, fold));
    await assert.rejects(handle.decide(null), { code: "decider_failed", message });
  }
});

test("a retry with a new timestamp gets the stored result with its error", async (context) => {
  const handle = await closeAfter(context, registerCounter("timestamped"));
  const options = { idempotencyKey: "timestamped" };
  const { result, commit } = await handle.decide({ time: 1 }, options);
  await assert.rejects(handle.decide({ time: 2 }, options), {
    code: "idempotency_key_reused",
    position: commit!.firstPosition,
    result,
  });
});

test("a committed key keeps its answer when a new release rejects its command", async (context) => {
  const options = { idempotencyKey: "released" };
  const { result, commit } = await (await closeAfter(context, registerCounter("released"))).decide(1, options);
  const throwError = () => assert.fail("the command is outdated");
  for (const [fold, decider] of [[{}, { query: throwError }], [{}, { decide: throwError }], [{ evolve: throwError }]]) {
    const handle = await closeAfter(context, registerCounter("released", fold, decider));
    const repeated = await handle.decide(1, options);
    assert.deepEqual([repeated.result, repeated.commit], [result, { ...commit, duplicate: true }]);
    assert.equal((await postCommand(0, "released", JSON.stringify({ command: 1, ...options }))).result, result);
    await assert.rejects(handle.decide(1, { idempotencyKey: "unused" }), /the command is outdated/);
  }
});

test("registrations that capture different tenants write only their own tags", async (context) => {
  let hasForwarded = false;
  const registerTenant = (tenant: string, gatewayIndex: number) => {
    const client = createClient<Event>(gatewayIndex);
    const counter = client.defineFold({ initialState: 0, evolve: (count) => count + 1 });
    const registration = client.register(
      {
        name: "tenants",
        folds: { counter },
        query(origin: string) {
          hasForwarded ||= origin !== tenant;
          return [counter.select("tenants"), counter.select(tenant)];
        },
        decide: (origin) => ({
          events: [{ type: "Counted", tags: ["tenants", tenant], data: origin }],
          result: tenant,
        }),
      },
      { trustsPeers: true },
    );
    return closeAfter(context, registration);
  };
  const tenants = ["tenant:a", "tenant:b"];
  const handles = await Promise.all(tenants.map(registerTenant));
  const sendCommands = async (index: number) => {
    for (let count = 0; count < 10; count++)
      assert.equal(
        (await handles[index]!.decide(tenants[index]!, { idempotencyKey: crypto.randomUUID() })).result,
        tenants[index],
      );
  };
  await waitUntil("a command reaches the other tenant's worker", async () => {
    await Promise.all(Array.from({ length: 64 }, (_, index) => sendCommands(index % 2)));
    return hasForwarded;
  });
});

test("an integer that a number would round is read as a bigint", async () => {
  const client = createClient<Event>();
  const text = '{"ids": [9007199254740993, -9007199254740993, 9007199254740992, 1e30], "note": "\\" 9007199254740993"}';
  await client.append({ events: [{ type: "Identified", data: new TextEncoder().encode(text) }] });
  const { events } = await client.read({ query: { items: [{ types: ["Identified"] }] } });
  const ids = [9007199254740993n, -9007199254740993n, 2 ** 53, 1e30];
  assert.deepEqual(events[0]!.data, { ids, note: '" 9007199254740993' });
});

test("one client's registrations with different closures have different code IDs", async (context) => {
  const codeIds: string[] = [];
  const recordCodeId: typeof fetch = (url, init) => {
    if (String(url).endsWith("/v1/workers")) codeIds.push(JSON.parse(String(init!.body)).codeId);
    return fetch(url, init);
  };
  const client = createClient<Event>(0, { fetch: recordCodeId });
  const folds = { counter: client.defineFold({ initialState: 0, evolve: (count) => count + 1 }) };
  const deciders = [10, 20].map((price) => ({
    name: "priced",
    folds,
    query: () => [],
    decide: () => ({ result: price }),
  }));
  for (const decider of [...deciders, ...deciders]) await closeAfter(context, client.register(decider));
  assert.equal(new Set(codeIds).size, 2);
});

/** Returns once workers with `trustsPeers` and a weight of 1 have taken the state of their predecessors. */
async function startWeightedWorkers(context: TestContext, name: string) {
  const startWorker = async (weight: number, gatewayIndex: number, trustsPeers = true) => {
    const worker = { foldedCount: 0, hasForeignCommand: false };
    const evolve = (total: number, { data }: any) => (data < historyLength && worker.foldedCount++, total + weight);
    const decide = (origin: number, [total]: [number]) => {
      worker.hasForeignCommand ||= origin !== gatewayIndex;
      return { events: [{ type: "Counted", tags: [name], data: total / weight }] };
    };
    const registration = registerCounter(name, { evolve }, { decide }, gatewayIndex, trustsPeers);
    return Object.assign(worker, { gatewayIndex, handle: await closeAfter(context, registration) });
  };
  type Worker = Awaited<ReturnType<typeof startWorker>>;
  const runUntilForwarded = (workers: Worker[]) =>
    waitUntil("the item has an owner", async () => {
      await Promise.all(
        workers.flatMap(({ handle, gatewayIndex }) => Array.from({ length: 50 }, () => handle.decide(gatewayIndex))),
      );
      return workers.some((worker) => worker.hasForeignCommand);
    });
  const client = createClient<Event>();
  const historyLength = 4000;
  for (let data = 0; data < historyLength;)
    await client.append({
      events: Array.from({ length: 4000 }, () => ({ type: "Counted", tags: [name], data: data++ })),
    });
  let workers: Worker[] = [];
  const replaceWorkers = async (weight: number) => {
    const successors = await Promise.all([0, 1].map((index) => startWorker(weight, index)));
    await Promise.all(workers.map(({ handle }) => handle.close()));
    workers = successors;
    // The owner publishes its state with its next report.
    for (const endTime = performance.now() + 1000; performance.now() < endTime;) await runUntilForwarded(workers);
    return workers.every((worker) => worker.foldedCount < historyLength);
  };
  await waitUntil("successors start from their predecessor's state", () => replaceWorkers(1));

  const replaceWithoutTrust = async (weight: number) => {
    const successor = await startWorker(weight, 0, false);
    await Promise.all(workers.map(({ handle }) => handle.close()));
    await Promise.all(Array.from({ length: 50 }, () => successor.handle.decide(0)));
    return successor.foldedCount < historyLength;
  };
  const checkLog = async () => {
    const { events } = await client.read({ query: { items: [{ tags: [name] }] } });
    events.forEach(({ data }, index) => assert.equal(data, index, `event ${index} was decided on a count of ${data}`));
  };
  return { replaceWithoutTrust, checkLog };
}

test("a successor takes a state only if it trusts its peers", async (context) => {
  const { replaceWithoutTrust, checkLog } = await startWeightedWorkers(context, "weighted");
  assert.equal(await replaceWithoutTrust(2), false);
  await checkLog();
});

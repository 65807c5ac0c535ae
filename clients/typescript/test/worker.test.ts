import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { test, type TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { TagstoreError, type Event, type RegisterOptions } from "@wildgate/tagstore";
import { auditShow, type Answer } from "./audit.js";
import { TOKENS, waitUntil } from "./cluster.js";
import { registerShop, type Purchase } from "./shop.js";
import { closeAfter, cluster, createClient, postCommand } from "./workers.js";

type Shop = Awaited<ReturnType<typeof registerShop>>;

function buildPurchase(show: string, capacity: number, customerCount = 100_000): Purchase {
  const [customer, quantity] = [Math.floor(Math.random() * customerCount), 1 + Math.floor(Math.random() * 4)];
  return { order: crypto.randomUUID(), show, customer: `customer:${customer}`, quantity, capacity, details: "" };
}

type Seller = Pick<Shop, "decide">;

/** Repeats a command with its key, as an application must, if a slow machine has stalled two of its owners. */
function repeatAfterLostOwners(shop: Shop): Seller {
  const decide: Seller["decide"] = (purchase, options) =>
    shop.decide(purchase, options).catch((error: TagstoreError) => {
      if (error.code !== "outcome_unknown" || !error.message.includes("two processes stopped responding")) throw error;
      return decide(purchase, { idempotencyKey: error.idempotencyKey });
    });
  return { decide };
}

/** Runs 16 buyers per shop until `isDone`. Every other one has its own key. */
async function runBuyers(shops: Seller[], getPurchase: () => Purchase, isDone: (answers: Answer[]) => boolean) {
  const answers: Answer[] = [];
  const buyTickets = async (shop: Seller, hasKey: boolean) => {
    while (!isDone(answers)) {
      const purchase = getPurchase();
      const outcome = await shop.decide(purchase, { idempotencyKey: hasKey ? purchase.order : undefined });
      answers.push({ ...purchase, ...outcome, position: outcome.commit?.firstPosition });
    }
  };
  await Promise.all(shops.flatMap((shop) => Array.from({ length: 16 }, (_, index) => buyTickets(shop, index % 2 > 0))));
  return answers;
}

test("workers at three gateways sell a show out, and its commands meet in one of them", async (context) => {
  const orders = [new Set<string>(), new Set<string>(), new Set<string>()];
  const recordReplies = (index: number): typeof fetch => {
    return (url, init) => {
      if (String(url).includes("/tasks/"))
        for (const [, order] of String(init!.body).matchAll(/"order":"(.*?)"/g)) orders[index]!.add(order!);
      return fetch(url, init);
    };
  };
  const handles = await Promise.all(
    [0, 1, 2].map((index) => closeAfter(context, registerShop(createClient(index, { fetch: recordReplies(index) })))),
  );
  const shops = handles.map(repeatAfterLostOwners);
  const capacity = 5000;
  const getPurchase = () => buildPurchase("show:hot", capacity, 2000);
  const answers = await runBuyers(shops, getPurchase, ({ length }) => length >= 4000);
  assert.equal(await auditShow(createClient(), "show:hot", capacity, answers), capacity);
  await waitUntil("one worker runs the commands of all", async () => {
    orders.forEach((set) => set.clear());
    await Promise.all(shops.map((shop) => shop.decide(buildPurchase("show:hot", Number.MAX_SAFE_INTEGER))));
    return orders.some((set) => set.size === shops.length);
  });
});

test("a repeated key returns the original positions and result, also over HTTP at another gateway", async (context) => {
  const name = "keyed/é";
  const shop = await closeAfter(context, registerShop(createClient(), name));
  const purchase = { ...buildPurchase("show:keyed", 2), quantity: 2 };
  const idempotencyKey = purchase.order;
  const { result, commit } = await shop.decide(purchase, { idempotencyKey });
  const expected = { result, commit: { ...commit!, duplicate: true } };
  const selectFields = ({ result, commit }: { result?: unknown; commit?: unknown }) => ({ result, commit });
  assert.deepEqual(selectFields(await shop.decide(purchase, { idempotencyKey })), expected);
  const command = Object.fromEntries(Object.entries(purchase).reverse());
  assert.deepEqual(
    selectFields(await postCommand(1, name, JSON.stringify({ idempotencyKey, command }, null, 2))),
    expected,
  );
  await assert.rejects(shop.decide({ ...purchase, quantity: 1 }, { idempotencyKey }), {
    code: "idempotency_key_reused",
    position: commit!.firstPosition,
  });

  const refusal = await postCommand(2, name, JSON.stringify({ command }));
  assert.deepEqual(selectFields(refusal), { result: { seatsBefore: 2, customerTickets: 2 }, commit: undefined });
  assert.equal((await postCommand(0, name, '{"command":null}')).error.code, "decider_failed");
  assert.equal((await postCommand(0, name, "{}")).status, 400);
  assert.equal((await postCommand(0, "absent", '{"command":1}')).status, 503);
  assert.equal((await postCommand(1, name, '{"command":1}', TOKENS["read,append"])).status, 503);
  assert.equal((await postCommand(0, name, '{"command":1}', TOKENS.read)).status, 403);
  await assert.rejects(registerShop(createClient(0, { token: TOKENS.append })), { code: "permission_denied" });
  await assert.rejects(registerShop(createClient(), ""), { code: "invalid_argument" });
});

test("a failing command changes no state, and fails no other", async (context) => {
  const client = createClient<Event>();
  const tags = ["faulty"];
  const counter = client.defineFold({
    initialState: () => ({ count: 0 }),
    evolve: (state, { type }) => {
      state.count++;
      if (type === "Unfoldable") throw new Error("evolve failed");
      return state;
    },
  });
  const decisions: Record<string, () => any> = {
    Valid: () => ({}),
    Throwing: () => assert.fail("decide failed"),
    Unfoldable: () => ({}),
    InvalidTag: () => ({ events: [{ type: "Valid", tags: [...tags, ""] }] }),
    UnknownField: () => ({ events: [{ type: "Valid", tags, unknown: 1 }] }),
    DateResult: () => ({ result: new Date() }),
    LargeResult: () => ({ result: "x".repeat(70_000) }),
    Limited: () => ({ limits: [{ item: { tags }, maxCount: 0 }] }),
  };
  const registration = client.register({
    name: "faulty",
    folds: { counter },
    query: (_type: string) => [counter.select(...tags)],
    decide: (type, [state]) => ({ events: [{ type, tags }], result: state.count++, ...decisions[type]!() }),
  });
  const handle = await closeAfter(context, registration);
  const types = Object.keys(decisions).flatMap((type) => [type, "Valid"]);
  const outcomes = await Promise.all(types.map((type) => handle.decide(type).catch((error: TagstoreError) => error)));
  assert.deepEqual(
    outcomes.map((outcome) => (outcome instanceof TagstoreError ? outcome.code : "Valid")),
    types.map((type) => ({ Valid: "Valid", Limited: "limit_exceeded" })[type] ?? "decider_failed"),
  );
  const { events } = await client.read({ query: { items: [{ tags }] } });
  assert.equal(events.length, types.filter((type) => type === "Valid").length);
  for (const outcome of outcomes)
    if (!(outcome instanceof TagstoreError))
      assert.equal(events[outcome.result as number]?.position, outcome.commit?.firstPosition);
  await assert.rejects(handle.decide(new Date() as any), { code: "invalid_argument" });
  await client.append({ events: [{ type: "Unfoldable", tags }] });
  await assert.rejects(handle.decide("Valid"), { code: "decider_failed", message: /evolve failed/ });
});

test("a fold sees one form of an event, and its state keeps its types", async (context) => {
  const client = createClient<Event>();
  const tags = ["forms", "\uffff", "😀", "forms"];
  const encodeText = (text: string) => new TextEncoder().encode(text);
  const events: Event[] = [
    { type: "Json", tags, data: { time: new Date(0), absent: undefined }, metadata: { b: "1", a: "2" }, quantity: 1 },
    ...['{"a": 1}', " 1", "1", "", "\ufeff1", "text"].map((text) => ({ type: "Bytes", tags, data: encodeText(text) })),
    { type: "Empty", tags, metadata: {}, quantity: 0 },
  ];
  const extras = [new Map([[1n, new Set([NaN, -0])]]), new Date(5), { absent: undefined }, Object.create(null)];
  const seen: unknown[] = [];
  const history = client.defineFold({
    initialState: () => ({ extras, events: [] as unknown[] }),
    evolve: (state, event) => ({ ...state, events: [...state.events, event] }),
  });
  const registerRecorder = (name: string) =>
    client.register({
      name,
      folds: { history },
      query: (_isWrite: boolean) => [history.select("forms")],
      decide: (isWrite, [state]) => (seen.push(state), { events: isWrite ? events : [], result: undefined }),
    });
  const writer = await closeAfter(context, registerRecorder("writer"));
  assert.equal((await writer.decide(true)).result, undefined);
  await writer.decide(false);
  const ownState = seen.at(-1) as { extras: unknown; events: unknown[] };
  await (await closeAfter(context, registerRecorder("reader"))).decide(false);
  assert.deepEqual([ownState.extras, ownState.events.length], [extras, events.length]);
  assert.deepEqual(seen.at(-1), ownState);
  assert.equal(
    JSON.stringify(seen.at(-1), ["events", "metadata", "a", "b"]),
    JSON.stringify(ownState, ["events", "metadata", "a", "b"]),
  );
});

test("a fold gets tags and metadata in the order of a read", async () => {
  const client = createClient<Event>();
  const names = ["😁", "\uff21", "😀", "byte-order2", "byte-order"];
  const metadata = Object.fromEntries(names.map((name) => [name, "1"]));
  await client.append({ events: [{ type: "Named", tags: names, metadata }] });
  const listNames = (event: Event) => [event.tags, Object.keys(event.metadata!)].join();
  const fold = client.defineFold({ initialState: "", evolve: (_, event) => listNames(event) });
  const decider = client.defineDecider({
    name: "byte-order",
    query: (tag: string) => [fold.select(tag)],
    decide: (_, [state]) => ({ result: state }),
  });
  const { events } = await client.read({ query: { items: [{ tags: ["byte-order"] }] } });
  assert.equal((await client.decide(decider, "byte-order")).result, listNames(events[0]!));
});

test("a send that is delayed past its call's refusal never commits", async (context) => {
  let deliverSend: (() => Promise<Response>) | undefined;
  const delayFirstSend: typeof fetch = async (url, init) => {
    if (deliverSend || !String(url).includes("/commands")) return fetch(url, init);
    deliverSend = () => fetch(url, { ...init, signal: null });
    throw new Error("the connection was reset");
  };
  const client = createClient(0, { fetch: delayFirstSend });
  const shop = await closeAfter(context, registerShop(client, "delayed"));
  const purchase = buildPurchase("show:delayed", 10);
  const changeSeats = (quantity: number) =>
    client.append({ events: [{ type: "TicketsPurchased", tags: [purchase.show], quantity, data: purchase }] });
  await changeSeats(10);
  assert.equal((await shop.decide(purchase)).commit, undefined);
  await changeSeats(-10);
  assert.match(await (await deliverSend!()).text(), /"code":"fenced"/);
  assert.deepEqual((await client.count({ items: [{ tags: [purchase.show] }] })).totals, [{ count: 2, quantity: 0 }]);
});

test("commands beyond the running ones wait in the process, and close waits for them", async () => {
  let sentCount = 0;
  let resumeSends!: () => void;
  const resumed = new Promise<void>((resolve) => (resumeSends = resolve));
  const holdCommands: typeof fetch = async (url, init) => {
    if (String(url).includes("/commands")) {
      sentCount += String(init!.body).split("\n").length;
      await resumed;
    }
    return fetch(url, init);
  };
  const shop = await registerShop(createClient(0, { fetch: holdCommands, attemptTimeoutMs: 60_000 }), "queued");
  const buyTickets = (signal?: AbortSignal) => shop.decide(buildPurchase("show:queued", 1e9), { signal });
  const controller = new AbortController();
  const outcomes = Promise.all(Array.from({ length: 3000 }, () => buyTickets()));
  const aborted = buyTickets(controller.signal);
  await waitUntil("commands are sent", () => sentCount > 0);
  assert.equal(sentCount, 2048);
  controller.abort();
  await assert.rejects(aborted, { name: "AbortError" });
  resumeSends();
  await shop.close();
  const { totals } = await createClient().count({ items: [{ tags: ["show:queued"] }] });
  assert.equal(totals[0]!.count, (await outcomes).filter(({ commit }) => commit).length);
  await assert.rejects(buyTickets(), { message: /closed/ });
});

const TRUSTING_OPTIONS: RegisterOptions = { trustsPeers: true };
const describeOptions = (options: RegisterOptions) => (options.trustsPeers ? "trustsPeers" : "default options");

for (const options of [TRUSTING_OPTIONS, {}]) {
  const mode = describeOptions(options);
  test(`lost requests and answers behind a load balancer cost only time, with ${mode}`, async (context) => {
    const { endpoints } = cluster;
    let requestCount = 0;
    const balanceRequests: typeof fetch = async (url, init) => {
      const number = ++requestCount;
      if (number % 97 === 0) throw new Error("the request was lost");
      const response = await fetch(String(url).replace(/^http:\/\/[^/]*/, endpoints[number % endpoints.length]!), init);
      if (number % 41 === 0) throw new Error("the response was lost");
      return response;
    };
    const shops = await Promise.all(
      [0, 1].map(() =>
        closeAfter(context, registerShop(createClient(0, { fetch: balanceRequests }), "balanced", 0, options)),
      ),
    );
    const show = `show:balanced:${mode}`;
    const getPurchase = () => buildPurchase(show, 1e9, 500);
    const answers = await runBuyers(shops, getPurchase, () => requestCount > 600);
    assert.ok((await auditShow(createClient(), show, 1e9, answers)) > 0);
  });
}

for (const lostMessage of ["request", "response"]) {
  test(`a worker keeps its session if the ${lostMessage} of a task reply is lost`, async (context) => {
    const workerIds = new Set<string>();
    let replyCount = 0;
    const loseFirstReply: typeof fetch = async (url, init) => {
      const workerId = /workers\/(.*)\/tasks\//.exec(String(url))?.[1];
      if (workerId) workerIds.add(workerId);
      if (!workerId || ++replyCount > 1) return fetch(url, init);
      if (lostMessage === "response") await (await fetch(url, init)).text();
      throw new Error(`the ${lostMessage} was lost`);
    };
    const shop = await closeAfter(context, registerShop(createClient(0, { fetch: loseFirstReply }), lostMessage));
    for (let index = 0; index < 20; index++) {
      assert.ok((await shop.decide(buildPurchase(`show:${lostMessage}${index}`, 10))).commit);
    }
    assert.equal(workerIds.size, 1);
  });
}

test("the unknown outcome of a command has the gateway's retryAfterMs", async (context) => {
  const error = { code: "outcome_unknown", retryAfterMs: 3_600_000 };
  const failCommands: typeof fetch = async (url, init) =>
    String(url).includes("/commands") ? Response.json({ error }, { status: 504 }) : fetch(url, init);
  const shop = await closeAfter(context, registerShop(createClient(0, { fetch: failCommands }), "delayed"));
  const idempotencyKey = "delayed";
  await assert.rejects(shop.decide(buildPurchase("show:delayed", 10), { idempotencyKey }), {
    ...error,
    idempotencyKey,
  });
});

/** Starts a process that prints its codeId. Its state's field is named in another module, unlike in its functions' text. */
async function startCounterProcess(context: TestContext, decider: string, moduleName: string, field: string) {
  const getPath = (name: string) => fileURLToPath(new URL(name, import.meta.url));
  const isCommonJS = moduleName.endsWith(".cjs");
  writeFileSync(getPath(moduleName), `${isCommonJS ? "module.exports =" : "export default"} "${field}";`);
  const source = `
    import { Client } from "@wildgate/tagstore";
    import field from "./${moduleName}";
    let codeId;
    const recordCodeId = (url, init) => ((codeId ??= JSON.parse(init.body).codeId), fetch(url, init));
    const client = new Client({ endpoints: [process.argv[2]], token: "${TOKENS.admin}", fetch: recordCodeId });
    const counter = client.defineFold({ initialState: () => ({}), evolve: (state) => ({ [field]: (state[field] ?? 0) + 1 }) });
    const handle = await client.register({
      name: "${decider}", folds: { counter }, query: () => [counter.select("${decider}")],
      decide: (_, [state]) => ({ events: [{ type: "Counted", tags: ["${decider}"], data: state[field] ?? 0 }] }),
    }, { trustsPeers: true });
    console.log(codeId);
    for (let index = 0; index < 8; index++) void (async () => { for (;;) await handle.decide(null); })();`;
  writeFileSync(getPath("counter.mjs"), source);
  const child = spawn(process.execPath, [getPath("counter.mjs"), cluster.endpoints[1]!], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  context.after(() => child.kill("SIGKILL"));
  return { child, codeId: (await once(createInterface(child.stdout), "line"))[0] as string };
}

for (const moduleName of ["field.mjs", "field.cjs"]) {
  test(`a state field that is renamed in ${moduleName} separates workers, which survive each other`, async (context) => {
    const first = await startCounterProcess(context, moduleName, moduleName, "count");
    const second = await startCounterProcess(context, moduleName, moduleName, "count");
    const renamed = await startCounterProcess(context, moduleName, moduleName, "total");
    assert.ok(first.codeId && first.codeId === second.codeId && renamed.codeId && renamed.codeId !== first.codeId);
    const client = createClient<Event>();
    const query = { items: [{ tags: [moduleName] }] };
    const getCount = async () => (await client.count(query)).totals[0]!.count;
    const waitForProgress = async () => {
      const expected = (await getCount()) + 200;
      await waitUntil("the workers commit", async () => (await getCount()) >= expected);
    };
    for (const [{ child }, signal] of [
      [first, "SIGSTOP"],
      [renamed, "SIGKILL"],
      [first, "SIGCONT"],
      [second, "SIGKILL"],
    ] as const) {
      await waitForProgress();
      child.kill(signal);
    }
    await waitForProgress();
    (await client.read({ query })).events.forEach(({ data }, index) => assert.equal(data, index));
  });
}

test("a command that is forwarded to a paused gateway ends with an error", async (context) => {
  await closeAfter(context, registerShop(createClient(2), "forwarded"));
  const sendCommand = () =>
    postCommand(1, "forwarded", JSON.stringify({ command: buildPurchase("show:forwarded", 10) }));
  await waitUntil("node 1 finds the worker", async () => (await sendCommand()).status === 200);
  cluster.signalNode(2, "SIGSTOP");
  const answer = await sendCommand().finally(() => cluster.signalNode(2, "SIGCONT"));
  assert.match(answer.error.code, /outcome_unknown|unavailable/);
});

// SIGKILL is last, since that node is not restarted.
for (const [signal, options] of [
  ["SIGSTOP", TRUSTING_OPTIONS],
  ["SIGSTOP", {}],
  ["SIGKILL", TRUSTING_OPTIONS],
] as const) {
  const mode = describeOptions(options);
  test(`commands continue after ${signal} of a gateway, with ${mode}`, async (context) => {
    const shops = await Promise.all(
      [0, 0, 1].map((index) =>
        closeAfter(context, registerShop(createClient(index, { attemptTimeoutMs: 1000 }), signal, 0, options)),
      ),
    );
    const show = `show:${signal}:${mode}`;
    const getPurchase = () => buildPurchase(show, 1e9, 1000);
    let hasSignaled = false;
    const answers = await runBuyers(shops, getPurchase, ({ length }) => {
      if (length >= 1000 && !hasSignaled) cluster.signalNode(0, signal);
      hasSignaled ||= length >= 1000;
      return length >= 2000;
    });
    // The resumed gateway finds the commands that it had received.
    if (signal === "SIGSTOP") cluster.signalNode(0, "SIGCONT");
    answers.push(...(await runBuyers(shops, getPurchase, ({ length }) => length >= 1000)));
    await auditShow(createClient(1), show, 1e9, answers);
  });
}

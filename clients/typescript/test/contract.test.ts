// The contract for folds: idiomatic programs get the answers of the plain loop, also after conflicts and failed appends.

import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { checkDecider, type Client, type Event, type Outcome } from "@wildgate/tagstore";
import { produce } from "immer";
import { closeAfter, createClient } from "./workers.js";

type Changed = { type: "Changed"; tags: string[]; data: { seat: number; notes: number[] } };

interface Program<State = any> {
  initialState(): State;
  evolve(state: State, event: Pick<Changed, "data">): State;
  clone(state: State): State;
  observe(state: State): unknown;
}

const [OPEN, CLOSED] = [{ name: "open" }, { name: "closed" }];
const INITIAL_CART = { status: OPEN, lines: [] as number[], counts: {} as Record<number, number> };
const SEATS = Array.from({ length: 40 }, (_, number) => ({ number }));
const PRIMITIVES = [
  undefined,
  -0,
  0,
  NaN,
  -Infinity,
  null,
  2n ** 70n,
  "",
  "@1",
  "N1",
  "\ud800",
  false,
  Symbol(),
  "x".repeat(200),
];

class Account {
  #total = 0;
  #text?: string;

  add(amount: number): this {
    this.#total += amount;
    this.#text = undefined;
    return this;
  }

  get text(): string {
    return (this.#text ??= `total ${this.#total}`);
  }

  clone(): Account {
    return new Account().add(this.#total);
  }
}

function createCounter(count: number) {
  return { add: (amount: number) => void (count += amount), getCount: () => count };
}

const defineProgram = <State>(program: Program<State>): Program => program;

const PROGRAMS: Record<string, Program> = {
  "Immer with a shared initial state": defineProgram({
    initialState: () => INITIAL_CART,
    evolve: (cart, { data: { seat } }) =>
      seat % 11 === 0
        ? { ...INITIAL_CART, status: CLOSED }
        : produce(cart, (draft) => {
            draft.lines.push(seat);
            draft.counts[seat % 3] = (draft.counts[seat % 3] ?? 0) + 1;
          }),
    clone: (cart) => cart,
    observe: (cart) => [cart, cart.status === OPEN, cart === INITIAL_CART],
  }),
  "a class with private fields and a memo": defineProgram({
    initialState: () => new Account(),
    evolve: (account, { data }) => account.add(data.seat),
    clone: (account) => account.clone(),
    observe: (account) => account.text,
  }),
  "a closure": defineProgram({
    initialState: () => createCounter(0),
    evolve: (counter, { data }) => (counter.add(data.seat), counter),
    clone: (counter) => createCounter(counter.getCount()),
    observe: (counter) => counter.getCount(),
  }),
  "a Map and a Set of shared constants, updated in place": defineProgram({
    initialState: () => ({ free: new Set(SEATS), saleCounts: new Map<object, number>() }),
    evolve(state, { data }) {
      const seat = SEATS[data.seat % SEATS.length]!;
      if (!state.free.delete(seat)) state.free.add(seat);
      state.saleCounts.set(seat, (state.saleCounts.get(seat) ?? 0) + 1);
      return state;
    },
    clone: ({ free, saleCounts }) => ({ free: new Set(free), saleCounts: new Map(saleCounts) }),
    observe: ({ free, saleCounts }) => SEATS.map((seat) => `${free.has(seat)} ${saleCounts.get(seat)}`).join(),
  }),
  "a state that keeps and changes event data": defineProgram<Changed["data"][]>({
    initialState: () => [],
    evolve(kept, { data }) {
      kept.at(-1)?.notes.push(data.seat++);
      kept.push(data);
      return kept;
    },
    clone: (kept) => structuredClone(kept),
    observe: (kept) => JSON.stringify(kept),
  }),
  "a state that is a primitive or an object in turn": defineProgram<unknown>({
    initialState: () => null,
    evolve(state, { data: { seat } }) {
      if (seat % 3 === 0) return PRIMITIVES[(seat / 3) % PRIMITIVES.length];
      return Array.isArray(state) ? (state.push(seat), state) : [state];
    },
    clone: (state) => [...(state as unknown[])],
    observe: (state) => state,
  }),
};

const MODES = ["refold", "clone", "trustsDecide"] as const;
const COMMAND_COUNT = 60;

interface Command {
  seat: number;
  kind: "write" | "refuse" | "exceed";
}

const COMMANDS = Array.from({ length: COMMAND_COUNT }, (_, seat): Command => {
  return { seat, kind: seat % 7 === 1 ? "exceed" : seat % 7 === 4 ? "refuse" : "write" };
});

const describeState = (program: Program, state: unknown) => inspect(program.observe(state), { depth: null });
const buildEvent = (tag: string, seat: number): Changed => ({
  type: "Changed",
  tags: [tag],
  data: { seat, notes: [] },
});

/** Unless the mode is trustsDecide, `decide` also applies an event to its state, as an aggregate does. */
function defineRules(program: Program, mode: (typeof MODES)[number], tag: string) {
  const { initialState, evolve, clone } = program;
  return {
    definition: { initialState, evolve, clone: mode === "clone" ? clone : undefined },
    options: { trustsDecide: mode === "trustsDecide" },
    decide({ seat, kind }: Command, state: unknown) {
      const result = describeState(program, state);
      if (mode !== "trustsDecide") evolve(state, buildEvent(tag, 1000));
      const limits = kind === "exceed" ? [{ item: { tags: [tag] }, maxCount: 0 }] : [];
      return { events: kind === "refuse" ? [] : [buildEvent(tag, seat)], limits, result };
    },
  };
}

/** Runs COMMANDS in `callerCount` loops, and compares each answer with the plain loop over the log. */
async function checkAnswers(
  client: Client<Changed>,
  program: Program,
  tag: string,
  callerCount: number,
  runCommand: (command: Command) => Promise<Outcome<string>>,
  extraEventCount = 0,
): Promise<Outcome<string>[]> {
  const outcomes: Outcome<string>[] = [];
  const commands = COMMANDS.values();
  const runCommands = async () => {
    for (const command of commands) {
      if (command.kind === "exceed") await assert.rejects(runCommand(command), { code: "limit_exceeded" });
      else outcomes.push(await runCommand(command));
      if (command.seat % 10 === 0) await client.append({ events: [buildEvent(tag, 100 + command.seat)] });
    }
  };
  await Promise.all(Array.from({ length: callerCount }, runCommands));
  const { events } = await client.read({ query: { items: [{ tags: [tag] }] } });
  const writeCount = COMMANDS.filter(({ kind }) => kind === "write").length;
  assert.equal(events.length, writeCount + COMMAND_COUNT / 10 + extraEventCount);
  for (const { result, decidedAt, commit } of outcomes) {
    const end = commit ? commit.firstPosition - 1 : decidedAt;
    const history = structuredClone(events.filter(({ position }) => position <= end));
    assert.equal(result, describeState(program, history.reduce(program.evolve, program.initialState())));
  }
  return outcomes;
}

for (const [name, program] of Object.entries(PROGRAMS)) {
  for (const mode of MODES) {
    test(`Client.decide answers as the plain loop for ${name}, with ${mode}`, async () => {
      const [client, tag] = [createClient<Changed>(), crypto.randomUUID()];
      const { definition, options, decide } = defineRules(program, mode, tag);
      const query = { items: [{ tags: [tag] }] };
      // The two callers need not overlap, so the first write causes its own conflict.
      let hasConflict = false;
      const runRule = async (command: Command, state: unknown) => {
        if (command.kind === "write" && !hasConflict) {
          hasConflict = true;
          await client.append({ events: [buildEvent(tag, 99)] });
        }
        return decide(command, state);
      };
      const runCommand = (command: Command) =>
        client.decide({ ...definition, query, decide: (state) => runRule(command, state) }, options);
      const outcomes = await checkAnswers(client, program, tag, 2, runCommand, 1);
      assert.ok(outcomes.some(({ executionCount }) => executionCount > 1));
    });

    for (const isRegistered of [true, false])
      test(`${isRegistered ? "a worker" : "a command in its caller"} answers as the plain loop for ${name}, with ${mode}`, async (context) => {
        const [client, tag] = [createClient<Changed>(), crypto.randomUUID()];
        const { definition, options, decide } = defineRules(program, mode, tag);
        const fold = client.defineFold(definition);
        const decider = client.defineDecider({
          name: tag,
          folds: isRegistered ? { fold } : undefined,
          query: (_command: Command) => [fold.select(tag)],
          decide: (command: Command, [state]) => decide(command, state),
        });
        checkDecider(decider, { commands: COMMANDS, ...options });
        const handles = await Promise.all(
          [0, 1].map((index) => closeAfter(context, createClient<Changed>(index).register(decider, options))),
        );
        await checkAnswers(client, program, tag, 8, (command) => handles[command.seat % 2]!.decide(command));
      });
  }
}

test("an item that a query names twice has two independent states", async (context) => {
  const client = createClient<Event>();
  const list = client.defineFold({ initialState: (): number[] => [], evolve: (list) => (list.push(1), list) });
  const registration = client.register({
    name: "twice",
    folds: { list },
    query: () => [list.select("twice"), list.select("twice")],
    decide: (_command, states) => ({
      events: [{ type: "Added", tags: ["twice"] }],
      result: states.map((state) => state.push(0)),
    }),
  });
  const handle = await closeAfter(context, registration);
  for (const length of [1, 2, 3]) assert.deepEqual((await handle.decide(null)).result, [length, length]);
});

for (const [source, eventMs, expectedAfter] of [
  ["cached events", 0, true],
  ["the log, if a refold takes too long", 500, false],
] as const) {
  test(`after a conflict, Client.decide folds binary data anew from ${source}`, async (context) => {
    context.mock.method(console, "warn", () => {});
    const [client, tags] = [createClient<Event>(), [crypto.randomUUID()]];
    const events = [{ type: "Stored", tags, data: new Uint8Array([200]) }];
    await client.append({ events });
    const { mock } = context.mock.method(client, "read");
    let executionCount = 0;
    const { result } = await client.decide({
      query: { items: [{ tags }] },
      initialState: (): number[] => [],
      evolve(values, { data }) {
        if (executionCount === 0) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, eventMs);
        return (values.push((data as Uint8Array)[0]!++), values);
      },
      async decide(values) {
        if (executionCount++ === 0) await client.append({ events });
        return { events, result: values.splice(0) };
      },
    });
    assert.deepEqual(result, [200, 200]);
    assert.equal(mock.calls[1]!.arguments[0]!.after! > 0, expectedAfter);
  });
}

test("checkDecider finds each kind of impure rule", () => {
  const client = createClient<Event>();
  const shared: number[] = [];
  let nextId = 0;
  const checkRules = (fields: object, getResult: (list: number[]) => unknown, trustsDecide = false) => {
    const list = client.defineFold({
      initialState: (): number[] => [],
      evolve: (list) => (list.push(1), list),
      ...fields,
    });
    checkDecider(
      {
        name: "impure",
        folds: { list },
        query: (tag: string) => [list.select(tag)],
        decide: (tag, [list]) => ({ events: [{ type: "Added", tags: [tag] }], result: getResult(list) }),
      },
      { events: [{ type: "Added", tags: ["a"] }], commands: ["a", "b", "a"], trustsDecide },
    );
  };
  checkRules({}, (list) => list.push(0));
  const expected = /decider "impure" is impure.*command \d, "a", gave .* in the plain loop/;
  assert.throws(() => checkRules({}, () => nextId++), expected);
  assert.throws(() => checkRules({ initialState: () => shared }, (list) => list.length), expected);
  assert.throws(() => checkRules({ evolve: () => shared }, (list) => list.push(0)), expected);
  assert.throws(() => checkRules({ clone: (list: number[]) => list }, (list) => list.push(0)), expected);
  assert.throws(() => checkRules({}, (list) => list.push(0), true), expected);
  for (const trustsDecide of [false, true]) {
    checkRules({ clone: (list: number[]) => [...list] }, (list) => list.length, trustsDecide);
    // The first clone shares what only evolve changes, and the second loses an element.
    for (const clone of [(list: number[]) => list, (list: number[]) => list.slice(1)])
      assert.throws(() => checkRules({ clone }, (list) => list.length, trustsDecide), expected);
  }
  assert.throws(() => checkRules({}, () => assert.fail("the rule failed")), /the rule failed/);
});

test("the types of a fold narrow its events, and its initial state gives its type", () => {
  const client = createClient<{ type: "Sold"; data: { price: number } } | { type: "Opened" | "Closed" }>();
  const revenue = client.defineFold({ types: ["Sold"], initialState: 0, evolve: (sum, { data }) => sum + data.price });
  assert.equal(revenue.evolve(1, { data: { price: 2 } }) satisfies number, 3);
  client.defineFold({ types: ["Opened"], initialState: false, evolve: (_isOpen, { type }) => type === "Opened" });
  client.defineFold({ initialState: null as { type: string } | null, evolve: (_last, { type }) => ({ type }) });
  // @ts-expect-error
  client.defineFold({ types: ["Sold", "Opened"], initialState: 0, evolve: (sum, { data }) => sum + data.price });
  // @ts-expect-error
  client.defineFold({ types: [], initialState: 0, evolve: (sum, { data }) => sum + data.price });
});

// Runs generated deciders through forwarding, handovers and cuts, and compares each
// answer with a plain loop over the log. TAGSTORE_SEEDS=7,8 selects other seeds.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { inspect } from "node:util";
import type { Event, Outcome, RegisterOptions, TagstoreError } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { createRandom, readSeeds } from "./random.js";
import { closeAfter, createClient } from "./workers.js";

type Changed = { type: "Changed" | "Unfoldable"; tags: string[]; data: number };

/** One part of a generated state. */
interface Part<State = any> {
  create(): State;
  evolve(state: State, value: number): State;
  /** Returns what a decision can learn from the part. */
  observe(state: State, value: number): unknown;
}

const [OPEN, CANCELED, POSTPONED] = [{ name: "open" }, { name: "canceled" }, Symbol("postponed")];
const SEATS = Array.from({ length: 8 }, (_, number) => ({ number }));
const ODD_VALUES = [undefined, -0, 0, NaN, Infinity, null, 2n ** 70n, "", "@", "\ud800", false];

const changeInPlace =
  <State>(change: (state: State, value: number) => unknown) =>
  (state: State, value: number) => (change(state, value), state);

const PARTS: Record<string, Part> = {
  counter: { create: () => 0, evolve: (sum, value) => sum + value, observe: (sum) => sum },
  sharedReferences: {
    create: () => ({ lines: [], byId: {} }),
    evolve: changeInPlace(({ lines, byId }, value) => {
      if (!byId[value % 5]) lines.push((byId[value % 5] = { quantity: 0 }));
      byId[value % 5].quantity++;
    }),
    observe: ({ lines, byId }, value) => [lines.map((line: any) => line.quantity), lines.indexOf(byId[value % 5])],
  },
  cycle: {
    create: () => ((node: any) => (node.next = node))({ sum: 0 }),
    evolve: changeInPlace((node, value) => (node.next.next.sum += value)),
    observe: (node) => [node.sum, node.next === node],
  },
  identity: {
    create: () => ({ status: OPEN }),
    evolve: (state, value) => (value % 4 ? state : { status: [OPEN, CANCELED, POSTPONED][value % 3] }),
    observe: ({ status }) => [OPEN, CANCELED, POSTPONED].indexOf(status),
  },
  objectKeys: {
    create: () => new Set(SEATS),
    evolve: changeInPlace((free, value) => free.delete(SEATS[value % 8]) || free.add(SEATS[value % 8])),
    observe: (free, value) => [free.has(SEATS[value % 8]), [...free].map((seat) => SEATS.indexOf(seat))],
  },
  oddValues: {
    create: () => Object.create(null),
    evolve: changeInPlace((state, value) => (state[["a", "__proto__", "1"][value % 3]!] = ODD_VALUES[value % 11])),
    observe: (state) => [Object.entries(state), "toString" in state],
  },
  holes: {
    create: () => [],
    evolve: changeInPlace((array, value) => (value % 2 ? (array[value % 9] = undefined) : delete array[value % 9])),
    observe: (array) => [Object.keys(array), array.length],
  },
  dates: {
    create: () => new Map([[0n, new Date(0)]]),
    evolve: changeInPlace((dates, value) => {
      dates.get(0n).setTime(dates.get(0n).getTime() + value);
      dates.set(BigInt(1 + (value % 3)), value % 2 ? dates.get(0n) : new Date(value));
    }),
    observe: (dates) => [...dates].map(([key, date]) => [key, +date]),
  },
  seatObjects: {
    create: () => Array.from({ length: 40 }, () => ({ saleCount: 0, tier: OPEN })),
    evolve: changeInPlace((seats, value) => seats[value % 40].saleCount++),
    observe: (seats, value) => [seats.findIndex((seat: any) => seat.saleCount < 3), seats[value % 40].tier === OPEN],
  },
  typedArray: {
    create: () => new Int16Array(16),
    evolve: changeInPlace((counts, value) => counts[value % 16]--),
    observe: (counts, value) => [counts[value % 16], counts.indexOf(0)],
  },
  growingMap: {
    create: () => new Map(),
    evolve: (owners, value) => owners.set(`seat:${value}`, { order: owners.size }),
    observe: (owners, value) => [owners.size, owners.get(`seat:${value}`)?.order],
  },
};

interface Command {
  tags: string[];
  value: number;
  kind: "write" | "refuse" | "mutate" | "unfoldable" | "limited";
  originIndex: number;
}

/** Three consecutive seeds have all parts. */
function generateRules(seed: number, draw: (count: number) => number) {
  const parts = Object.entries(PARTS).filter((_, index) => index % 3 === seed % 3 || draw(4) === 0);
  const mapParts = (convert: (part: Part, name: string) => unknown): any =>
    Object.fromEntries(parts.map(([name, part]) => [name, convert(part, name)]));
  const isInPlace = draw(2) === 0;
  return {
    createState: () => mapParts((part) => part.create()),
    evolve(state: any, { type, data }: Pick<Changed, "type" | "data">) {
      const next = mapParts((part, name) => part.evolve(state[name], data));
      if (type === "Unfoldable") throw new Error("the event is unfoldable");
      return isInPlace ? Object.assign(state, next) : next;
    },
    computeResult: ({ value }: Command, states: readonly any[]) =>
      inspect(
        states.map((state) => mapParts((part, name) => part.observe(state[name], value))),
        { depth: null, breakLength: Infinity },
      ),
  };
}

function generateCommand(draw: (count: number) => number, tags: string[], originIndex: number): Command {
  const kinds = ["refuse", "refuse", "mutate", "mutate", "unfoldable", "limited"] as const;
  return {
    tags: [tags[0]!, ...(draw(3) ? [] : [tags[1 + draw(tags.length - 1)]!])],
    value: draw(1000),
    kind: kinds[draw(40)] ?? "write",
    originIndex,
  };
}

const MODES: RegisterOptions[] = [{ trustsPeers: true }, {}, { trustsDecide: true }];
const SEEDS = readSeeds("1,2,3");

for (const [seed, options] of MODES.flatMap((options) => SEEDS.map((seed) => [seed, options] as const))) {
  const mode = Object.keys(options).join(" and ") || "default options";
  test(`generated decider ${seed} with ${mode} answers as a loop over the log does`, async (context) => {
    const draw = createRandom(seed);
    const rules = generateRules(seed, draw);
    const tags = [0, 1, 2, 3].map((index) => `generated:${mode}:${seed}:${index}`);
    let ownerIndex: number | undefined;
    const startWorker = (index: number) => {
      const client = createClient<Changed>(index);
      const fold = client.defineFold({ initialState: rules.createState, evolve: rules.evolve });
      const registration = client.register(
        client.defineDecider({
          name: `generated-${mode}-${seed}`,
          folds: { fold },
          query: (command: Command) => command.tags.map((tag) => fold.select(tag)),
          decide(command, states) {
            const { kind, value, tags } = command;
            if (command.originIndex !== index) ownerIndex = index;
            const result = rules.computeResult(command, states);
            if (kind === "mutate" && !options.trustsDecide)
              rules.evolve(states[0], { type: "Changed", data: command.value++ });
            const event: Changed = { type: kind === "unfoldable" ? "Unfoldable" : "Changed", tags, data: value };
            const limits = kind === "limited" ? [{ item: { tags }, maxCount: 0 }] : [];
            return { events: kind === "refuse" ? [] : [event], limits, result };
          },
        }),
        options,
      );
      return closeAfter(context, registration);
    };
    const workers = await Promise.all([0, 1, 2].map(startWorker));

    const answers: [Command, Outcome<string>][] = [];
    const end = new AbortController();
    const repeatUntilEnd = async (action: () => Promise<unknown>) => {
      while (!end.signal.aborted) await action().catch((error) => end.abort(error));
    };
    const sendCommand = async (index: number) => {
      const command = generateCommand(draw, tags, index);
      const pending = workers[index]!.decide(command);
      const code = ({ unfoldable: "decider_failed", limited: "limit_exceeded" } as any)[command.kind];
      if (code) await assert.rejects(pending, (error: TagstoreError) => error.code === code);
      else answers.push([command, await pending]);
    };
    const client = createClient<Event>();
    const appendForeignEvent = async () => {
      await client.append({ events: [{ type: "Changed", tags: [tags[draw(2)]!], data: draw(1000) }] });
      await setTimeout(50);
    };
    const loops = Array.from({ length: 24 }, (_, index) => repeatUntilEnd(() => sendCommand(index % 3)));
    loops.push(repeatUntilEnd(appendForeignEvent));
    try {
      for (let handoverCount = 0; handoverCount < 3; handoverCount++) {
        const expectedCount = answers.length + 300;
        await waitUntil("a worker runs forwarded commands", () => {
          end.signal.throwIfAborted();
          return (ownerIndex !== undefined || !options.trustsPeers) && answers.length >= expectedCount;
        });
        if (!options.trustsPeers) assert.equal(ownerIndex, undefined, "a command was forwarded");
        const index = ownerIndex ?? handoverCount;
        const owner = workers[index]!;
        workers[index] = await startWorker(index);
        await owner.close();
        ownerIndex = undefined;
      }
    } finally {
      end.abort("complete");
      await Promise.all(loops);
    }
    assert.equal(end.signal.reason, "complete");

    const { events } = await client.read({ query: { items: tags.map((tag) => ({ tags: [tag] })) } });
    const states = new Map(tags.map((tag) => [tag, rules.createState()]));
    let foldedCount = 0;
    for (const [command, { result, commit, decidedAt }] of answers.sort(([, a], [, b]) => a.decidedAt - b.decidedAt)) {
      for (; (events[foldedCount]?.position ?? Infinity) <= decidedAt; foldedCount++) {
        const event = events[foldedCount] as Event as Changed;
        for (const tag of event.tags) states.set(tag, rules.evolve(states.get(tag), event));
      }
      const expected = rules.computeResult(
        command,
        command.tags.map((tag) => states.get(tag)),
      );
      assert.equal(result, expected, `the result at position ${decidedAt}`);
      assert.equal(commit && events[foldedCount]!.data, command.kind === "refuse" ? undefined : command.value);
    }
  });
}

// Generates rules that change, reverse and fill module-level objects. Compares each answer of a burst with a plain fold
// and a plain decision in a new instance of the rules. TAGSTORE_SEEDS=7,8 selects other seeds.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event } from "@wildgate/tagstore";
import { freezeDeeply } from "./programs.js";
import { createRandom, readSeeds } from "./random.js";
import { listIndexes } from "./rules.js";
import { closeAfter, createClient } from "./workers.js";

type Operation = [name: (typeof OPERATION_NAMES)[number], listIndex: number];
type Command = { writes: (Operation | null)[]; preview: Operation | null };

const OPERATION_NAMES = ["push", "push", "pop", "pop", "replace", "toggle", "price"] as const;
const [LIST_COUNT, BURST_COUNT, BURST_LENGTH] = [4, 3, 12];

function generateRules(seed: number) {
  const draw = createRandom(seed);
  const [open, closed, prices] = [{ name: "open" }, { name: "closed" }, [] as number[]];
  const [minLength, isInPlace, hasInitialPrices] = [300 * draw(2), draw(2) === 0, draw(2) === 0];
  const catalog = { codes: listIndexes(20_000 * draw(2)) };
  let isLoaded = false;
  return {
    initialState: {
      status: open,
      catalog: draw(3) ? catalog : freezeDeeply(catalog),
      lists: listIndexes(LIST_COUNT).map(() => listIndexes(minLength)),
      title: "x".repeat(200 * draw(2)),
      prices: hasInitialPrices ? prices : undefined,
      total: 0,
    },
    evolve(previous: any, [name, index]: Operation) {
      const state = isInPlace ? previous : { ...previous };
      const list = state.lists[index];
      state.prices ??= prices;
      if (name === "push" && state.status === open) list.push(1);
      if (name === "pop" && list.length > minLength) state.total += list.pop();
      if (name === "replace")
        state.lists = state.lists.map((other: number[]) => (other === list ? [...list, 2] : other));
      if (name === "toggle") state.status = state.status === open ? closed : open;
      if (name === "price" && (isLoaded ||= prices.push(5) > 0)) state.total += state.prices[0];
      return state;
    },
    observe: (state: any) => [
      [open, closed].indexOf(state.status),
      [state.catalog === catalog, state.prices === prices],
      [state.total, ...state.lists.map((list: number[]) => list.length)],
    ],
  };
}

for (const seed of readSeeds(`${listIndexes(40).map((index) => index + 1)}`)) {
  test(`generated rules ${seed} answer as a plain fold does`, async (context) => {
    const [client, name, rules, draw] = [
      createClient<Event>(),
      crypto.randomUUID(),
      generateRules(seed),
      createRandom(seed),
    ];
    const tags = [`${name}:0`, `${name}:1`];
    const computeResult = ({ evolve, observe }: typeof rules, state: unknown, { preview }: Command) =>
      observe(preview ? evolve(state, preview) : state);
    const fold = client.defineFold({
      initialState: rules.initialState,
      evolve: (state, { data }) => rules.evolve(state, data as Operation),
    });
    const registration = client.register({
      name,
      folds: { fold },
      query: (_command: Command) => tags.map((tag) => fold.select(tag)),
      decide: (command, states) => ({
        events: command.writes.flatMap((data, index) =>
          data ? [{ type: "Changed", tags: [tags[index]!], data }] : [],
        ),
        result: computeResult(rules, states[1], command),
      }),
    });
    const handle = await closeAfter(context, registration);
    const drawOperation = (): Operation | null =>
      draw(2) ? [OPERATION_NAMES[draw(OPERATION_NAMES.length)]!, draw(LIST_COUNT)] : null;
    for (let burst = 0; burst < BURST_COUNT; burst++) {
      const commands = listIndexes(BURST_LENGTH).map(() => ({
        writes: tags.map(drawOperation),
        preview: drawOperation(),
      }));
      const outcomes = await Promise.all(commands.map((command) => handle.decide(command)));
      const { events } = await client.read({ query: { items: [{ tags: [tags[1]!] }] } });
      for (const [index, { result, decidedAt }] of outcomes.entries()) {
        const reference = generateRules(seed);
        const history = events.filter(({ position }) => position <= decidedAt).map(({ data }) => data as Operation);
        const state = history.reduce(reference.evolve, reference.initialState);
        assert.deepEqual(result, computeResult(reference, state, commands[index]!), `burst ${burst}, command ${index}`);
      }
    }
  });
}

// Compares each answer with a plain fold and a plain decision in a new instance of the program.
// TAGSTORE_SEEDS=7,8 selects other seeds.

import assert from "node:assert/strict";
import { inspect } from "node:util";
import type { Event } from "@wildgate/tagstore";
import { testKnownBug } from "./expected_failure.js";
import { PROGRAMS } from "./programs.js";
import { createRandom, readSeeds } from "./random.js";
import { closeAfter, createClient } from "./workers.js";

type Command = { tag: string; value: number; isWrite: boolean };

/** The numbers of events that other clients append between decisions. */
const APPENDED_COUNTS = [0, 1, 2, 70, 700];

const formatValue = (value: unknown) => inspect(value, { depth: null, maxArrayLength: null, breakLength: Infinity });

for (const [name, createProgram] of Object.entries(PROGRAMS)) {
  const { changesState, knownSymptom } = createProgram(1);
  const modes = changesState ? [false] : [false, true];
  const cases = [3, 300].flatMap((size) => modes.map((trustsDecide) => ({ size, trustsDecide })));
  for (const { size, trustsDecide } of cases) {
    testKnownBug(
      `${name}, of size ${size}${trustsDecide ? ", with trustsDecide" : ""}`,
      knownSymptom,
      async (context) => {
        for (const seed of readSeeds("1")) {
          const [client, program, prefix] = [createClient<Event>(), createProgram(size), crypto.randomUUID()];
          const fold = client.defineFold({
            initialState: program.initialState,
            evolve: (state, { data }) => program.evolve(state, data as number),
          });
          const registration = client.register(
            {
              name: prefix,
              folds: { fold },
              query: ({ tag }: Command) => [fold.select(tag)],
              decide: ({ tag, value, isWrite }, [state]) => ({
                events: isWrite ? [{ type: "Changed", tags: [tag], data: value }] : [],
                result: formatValue(program.observe(state, value)),
              }),
            },
            trustsDecide ? { trustsDecide } : {},
          );
          const handle = await closeAfter(context, registration);
          const draw = createRandom(seed);
          const histories = [[], [], []] as number[][];
          for (let round = 0; round < 15; round++) {
            const [tag, history] = [`${prefix}:${round % 3}`, histories[round % 3]!];
            const values = Array.from({ length: APPENDED_COUNTS[(round + seed) % 5]! }, () => draw(1000));
            if (values.length > 0)
              await client.append({ events: values.map((data) => ({ type: "Changed", tags: [tag], data })) });
            history.push(...values);
            for (const isWrite of [false, true, false]) {
              const [value, reference] = [draw(1000), createProgram(size, true)];
              const state = history.reduce((state, value) => reference.evolve(state, value), reference.initialState);
              const { result } = await handle.decide({ tag, value, isWrite });
              assert.equal(result, formatValue(reference.observe(state, value)), `seed ${seed}, round ${round}`);
              if (isWrite) history.push(value);
            }
          }
          const { initialState, constants } = createProgram(size);
          assert.deepEqual([program.initialState, program.constants], [initialState, constants]);
        }
      },
    );
  }
}

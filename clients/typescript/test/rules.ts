// Shared code of the tests of states.

import type { TestContext } from "node:test";
import type { Event, RegisterOptions } from "@wildgate/tagstore";
import { closeAfter, createClient } from "./workers.js";

export interface Rules<State> {
  initialState: State;
  evolve(state: State, event: any): State;
  /** Returns the result of a command. One with the field `data` appends that to its item. */
  observe(states: State[], command: any): unknown;
}

/** Registers `rules`. Each item is named by a letter. */
export async function registerRules<State>(context: TestContext, rules: Rules<State>, options?: RegisterOptions) {
  const [client, name] = [createClient<Event>(), crypto.randomUUID()];
  const { initialState, evolve, observe } = rules;
  const fold = client.defineFold({ initialState, evolve });
  const registration = client.register(
    {
      name,
      folds: { fold },
      query: ({ items }: { items: string; data?: unknown }) => [...items].map((item) => fold.select(name + item)),
      decide: (command, states) => ({
        events: "data" in command ? [{ type: "Changed", tags: [name + command.items], data: command.data }] : [],
        result: observe(states, command),
      }),
    },
    options,
  );
  const handle = await closeAfter(context, registration);
  return {
    appendEvents: (item: string, ...values: unknown[]) =>
      client.append({ events: values.map((data) => ({ type: "Changed", tags: [name + item], data })) }),
    getResult: async (items: string, fields = {}, callOptions?: { signal: AbortSignal }) =>
      (await handle.decide({ items, ...fields }, callOptions)).result,
  };
}

/** Returns an object that counts how often a scan or a copy of its state visits it. */
export function createVisitCounter(target = {}) {
  const counter = { visitCount: 0, node: {} };
  counter.node = new Proxy(target, { getPrototypeOf: () => (counter.visitCount++, Object.getPrototypeOf(target)) });
  return counter;
}

export const createSeats = (length: number) => Array.from({ length }, () => ({ isSold: false }));
export const countSold = (seats: { isSold: boolean }[]) => seats.filter(({ isSold }) => isSold).length;
export const listIndexes = (length: number) => [...Array(length).keys()];

import assert from "node:assert/strict";
import type { Event } from "@wildgate/tagstore";
import { testKnownBug } from "./expected_failure.js";
import { closeAfter, createClient } from "./workers.js";

const SYMPTOM = /another show has the sale/;

/** Each has the size of a state, and the events that give it a layout from a cache and sell a seat. */
const UNSEEN_CHANGES = {
  "the call that first takes it": [0, ["Sold"], SYMPTOM],
  "the batch that first takes it into a large state": [100_000, ["Noted", "Opened", "Sold"], SYMPTOM],
  "the batch that first takes it beside a large constant": [100_000, ["Opened", "Sold"], undefined],
} as const;

for (const [moment, [noteCount, types, symptom]] of Object.entries(UNSEEN_CHANGES)) {
  testKnownBug(`evolve does not change a layout of other items in ${moment}`, symptom, async (context) => {
    const [client, name] = [createClient<Event>(), crypto.randomUUID()];
    let layout: boolean[] | undefined;
    const shows = client.defineFold<{ notes: number[]; seats?: boolean[] }>({
      initialState: { notes: Array(noteCount).fill(0) },
      evolve(state, { type }) {
        if (type === "Noted") return (state.notes.push(0), state);
        state.seats ??= layout ??= [false];
        if (type === "Sold") state.seats[0] = true;
        return state;
      },
    });
    const registration = client.register({
      name,
      folds: { shows },
      query: (show: string) => [shows.select(name + show)],
      decide: (_show, [{ seats }]) => ({ result: seats![0] }),
    });
    const handle = await closeAfter(context, registration);
    const checkSale = (show: string) =>
      handle.decide(show).then(
        ({ result }) => result,
        (error) => (assert.equal(error.code, "decider_failed"), false),
      );
    await client.append({ events: types.map((type) => ({ type, tags: [name + "a"] })) });
    await client.append({ events: [{ type: "Opened", tags: [name + "b"] }] });
    await checkSale("a");
    assert.equal(await checkSale("b"), false, "another show has the sale");
  });
}

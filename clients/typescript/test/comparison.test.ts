import assert from "node:assert/strict";
import { test } from "node:test";
import type { Event, TagstoreError } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

for (const padding of ["", "x".repeat(200)])
  for (const callerIndex of [0, 1])
    test(`worker ${callerIndex} gets no answer of another capacity, with ${padding.length} extra bytes`, async (context) => {
      const name = `capacity-${callerIndex}-${padding.length}`;
      const capacities = [2, 4];
      const foreignOrigins = new Set<number>();
      const startWorker = (capacity: number, index: number) => {
        const client = createClient<Event>(index);
        const sold = client.defineFold({
          initialState: { count: 0, padding },
          evolve: ({ count }) => ({ count: count + 1, padding }),
        });
        const registration = client.register(
          {
            name,
            folds: { sold },
            query: ({ product }: { product: string; origin: number }) => [sold.select(name + product)],
            decide({ product, origin }, [state]) {
              if (origin !== index) foreignOrigins.add(origin);
              const events = state!.count < capacity ? [{ type: "Sold", tags: [name + product] }] : [];
              return { events, result: state!.count };
            },
          },
          { trustsPeers: true, trustsCommandCopies: true },
        );
        return closeAfter(context, registration);
      };
      const handles = await Promise.all(capacities.map(startWorker));
      await waitUntil("both workers own items", async () => {
        const product = crypto.randomUUID();
        await Promise.all(handles.map((handle, origin) => handle.decide({ product, origin })));
        return foreignOrigins.size === 2;
      });
      const errors: [TagstoreError, number][] = [];
      const client = createClient<Event>();
      const readLastPosition = async (product: number) =>
        (await client.read({ query: { items: [{ tags: [name + product] }] } })).events.at(-1)!.position;
      for (let product = 0; product < 24; product++)
        for (const origin of [0, 1, callerIndex])
          await handles[origin]!.decide({ product: `${product}`, origin }).then(
            ({ commit, result }) => assert.equal(Boolean(commit), result! < capacities[origin]!),
            async (error) => errors.push([error, await readLastPosition(product)]),
          );
      assert.equal(errors.length, 1 - callerIndex);
      for (const [{ code, message }, position] of errors) {
        assert.equal(code, "outcome_unknown");
        assert.match(
          message,
          new RegExp(`committed in another process at positions ${position} to ${position}\\b.* version`),
        );
      }
    });

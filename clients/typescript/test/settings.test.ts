import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Event, RegisterOptions } from "@wildgate/tagstore";
import { waitUntil } from "./cluster.js";
import { closeAfter, createClient } from "./workers.js";

interface Settings {
  capacity?: number;
  maxCountedQuantity?: number;
  onEvent?: (total: number, type: string) => void;
  onDecide?: (originIndex: number) => void;
}

interface Sale {
  show: string;
  type?: string;
  quantity?: number;
  originIndex?: number;
}

/** All workers of `name` have the same code, and differ in the settings that it captures. */
function startWorker(context: TestContext, name: string, index: number, settings: Settings, options?: RegisterOptions) {
  const { capacity = Infinity, maxCountedQuantity = Infinity, onEvent, onDecide } = settings;
  const client = createClient<Event>(index);
  const sold = client.defineFold({
    initialState: 0,
    evolve: (total, { type, quantity }) => (onEvent?.(total, type), total + Math.min(quantity!, maxCountedQuantity)),
  });
  const registration = client.register(
    client.defineDecider({
      name,
      folds: { sold },
      query: ({ show }: Sale) => [sold.select(name + show)],
      decide({ show, type = "Sold", quantity = 1, originIndex = index }, [total]) {
        onDecide?.(originIndex);
        return { events: total < capacity ? [{ type, tags: [name + show], quantity }] : [], result: total };
      },
    }),
    options,
  );
  return closeAfter(context, registration);
}

test("every answer of a burst follows the capacity of its own worker", async (context) => {
  const capacities = [2, 9];
  const handles = await Promise.all(
    capacities.map((capacity, index) => startWorker(context, "burst", index, { capacity })),
  );
  for (let index = 0; index < 100; index++) await handles[index % 2]!.decide({ show: `other${index}` });
  const checkAnswer = async (index: number) => {
    const { commit, result } = await handles[index % 2]!.decide({ show: `${Math.floor(index / 12)}` });
    assert.equal(Boolean(commit), result! < capacities[index % 2]!);
  };
  await Promise.all(Array.from({ length: 24 * 12 }, (_, index) => checkAnswer(index)));
});

test("a worker uses no state that another has folded with its setting", async (context) => {
  const shows = Array.from({ length: 24 }, (_, index) => `${index}`);
  const previous = await startWorker(context, "refolded", 0, { maxCountedQuantity: 10 });
  for (const show of shows) for (const quantity of [1, 1000, 1]) await previous.decide({ show, quantity });
  const next = await startWorker(context, "refolded", 1, { capacity: 1000 });
  for (const show of shows) {
    if (show === "12") await previous.close();
    const { commit, result } = await next.decide({ show });
    assert.deepEqual([result, commit], [1002, undefined]);
  }
});

test("workers that trust each other fold events only in the order of the log", async (context) => {
  const forwardCounts = [0, 0];
  let misorderedCount = 0;
  const startTrustingWorker = (index: number) => {
    const settings: Settings = {
      onEvent: (total, type) => void (misorderedCount += Number((type === "Opened") !== (total === 0))),
      onDecide: (originIndex) => void (forwardCounts[originIndex]! += Number(originIndex !== index)),
    };
    return startWorker(context, "ordered", index, settings, { trustsPeers: true });
  };
  const handles = await Promise.all([0, 1].map(startTrustingWorker));
  await waitUntil("each worker has run commands of the other", async () => {
    const show = crypto.randomUUID();
    for (const [index, type] of ["Opened", "Sold", "Sold"].entries())
      await handles[index % 2]!.decide({ show, type, originIndex: index % 2 });
    return Math.min(...forwardCounts) >= 10;
  });
  assert.equal(misorderedCount, 0);
});

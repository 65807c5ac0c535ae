import assert from "node:assert/strict";
import { fork } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { waitUntil } from "./cluster.js";
import { cluster } from "./workers.js";

test("a command that crashes its worker reaches at most two", async (context) => {
  let ownerIndex: number | undefined;
  let hasAnswer = false;
  const workers = Array.from({ length: 6 }, (_, index) => {
    const worker = fork(new URL("crashing_worker.js", import.meta.url), [cluster.endpoints[index % 3]!]);
    context.after(() => worker.kill("SIGKILL"));
    return worker.on("message", (message) => {
      if (message === "owner") ownerIndex = index;
      hasAnswer ||= message === "answered";
    });
  });
  await Promise.all(workers.map((worker) => once(worker, "message")));
  ownerIndex = undefined;
  await waitUntil("one worker runs the commands of all", () => ownerIndex !== undefined);
  const origin = workers[(ownerIndex! + 1) % workers.length]!;
  origin.send("crash");
  await waitUntil("the command has ended", () => hasAnswer || origin.exitCode !== null);
  const crashedCount = workers.filter((worker) => worker.exitCode !== null).length;
  assert.ok(crashedCount >= 1 && crashedCount <= 2, `${crashedCount} workers have crashed`);
});

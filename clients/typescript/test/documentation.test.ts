import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { Client } from "@wildgate/tagstore";

import { Cluster, TOKENS } from "./cluster.js";

/** Compiles an example of the package's README for `cluster`, and returns a function that runs it. */
function compileExample(cluster: Cluster, index: number): () => string {
  const readme = readFileSync(new URL("../node_modules/@wildgate/tagstore/README.md", import.meta.url), "utf8");
  const example = [...readme.matchAll(/```ts\n(.*?)```/gs)][index]![1]!;
  const configuration = `endpoints: ${JSON.stringify(cluster.endpoints)}, token: "${TOKENS.admin}"`;
  const source = example.replace(/endpoints: \[.*?\]/s, configuration);
  assert.notEqual(source, example);
  const directory = fileURLToPath(new URL("example/", import.meta.url));
  mkdirSync(directory, { recursive: true });
  writeFileSync(`${directory}example.ts`, source);
  const compilerOptions = { strict: true, module: "nodenext", target: "es2022", types: ["node"] };
  writeFileSync(`${directory}tsconfig.json`, JSON.stringify({ compilerOptions }));
  execFileSync("tsc", ["-p", directory], { stdio: "inherit" });
  return () => execFileSync(process.execPath, [`${directory}example.js`], { encoding: "utf8" });
}

test("the documented example ignores other event types with the same tags", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const runExample = compileExample(cluster, 0);
  const store = new Client({ endpoints: cluster.endpoints, token: TOKENS.admin });
  const tags = ["show:1", "seat:A1"];

  await store.append({ events: [{ type: "PriceChanged", tags, quantity: 500 }] });
  assert.equal(runExample(), "sold 2\nada\n");
  await store.append({ events: [{ type: "PriceChanged", tags }] });
  assert.equal(runExample(), "already sold undefined\nada\n");
  await store.append({ events: [{ type: "Refunded", tags, quantity: -1 }] });
  assert.equal(runExample(), "sold 5\nada\nada\n");
});

test("the documented registered decider commits once, and lets its process end", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(1);
  const runExample = compileExample(cluster, 1);
  assert.deepEqual([runExample(), runExample()], ["bought false\n", "bought true\n"]);
});

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";

import { Client } from "@wildgate/tagstore";

import { Cluster, TOKENS } from "./cluster.js";

/** A project outside the checkout, which has installed the package's archive. */
const projectDirectory = mkdtempSync(join(tmpdir(), "tagstore-project-"));
const resolvePath = (path: string) => fileURLToPath(new URL(path, import.meta.url));
before(() => {
  writeFileSync(join(projectDirectory, "package.json"), '{"type": "module"}');
  const archive = readdirSync(resolvePath("..")).find((name) => name.endsWith(".tgz"))!;
  execFileSync("npm", ["install", "--offline", "--no-audit", resolvePath(`../${archive}`)], { cwd: projectDirectory });
});
after(() => rmSync(projectDirectory, { recursive: true }));

function readDocumentedExample(index: number): string {
  const readme = readFileSync(join(projectDirectory, "node_modules/@wildgate/tagstore/README.md"), "utf8");
  return [...readme.matchAll(/```ts\n(.*?)```/gs)][index]![1]!;
}

const readExample = (name: string) => readFileSync(resolvePath(`../../examples/${name}.ts`), "utf8");

/** Compiles `example` in that project for `cluster`, and returns a function that runs it. */
function compileExample(cluster: Cluster, example: string): () => string {
  const configuration = `endpoints: ${JSON.stringify(cluster.endpoints)}, token: "${TOKENS.admin}"`;
  const source = example.replace(/endpoints: \[.*?\]/s, configuration);
  assert.notEqual(source, example);
  writeFileSync(join(projectDirectory, "example.ts"), source);
  const compilerOptions = { strict: true, module: "nodenext", target: "es2022" };
  writeFileSync(join(projectDirectory, "tsconfig.json"), JSON.stringify({ compilerOptions }));
  execFileSync("tsc", ["-p", projectDirectory], { stdio: "inherit" });
  return () => execFileSync(process.execPath, [join(projectDirectory, "example.js")], { encoding: "utf8" });
}

test("the plain loop example ignores other event types with the same tags", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start();
  const runExample = compileExample(cluster, readExample("plain_loop"));
  const store = new Client({ endpoints: cluster.endpoints, token: TOKENS.admin });
  const tags = ["show:1", "seat:A1"];

  await store.append({ events: [{ type: "PriceChanged", tags, quantity: 500 }] });
  assert.equal(runExample(), "sold 2\nada\n");
  await store.append({ events: [{ type: "PriceChanged", tags }] });
  assert.equal(runExample(), "already sold undefined\nada\n");
  await store.append({ events: [{ type: "Refunded", tags, quantity: -1 }] });
  assert.equal(runExample(), "sold 5\nada\nada\n");
});

test("the documented decider commits once, and lets its process end", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(1);
  const runExample = compileExample(cluster, readDocumentedExample(0));
  assert.deepEqual([runExample(), runExample()], ["bought false\n", "bought true\n"]);
});

test("the documented worker folds earlier reservations, and lets its process end", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(1);
  const runExample = compileExample(cluster, readDocumentedExample(1));
  assert.deepEqual([runExample(), runExample()], ["seat 1\n", "seat 2\n"]);
});

test("the purchase example sells, refuses and repeats an order", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(1);
  const runExample = compileExample(cluster, readExample("purchase"));
  assert.deepEqual(runExample().trim().split("\n"), [
    "order-1: bought for 40, invoice 1",
    "order-2: seat taken",
    "order-3: sold out",
    "order-4: bought for 30, invoice 2",
    "order-1: bought for 40, invoice 1",
  ]);
});

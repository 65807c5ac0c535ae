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
  await store.erase({ query: { items: [{ tags }] }, confirm: true });
  assert.equal(runExample(), "already sold undefined\n");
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

/** Follows the purchase example, and compares its deciders with a model that has only the owner of each seat. */
const PURCHASE_MODEL = `
await store.append({ events: [{ type: "ShowConfigured", tags: ["model"], data: { capacity: 8, price: 40 } }] });
const owners = new Map<string, string>();
let seed = 1;
const drawInteger = (bound: number) => (seed = (seed * 48271) % 2147483647) % bound;
for (let step = 0; step < 400; step++) {
  const customer = "buyer:" + drawInteger(2);
  const seats = Array.from({ length: drawInteger(4) }, () => "seat:" + drawInteger(12));
  const [command, count, isPurchase] = [{ show: "model", customer, seats }, new Set(seats).size, drawInteger(2) === 0];
  const ownedCount = [...owners.values()].filter((owner) => owner === customer).length;
  const isAllowed = isPurchase
    ? count > 0 && owners.size + count <= 8 && ownedCount + count <= 6 && !seats.some((seat) => owners.has(seat))
    : count > 0 && seats.every((seat) => owners.get(seat) === customer);
  const outcome = await (isPurchase ? store.decide(purchase, { ...command, promo: "promo" }) : store.decide(refund, command));
  if (Boolean(outcome.commit) !== isAllowed) throw new Error("step " + step + " gave " + outcome.result);
  if (isAllowed) for (const seat of seats) isPurchase ? owners.set(seat, customer) : owners.delete(seat);
  if (step % 100 === 99) await store.erase({ query: { items: [{ tags: [customer] }] }, confirm: true });
  console.log(outcome.result);
}
`;

test("the purchase example gives each seat one owner", async (context) => {
  const cluster = new Cluster();
  context.after(() => cluster.stop());
  await cluster.start(1);
  assert.match(compileExample(cluster, readExample("purchase") + PURCHASE_MODEL)(), /^refunded$/m);
});

// Sells one show from several processes at Poisson arrivals, and checks every answer against the log.
// Latency counts from each buyer's scheduled arrival. Without --endpoints, it starts three nodes.
//
//   npm run bench -- --style totals --processes 8 --rate 54000
//   npm run bench -- --style decide --trust-peers --trust-decide --rate 22000 --seat-map 80000

import { fork } from "node:child_process";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Client, TagstoreError } from "@wildgate/tagstore";
import { auditShow, type Answer } from "./audit.js";
import { Cluster, TOKENS } from "./cluster.js";
import {
  buildEvent,
  definePurchase,
  MAX_CUSTOMER_TICKETS,
  registerShop,
  type Purchase,
  type Purchased,
} from "./shop.js";

const CUSTOMER_COUNT = 2_000_000;
const REPEAT_PROBABILITY = 0.05;
/** Stands for an infinite latency, which JSON cannot carry. */
const NO_ANSWER_MS = 1e9;
const MAX_P99_MS = 100;
const MAX_P999_MS = 1000;

const { values: flags } = parseArgs({
  options: {
    style: { type: "string", default: "totals" },
    rate: { type: "string", default: "20000" },
    seconds: { type: "string", default: "10" },
    warmup: { type: "string", default: "3" },
    processes: { type: "string", default: "4" },
    seats: { type: "string", default: "1000000000" },
    "seat-map": { type: "string", default: "0" },
    "trust-peers": { type: "boolean", default: false },
    "trust-decide": { type: "boolean", default: false },
    "no-clone": { type: "boolean", default: false },
    "new-clients": { type: "boolean", default: false },
    endpoints: { type: "string" },
    token: { type: "string", default: TOKENS.admin },
  },
});
const [rate, seconds, warmupSeconds, processCount, capacity] = (
  ["rate", "seconds", "warmup", "processes", "seats"] as const
).map((name) => {
  if (!(Number(flags[name]) > 0)) throw new Error(`--${name} is ${flags[name]}; expected a positive number`);
  return Number(flags[name]);
}) as [number, number, number, number, number];
if (!["totals", "decide", "limit"].includes(flags.style)) throw new Error("--style must be totals, decide or limit");

interface Report {
  answers: Answer[];
  /** Those of the arrivals after the warmup, from the scheduled arrival to the answer. */
  latenciesMs: number[];
  /** The purchases that were confirmed during the measured time. */
  purchaseCount: number;
  overloadedCount: number;
  executionCount: number;
  /** The answers and the processor time during the measured time. */
  answerCount: number;
  cpuSeconds: number;
}

async function buyWithLimits(client: Client<Purchased>, purchase: Purchase): Promise<Partial<Answer>> {
  const types = ["TicketsPurchased"];
  const limits = [
    { item: { types, tags: [purchase.show] }, maxQuantity: purchase.capacity },
    { item: { types, tags: [purchase.show, purchase.customer] }, maxQuantity: MAX_CUSTOMER_TICKETS },
  ];
  try {
    const result = await client.append({ events: [buildEvent(purchase)], limits, idempotencyKey: purchase.order });
    return { position: result.firstPosition };
  } catch (error) {
    if (error instanceof TagstoreError && error.code === "limit_exceeded") return {};
    throw error;
  }
}

async function runBuyers(endpoints: string[], show: string): Promise<Report> {
  const client = new Client<Purchased>({ endpoints, token: flags.token });
  const shop =
    flags.style === "decide"
      ? await registerShop(
          client,
          "purchase",
          Number(flags["seat-map"]),
          {
            trustsPeers: flags["trust-peers"],
            trustsDecide: flags["trust-decide"],
          },
          !flags["no-clone"],
        )
      : undefined;
  const report: Report = {
    answers: [],
    latenciesMs: [],
    purchaseCount: 0,
    overloadedCount: 0,
    executionCount: 0,
    answerCount: 0,
    cpuSeconds: 0,
  };
  const buyWithDecider = async (purchase: Purchase): Promise<Partial<Answer>> => {
    const outcome = await shop!.decide(purchase, { idempotencyKey: purchase.order });
    report.executionCount += outcome.executionCount;
    return { position: outcome.commit?.firstPosition, decidedAt: outcome.decidedAt, result: outcome.result };
  };
  const decider = definePurchase(client);
  const buyWithTotals = async (purchase: Purchase): Promise<Partial<Answer>> => {
    const store = flags["new-clients"] ? new Client<Purchased>({ endpoints, token: flags.token }) : client;
    const outcome = await store.decide(decider, purchase, { idempotencyKey: purchase.order });
    report.executionCount += outcome.executionCount;
    return { position: outcome.commit?.firstPosition, decidedAt: outcome.decidedAt, verdict: outcome.result };
  };
  const buy = shop
    ? buyWithDecider
    : flags.style === "totals"
      ? buyWithTotals
      : (purchase: Purchase) => buyWithLimits(client, purchase);
  const noise = randomBytes(1 << 20).toString("base64");
  const chooseInteger = (count: number) => Math.floor(Math.random() * count);
  process.send!("ready");
  await once(process, "message");
  const startTime = performance.now() + 1000 * warmupSeconds;
  const endTime = startTime + 1000 * seconds;
  let [customer, unansweredCount] = ["", 0];
  const buyTickets = async (arrivalTime: number) => {
    if (!customer || Math.random() >= REPEAT_PROBABILITY) customer = `customer:${chooseInteger(CUSTOMER_COUNT)}`;
    const offset = chooseInteger(noise.length - 64);
    // With the order, the event has about 200 bytes of data, of which half are random.
    const details = noise.slice(offset, offset + 64).padEnd(120, ".");
    const buyer = { order: randomUUID(), customer, quantity: 1 + chooseInteger(4) };
    const purchase = { order: buyer.order, show, customer, quantity: buyer.quantity, capacity, details };
    unansweredCount++;
    const answer = await buy(purchase).catch((error) => {
      if (error.code !== "overloaded") throw error;
      report.overloadedCount++;
    });
    unansweredCount--;
    const now = performance.now();
    if (answer) report.answers.push(Object.assign(buyer, answer));
    if (arrivalTime >= startTime) report.latenciesMs.push(answer ? now - arrivalTime : NO_ANSWER_MS);
    if (!answer || now < startTime || now >= endTime) return;
    report.answerCount++;
    if (answer.position) report.purchaseCount++;
  };
  const cpuUsage = setTimeout(1000 * warmupSeconds).then(async () => {
    const usage = process.cpuUsage();
    await setTimeout(endTime - performance.now());
    return process.cpuUsage(usage);
  });
  for (let arrivalTime = performance.now(); arrivalTime < endTime || unansweredCount > 0; await setTimeout(1)) {
    for (const now = Math.min(performance.now(), endTime); arrivalTime < now;) {
      void buyTickets(arrivalTime); // Any failure but overloaded ends the process, and with it the run.
      arrivalTime -= (1000 * processCount * Math.log(1 - Math.random())) / rate;
    }
  }
  await shop?.close();
  const { user, system } = await cpuUsage;
  return { ...report, cpuSeconds: (user + system) / 1e6 };
}

/** Each process starts at another gateway. */
async function collectReports(endpoints: string[], show: string): Promise<Report[]> {
  const children = Array.from({ length: processCount }, (_, index) => {
    const rotated = endpoints.map((_, offset) => endpoints[(index + offset) % endpoints.length]);
    const env = { ...process.env, BUYER_TARGET: JSON.stringify([rotated, show]) };
    return fork(process.argv[1]!, process.argv.slice(2), { env });
  });
  const exits = children.map(async (child) => {
    throw new Error(`a buyer process exited with status ${(await once(child, "exit"))[0]}`);
  });
  const receiveMessages = () =>
    Promise.race([Promise.all(children.map(async (child) => (await once(child, "message"))[0])), ...exits]);
  try {
    await receiveMessages();
    for (const child of children) child.send("start");
    return await receiveMessages();
  } finally {
    for (const child of children) child.kill();
  }
}

async function runBenchmark(endpoints: string[]): Promise<void> {
  const show = `show:${randomUUID().slice(0, 8)}`;
  const reports = await collectReports(endpoints, show);
  const answers = reports.flatMap((report) => report.answers);
  const soldSeats = await auditShow(new Client({ endpoints, token: flags.token }), show, capacity, answers);
  const latenciesMs = Float64Array.from(reports.flatMap((report) => report.latenciesMs)).sort();
  const [p50Ms, p99Ms, p999Ms] = [0.5, 0.99, 0.999].map((rank) =>
    Number(latenciesMs[Math.floor(rank * latenciesMs.length)]?.toFixed(1)),
  );
  const sumField = (name: "purchaseCount" | "answerCount" | "overloadedCount" | "executionCount" | "cpuSeconds") =>
    reports.reduce((total, report) => total + report[name], 0);
  const summary = {
    trustsPeers: flags["trust-peers"],
    trustsDecide: flags["trust-decide"],
    ...{ style: flags.style, processCount, offeredPerSecond: rate, soldSeats, checkedAnswerCount: answers.length },
    purchasesPerSecond: Math.round(sumField("purchaseCount") / seconds),
    ...{ p50Ms, p99Ms, p999Ms, isWithinLimits: p99Ms! <= MAX_P99_MS && p999Ms! <= MAX_P999_MS },
    overloadedCount: sumField("overloadedCount"),
    executionsPerCommand: Number((sumField("executionCount") / answers.length).toFixed(3)),
    clientCpuMicrosecondsPerCall: Math.round((1e6 * sumField("cpuSeconds")) / sumField("answerCount")),
    clientCpuMicrosecondsPerPurchase: Math.round((1e6 * sumField("cpuSeconds")) / sumField("purchaseCount")),
  };
  console.log(JSON.stringify(summary));
}

if (process.env.BUYER_TARGET) {
  process.on("disconnect", () => process.exit()); // Until then, the listener keeps the process alive.
  process.send!(await runBuyers(...(JSON.parse(process.env.BUYER_TARGET) as [string[], string])));
} else if (flags.endpoints) {
  await runBenchmark(flags.endpoints.split(","));
} else {
  const cluster = new Cluster(true);
  try {
    await cluster.start(3, 64);
    await runBenchmark(cluster.endpoints);
  } finally {
    await cluster.stop();
  }
}

// Scripts the answers of several endpoints, which are named by their host.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type ClientOptions } from "@wildgate/tagstore";

/** Returns an error code, "" for a commit, or a promise for a silent endpoint. */
type Script = (host: string, tag: string) => string | Promise<never>;

function createClient(hosts: string[], script: Script, options: Partial<ClientOptions> = {}) {
  const sends: string[] = [];
  const fetchAnswer: typeof fetch = async (url, request) => {
    const [host, tag] = [new URL(`${url}`).hostname, JSON.parse(`${request!.body}`).events[0].tags[0]];
    sends.push(`${tag} ${host}`);
    const code = await script(host, tag);
    return code
      ? Response.json({ error: { code, message: "scripted" } }, { status: 400 })
      : Response.json({ firstPosition: 1, lastPosition: 1 });
  };
  const endpoints = hosts.map((host) => `http://${host}`);
  const client = new Client({
    endpoints,
    fetch: fetchAnswer,
    attemptTimeoutMs: 60_000,
    retryTimeoutMs: 60_000,
    ...options,
  });
  const appendTag = (tag: string) => client.append({ events: [{ type: "Sold", tags: [tag] }] });
  return { appendTag, sends };
}

test("a lost partition moves no other call to a silent endpoint", async () => {
  let failSend!: (error: Error) => void;
  let reportSend!: () => void;
  const hasReachedPaused = new Promise<void>((resolve) => (reportSend = resolve));
  let isLost = true;
  const { appendTag, sends } = createClient(["running", "paused"], (host, tag) => {
    if (host === "running") return tag === "lost" && isLost ? "unavailable" : "";
    if (tag !== "lost") throw new Error("no response");
    return new Promise<never>((_, reject) => ((failSend = reject), reportSend()));
  });
  const blocked = appendTag("lost");
  await hasReachedPaused;
  await appendTag("healthy");
  isLost = false;
  failSend(new Error("no response"));
  await blocked;
  assert.deepEqual(sends, ["lost running", "lost paused", "healthy running", "lost running"]);
});

test("all calls move to an endpoint that has served a failed call", async () => {
  const { appendTag, sends } = createClient(["isolated", "running"], (host) =>
    host === "isolated" ? "unavailable" : "",
  );
  await appendTag("first");
  await appendTag("second");
  assert.deepEqual(sends, ["first isolated", "first running", "second running"]);
});

for (const code of ["unauthenticated", "cluster_changed"])
  test(`an endpoint that answers ${code} ends no call during an outage`, async () => {
    let failureCount = 0;
    const { appendTag } = createClient(["running", "stale"], (host) =>
      host === "stale" ? code : failureCount++ < 4 ? "unavailable" : "",
    );
    await appendTag("order");
  });

test("a generated key that stays fenced ends its call", async () => {
  const { appendTag } = createClient(["running"], () => "fenced", { attemptTimeoutMs: 200, retryTimeoutMs: 0 });
  await assert.rejects(appendTag("order"), /still fenced|no response within/);
});

for (const [firstHost, expectedHost] of [
  ["paused", "second"],
  ["isolated", "second"],
  ["healthy", "healthy"],
])
  test(`aborted calls to the ${firstHost} endpoint continue at the ${expectedHost} one`, async () => {
    const [appendHosts, probeHosts]: [string[], string[]] = [[], []];
    let controller!: AbortController;
    let allowAnswers!: () => void;
    let reportSuccess!: () => void;
    const mayAnswer = new Promise<void>((resolve) => (allowAnswers = resolve));
    const hasSucceeded = new Promise<void>((resolve) => (reportSuccess = resolve));
    const fetchAnswer: typeof fetch = async (url) => {
      const { hostname, pathname } = new URL(`${url}`);
      if (pathname !== "/v1/head" && pathname !== "/readyz") {
        appendHosts.push(hostname);
        controller.abort();
        throw controller.signal.reason;
      }
      probeHosts.push(hostname);
      await mayAnswer;
      if (hostname === "paused") throw new Error("no response");
      if (hostname === "isolated") return Response.json({ error: { code: "unavailable" } }, { status: 503 });
      if (pathname === "/v1/head") return Response.json({ position: 1 });
      // Only microtasks separate the end of this body from the end of the probe.
      const body = new ReadableStream({
        start: (stream) => stream.enqueue(new TextEncoder().encode('{"ready":true}')),
        pull: (stream) => (stream.close(), void setImmediate(reportSuccess)),
      });
      return new Response(body);
    };
    const endpoints = [`http://${firstHost}`, "http://second"];
    const client = new Client({ endpoints, fetch: fetchAnswer, attemptTimeoutMs: 60_000, retryTimeoutMs: 60_000 });
    const abortAppend = () => {
      controller = new AbortController();
      return assert.rejects(client.append({ events: [{ type: "Sold" }] }, { signal: controller.signal }));
    };
    for (let count = 0; count < 4; count++) await abortAppend();
    assert.deepEqual(probeHosts, [firstHost]);
    allowAnswers();
    await hasSucceeded;
    await abortAppend();
    assert.deepEqual(appendHosts, [...Array(4).fill(firstHost), expectedHost]);
  });

test("the probe after an abort ends before the retry timeout", async () => {
  let controller = new AbortController();
  let reportAbort!: () => void;
  const isAborted = new Promise<void>((resolve) => (reportAbort = resolve));
  const createTimeout = AbortSignal.timeout;
  const probeController = new AbortController();
  const fetchAnswer: typeof fetch = (url, options) => {
    if (!`${url}`.endsWith("/v1/head")) {
      controller.abort();
      return Promise.reject(controller.signal.reason);
    }
    return new Promise((_, reject) =>
      options!.signal!.addEventListener("abort", () => (reportAbort(), reject(options!.signal!.reason))),
    );
  };
  const timeouts: number[] = [];
  AbortSignal.timeout = (timeoutMs) => (timeouts.push(timeoutMs), probeController.signal);
  try {
    const endpoints = ["http://first", "http://second"];
    const client = new Client({ endpoints, fetch: fetchAnswer, attemptTimeoutMs: 60_000, retryTimeoutMs: 600_000 });
    for (let count = 0; count < 2; count++, controller = new AbortController())
      await assert.rejects(client.append({ events: [{ type: "Sold" }] }, { signal: controller.signal }));
  } finally {
    AbortSignal.timeout = createTimeout;
  }
  assert.deepEqual(timeouts, [120_000]);
  probeController.abort();
  await isAborted;
});

/** Returns a client whose calls end after one send, and a function that returns the host of one more append. */
function createProbingClient(hosts: string[], mayRead: boolean, isAborted: boolean) {
  let appendHost = "";
  let controller!: AbortController;
  const refuse = (code: string) => Response.json({ error: { code, message: "scripted" } }, { status: 400 });
  const fetchAnswer: typeof fetch = async (url) => {
    const { hostname, pathname } = new URL(`${url}`);
    const isProbe = pathname === "/v1/head" || pathname === "/readyz";
    if (!isProbe) appendHost = hostname;
    if (!isProbe && isAborted) throw (controller.abort(), controller.signal.reason);
    if (hostname === "paused") throw new Error("no response");
    if (hostname === "refusing" && pathname !== "/readyz") return refuse("unauthenticated");
    if (pathname === "/v1/head" && !mayRead) return refuse("permission_denied");
    if (pathname === "/readyz" && hostname === "unready") return refuse("unavailable");
    if (pathname === "/readyz" && hostname === "proxy") return new Response("not found", { status: 404 });
    if (pathname === "/readyz" && hostname === "text") return new Response("ok");
    if (pathname === "/readyz" && hostname === "closing") throw new Error("connection closed");
    return isProbe && hostname !== "isolated" ? Response.json({ position: 1 }) : refuse("unavailable");
  };
  const endpoints = hosts.map((host) => `http://${host}`);
  const client = new Client({ endpoints, fetch: fetchAnswer, attemptTimeoutMs: 60_000, retryTimeoutMs: 0 });
  return async () => {
    controller = new AbortController();
    await assert.rejects(client.append({ events: [{ type: "Sold" }] }, { signal: controller.signal }));
    // The scripted answers need no timer and no I/O, so a probe has ended after these turns of the event loop.
    for (let count = 0; count < 10; count++) await new Promise(setImmediate);
    return appendHost;
  };
}

for (const mayRead of [true, false])
  for (const [isAborted, hosts, expectedHosts] of [
    [false, "isolated isolated paused refusing isolated running", "isolated running"],
    [true, "isolated isolated paused refusing isolated running", "isolated running"],
    [true, "paused proxy", "paused proxy"],
    [false, "unready text", "unready text"],
    [false, "unready closing", "unready closing"],
    [true, "running other", "running"],
    [true, "unready unready running", "unready running"],
    [true, "paused isolated unready", mayRead ? "paused unready" : "paused"],
    [true, "unready paused", "unready"],
    [false, "running unready", "running"],
    // A partition is lost, or a gateway reaches the sequencer but not the replicas.
    [false, "running paused isolated refusing", "running"],
    [false, "running paused other", "running other running"],
  ] as const)
    test(`short calls use ${expectedHosts} of ${hosts} (aborted: ${isAborted}, read permission: ${mayRead})`, async () => {
      const getAppendHost = createProbingClient(hosts.split(" "), mayRead, isAborted);
      const usedHosts: string[] = [];
      for (let count = 0; count < 6; count++) usedHosts.push(await getAppendHost());
      assert.equal(usedHosts.filter((host, index) => host !== usedHosts[index - 1]).join(" "), expectedHosts);
    });

for (const [hosts, expectedHost] of [
  ["failing stalled running", "running"],
  ["failing stalled", "failing"],
  ["failing stalled silent running", "running"],
] as const)
  test(`after an aborted resend, calls use ${expectedHost} of ${hosts}`, async (context) => {
    const controller = new AbortController();
    let appendHost = "";
    let isFailing = true;
    const fetchAnswer: typeof fetch = async (url, request) => {
      const { hostname, pathname } = new URL(`${url}`);
      const signal = request!.signal!;
      if (pathname === "/readyz" && hostname === "silent")
        await new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
      if (pathname === "/v1/head" || pathname === "/readyz") return Response.json({ position: 1 });
      appendHost = hostname;
      if (!isFailing) return Response.json({ firstPosition: 1, lastPosition: 1 });
      if (hostname === "stalled") throw (controller.abort(), controller.signal.reason);
      return Response.json({ error: { code: "unavailable" } }, { status: 503 });
    };
    const endpoints = hosts.split(" ").map((host) => `http://${host}`);
    const client = new Client({ endpoints, fetch: fetchAnswer, attemptTimeoutMs: 60_000, retryTimeoutMs: 60_000 });
    const request = { events: [{ type: "Sold" }] };
    await assert.rejects(client.append(request, { signal: controller.signal }));
    isFailing = false;
    context.mock.timers.enable({ apis: ["setTimeout"] });
    await client.append(request); // Starts the probe.
    for (let count = 0; count < 20; count++) {
      await new Promise(setImmediate);
      if (count === 10) context.mock.timers.tick(60_000);
    }
    await client.append(request);
    assert.equal(appendHost, expectedHost);
  });

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { chromium, type Browser, type Page } from "playwright-core";
import { Client } from "../../../../clients/typescript/src/index.js";
import { Cluster, TOKENS, waitUntil } from "../../../../clients/typescript/test/cluster.js";

const cluster = new Cluster();
let browser: Browser;
let client: Client;
let page: Page;
let pageErrors: string[];

before(async () => {
  await cluster.start();
  // The page comes from node 0, so it can learn of these requests only from another node's report.
  client = new Client({ endpoints: cluster.endpoints.slice(1), token: TOKENS.admin, retryTimeoutMs: 60_000 });
  const executablePath = process.env.CHROMIUM_BINARY ?? execSync("command -v chromium").toString().trim();
  browser = await chromium.launch({
    executablePath,
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ],
  });
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

beforeEach(async () => {
  page = await browser.newPage();
  pageErrors = [];
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && pageErrors.push(message.text()));
  await page.goto(cluster.endpoints[0]);
  await signIn(TOKENS.read);
  await waitForText("#nodes", "ready");
});

afterEach(async () => {
  await page.close();
  assert.deepEqual(pageErrors, []);
});

function clickButton(name: string) {
  return page.getByRole("button", { name, exact: true }).click();
}

async function signIn(token: string) {
  await page.getByLabel("Token with").fill(token);
  await clickButton("Sign in");
}

function waitForText(selector: string, hasText: string | RegExp) {
  return page.locator(selector, { hasText }).first().waitFor();
}

async function waitForTypes(expected: string[]) {
  const getTypes = () => page.locator("#event-rows strong").allTextContents();
  await waitUntil(`the event types are ${expected}`, async () => String(await getTypes()) === String(expected));
}

async function queryTags(tags: string) {
  await page.getByRole("link", { name: "Events" }).click();
  await page.getByLabel("all of these tags").fill(tags);
  await clickButton("Run query");
}

/** Returns the types of the appended events, newest first. */
async function appendNumberedEvents(tag: string, length: number, prefix = "Type") {
  const events = Array.from({ length }, (_, index) => ({ type: prefix + index, tags: [tag] }));
  await client.append({ events });
  return events.map(({ type }) => type).reverse();
}

test("sign-in names the reason for a refused token", async () => {
  await clickButton("Sign out");
  await signIn("incorrect");
  await waitForText("#sign-in-error", "not valid");
  await signIn(TOKENS.append);
  await waitForText("#sign-in-error", "does not have the read right");
  assert.equal(await page.locator("#content").isVisible(), false);
});

test("the overview shows the health and traffic of all nodes", async () => {
  await waitForText("#health", "Healthy");
  await waitForText("#partition-counts", "8 healthy");
  await clickButton("5");
  await waitForText("#replicas", /Partition 5(.* ready){3}/);
  await waitUntil("rates, latency and the hot tag are shown", async () => {
    await Promise.all(Array.from({ length: 32 }, () => appendNumberedEvents("frequent", 1)));
    return /appends [1-9].*p99 \d.*frequent/s.test(await page.locator("#overview-view").innerText());
  });
});

test("paging visits every event once in both directions", async () => {
  const types = await appendNumberedEvents("paged", 120);
  await queryTags(" paged \n\n");
  await waitForTypes(types.slice(0, 50));
  for (const [index, offset] of [50, 100, 50, 0].entries()) {
    await clickButton(index < 2 ? "Older" : "Newer");
    await waitForTypes(types.slice(offset, offset + 50));
    assert.equal(await page.locator("#older").isDisabled(), offset === 100);
    assert.equal(await page.locator("#newer").isDisabled(), offset === 0);
  }
  await page.getByLabel("Up to position").fill(String((await client.head()) - 110));
  await clickButton("Run query");
  await waitForTypes(types.slice(110));
});

test("a query of several items survives a reload", async () => {
  await appendNumberedEvents("first", 1, "First");
  await appendNumberedEvents("second", 3, "Second");
  await queryTags("first");
  await clickButton("Add OR item");
  await page.getByLabel("Or any of these types").fill("Second0\nSecond2");
  await clickButton("Run query");
  await page.reload();
  await waitForTypes(["Second2", "Second0", "First0"]);
});

test("an invalid query shows the server's error", async () => {
  await queryTags("x".repeat(256));
  await waitForText("#event-error", "255");
});

test("the live tail adds matching events and keeps the newest page", async () => {
  await queryTags("live");
  await page.getByLabel("Live tail").check();
  let types: string[] = [];
  for (const count of [1, 3, 200]) {
    await appendNumberedEvents("unrelated", 1);
    types = [...(await appendNumberedEvents("live", count, `Batch${count}-`)), ...types];
    await waitForTypes(types.slice(0, 50));
  }
});

test("the live tail starts again when another cluster takes over the address", async (context) => {
  const replacement = new Cluster();
  context.after(() => replacement.stop());
  await replacement.start(1);
  const events = Array.from({ length: 5 }, (_, index) => ({ type: `New${index}`, tags: ["replaced"] }));
  await new Client({ endpoints: replacement.endpoints, token: TOKENS.admin }).append({ events });
  const oldTypes = await appendNumberedEvents("replaced", 3);
  await queryTags("replaced");
  await page.getByLabel("Live tail").check();
  await waitForTypes(oldTypes);
  await page.locator("#event-rows summary").first().click();
  await page.route("**/v1/**", async (route) => {
    const [request, origin] = [route.request(), replacement.endpoints[0]];
    const url = request.url().replace(cluster.endpoints[0], origin);
    await route.fulfill({ response: await route.fetch({ url, headers: { ...request.headers(), origin } }) });
  });
  await waitForTypes(events.map((event) => event.type).reverse());
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("event text stays text, and large integers stay exact", async () => {
  const markup = "<b class=markup>bold</b><script>document.title=1</script>";
  const tag = ` ${markup}\n"&#`;
  const data = new TextEncoder().encode(`{"id":9007199254740993,"text":"${markup}"}`);
  await client.append({
    events: [{ type: markup, tags: [tag], data, metadata: { [markup]: markup } }, { type: "Other" }],
  });
  await queryTags("");
  await page.getByRole("link", { name: markup }).click();
  await waitForTypes([markup]);
  await page.locator("#event-rows strong").click();
  await waitForText("#event-rows pre", `"id": 9007199254740993, "text": "${markup}"`);
  assert.equal(await page.locator(".markup").count(), 0);
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b></b>")),
    /TrustedHTML/,
  );
});

test("a page repeats no event, and survives a reload and a failed request", async () => {
  const types = await appendNumberedEvents("growing", 60);
  await queryTags("growing");
  await waitForTypes(types.slice(0, 50));
  await clickButton("Older");
  await waitForTypes(types.slice(50));
  await page.reload();
  await waitForTypes(types.slice(50));
  await page.route("**/v1/read", (route) => waitForText("#event-range", "loading").then(() => route.abort()), {
    times: 1,
  });
  await clickButton("Newer");
  await waitForText("#event-error", "the connection failed");
  await waitForTypes(types.slice(50));
  const added = await appendNumberedEvents("growing", 3, "Added");
  for (const expected of [types.slice(0, 50), added]) {
    await clickButton("Newer");
    await waitForTypes(expected);
  }
});

test("the live tail keeps an open row, and leads to the events that it skipped", async () => {
  await appendNumberedEvents("fast", 1, "Opened");
  await queryTags("fast");
  await page.getByLabel("Live tail").check();
  await waitForText("#event-range", "1 shown");
  await page.locator("#event-rows strong").click();
  const types = await appendNumberedEvents("fast", 60);
  await waitForTypes([...types.slice(0, 50), "Opened0"]);
  await waitForText("#event-rows pre", "Opened0");
  const { y } = (await page.locator("#event-rows [open]").boundingBox())!;
  assert.ok(y >= 0 && y < page.viewportSize()!.height, `the open row is at ${y}`);
  await page.getByRole("link", { name: "skipped events" }).click();
  await waitForTypes([...types.slice(50), "Opened0"]);
});

test("a bookmark shows its position, and Newer only if a newer event matches", async () => {
  const types = await appendNumberedEvents("bookmarked", 3);
  const head = await client.head();
  await appendNumberedEvents("unrelated", 1);
  await queryTags("bookmarked");
  for (const skippedCount of [1, 0]) {
    await page.getByLabel("Up to position").fill(String(head - skippedCount));
    await clickButton("Run query");
    await page.reload();
    await waitForTypes(types.slice(skippedCount));
    assert.equal(await page.getByLabel("Up to position").inputValue(), String(head - skippedCount));
    assert.equal(await page.locator("#newer").isDisabled(), skippedCount === 0);
  }
});

test("a live tail that fails to start leaves the page that the URL names", async () => {
  const types = await appendNumberedEvents("stopped", 60);
  await queryTags("stopped");
  await waitForTypes(types.slice(0, 50));
  await clickButton("Older");
  await waitForTypes(types.slice(50));
  await page.route("**/v1/read", (route) => route.abort());
  await page.getByLabel("Live tail").click();
  await waitForText("#event-error", "the connection failed");
  assert.equal(await page.getByLabel("Live tail").isChecked(), false);
  await page.unrouteAll();
  await page.getByLabel("Live tail").check();
  await waitForTypes(types.slice(0, 50));
  assert.doesNotMatch(page.url(), /before/);
});

test("the query and its page survive a visit to the overview", async () => {
  const types = await appendNumberedEvents("revisited", 60);
  await queryTags("revisited");
  await waitForTypes(types.slice(0, 50));
  await clickButton("Older");
  await waitForTypes(types.slice(50));
  await page.getByRole("link", { name: "Overview" }).click();
  await page.locator("#overview-view").waitFor();
  await page.getByRole("link", { name: "Events" }).click();
  await page.locator("#events-view").waitFor();
  assert.equal(await page.getByLabel("all of these tags").inputValue(), "revisited");
  await waitForTypes(types.slice(50));
});

test("the reason for a refused token outlasts a request without a token", async () => {
  await clickButton("Sign out");
  await signIn("incorrect");
  await waitForText("#sign-in-error", "not valid");
  await page.evaluate(`import(new URL("api.js", document.querySelector("script[src]").src))
    .then((api) => api.fetchText("v1/head", 60000).catch(() => {}))`);
  assert.match(await page.locator("#sign-in-error").innerText(), /not valid/);
});

test("a new query does not keep the bound of Older", async () => {
  const types = await appendNumberedEvents("earlier", 60);
  const laterTypes = await appendNumberedEvents("later", 1, "Later");
  await queryTags("earlier");
  await waitForTypes(types.slice(0, 50));
  await clickButton("Older");
  await waitForTypes(types.slice(50));
  await page.getByLabel("all of these tags").fill("later");
  await clickButton("Run query");
  await waitForTypes(laterTypes);
});

test("Newer continues from a paused live tail", async () => {
  const types = await appendNumberedEvents("paused", 1);
  await queryTags("paused");
  await waitForTypes(types);
  for (const addedCount of [0, 2]) {
    await page.getByLabel("Live tail").check();
    await waitForText("#event-range", "1 shown");
    await page.getByLabel("Live tail").uncheck();
    const added = addedCount > 0 ? await appendNumberedEvents("paused", addedCount, "Added") : types;
    await clickButton("Newer");
    // A poll that was in flight at the pause may have shown the added events already.
    await waitForText("#event-rows strong", added[0]);
    await page.locator("#newer:disabled").waitFor();
  }
});

for (const laterCount of [0, 60])
  test(`the live tail removes erased data, also from an open row, before ${laterCount} later events`, async () => {
    const tag = `erased-${laterCount}`;
    await client.append({ events: [{ type: "Named", tags: [tag], data: "Ada Lovelace" }] });
    await queryTags(tag);
    await waitForTypes(["Named"]);
    await page.getByLabel("Live tail").check();
    await waitForText("#event-range", "1 shown");
    await page.locator("#event-rows strong").click();
    await waitForText("#event-rows pre", "Ada Lovelace");
    await page.route("**/v1/read", (route) => route.abort());
    await client.erase({ query: { items: [{ tags: [tag] }] }, confirm: true });
    const types = laterCount > 0 ? await appendNumberedEvents(tag, laterCount) : ["Named"];
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.locator("#event-rows", { hasText: "Ada Lovelace" }).waitFor({ state: "detached" });
    await waitForTypes(types.slice(0, 50));
  });

test("the form has the option that the refusal of a search for tombstones names", async () => {
  await appendNumberedEvents("forgotten", 1);
  await client.erase({ query: { items: [{ tags: ["forgotten"] }] }, confirm: true });
  await queryTags("forgotten");
  await waitForTypes(["Type0"]);
  await page.getByLabel("includesErasures").check();
  await clickButton("Run query");
  await page.reload();
  await waitForTypes(["tagstore:Erasure", "Type0"]);
  assert.equal(await page.getByLabel("includesErasures").isChecked(), true);
});

test("a node that knows no members does not count them", async () => {
  await page.route("**/overview*", async (route) => {
    const overview = await (await route.fetch()).json();
    await route.fulfill({
      json: { ...overview, status: { ...overview.status, nodes: [], partitions: [] }, reports: [] },
    });
  });
  await waitForText("#summary", /Nodes alive\s*unknown/);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a phone shows hot tags to their end", async () => {
  await page.setViewportSize({ width: 360, height: 800 });
  const tag = "tenant:0f8fad5b-d9cb-469f-a165-70867728950e/show:17";
  let fittingStates: boolean[] = [];
  await waitUntil("the hot tag is shown", async () => {
    await Promise.all(Array.from({ length: 32 }, () => appendNumberedEvents(tag, 1)));
    fittingStates = await page
      .locator("#hot-tags a", { hasText: tag })
      .evaluateAll((links) => links.map((link) => link.scrollWidth <= link.clientWidth));
    return fittingStates.length > 0;
  });
  assert.deepEqual(fittingStates, [true]);
});

test("escaped characters are shown decoded, except those that JSON must escape", async () => {
  const data = new TextEncoder().encode(String.raw`{"name":"\u5c71 \u003c \ud83c\udfab \u0022\n\\u0041"}`);
  await client.append({ events: [{ type: "Escaped<", tags: ["escaped"], data }] });
  await queryTags("escaped");
  const expected = String.raw`"山 < 🎫 \"\n\\u0041"`;
  await waitForText("#event-rows code", expected);
  await page.locator("#event-rows strong").click();
  await waitForText("#event-rows pre", expected);
  await waitForText("#event-rows pre", '"type": "Escaped<"');
});

test("data is shown as stored, also on a phone", async () => {
  const texts = ['{"b":1,"2":{},"b":1.0}', "[".repeat(5000) + "]".repeat(5000), "plain text é"];
  const events = texts.map((text) => ({
    type: "Stored",
    tags: ["as stored", "data"],
    data: new TextEncoder().encode(text),
  }));
  await client.append({ events: events.reverse() });
  await page.setViewportSize({ width: 360, height: 800 });
  await queryTags("as stored");
  for (const [index, text] of texts.entries()) {
    await waitForText("#event-rows code", text.slice(0, 100));
    await page.locator("#event-rows strong").nth(index).click();
  }
  for (const text of ['"b": 1, "2": {}, "b": 1.0', "]".repeat(4000), "plain text é"])
    await waitForText("#event-rows pre", text);
  for (const element of await page.locator("#event-rows :is(strong, .tag)").all()) {
    const { x, width } = (await element.boundingBox())!;
    assert.ok(x >= 0 && x + width <= 360);
  }
});

test("a cluster on one machine is healthy, and names that machine as a single point of failure", async () => {
  await waitForText(
    "#single-points",
    /The loss of machine .* would stop the sequencer and 8 of the partitions. Add nodes/,
  );
  await waitForText("#health", "Healthy");
});

test("a hung node is reported, with the other consoles if it is the page's own", async (context) => {
  context.after(() => [0, 2].forEach((index) => cluster.signalNode(index, "SIGCONT")));
  cluster.signalNode(2, "SIGSTOP");
  await waitForText("#health", /Degraded|Unavailable/);
  cluster.signalNode(2, "SIGCONT");
  cluster.signalNode(0, "SIGSTOP");
  await waitForText("#problems", "no answer within 4 s");
  await waitForText("#problems a", cluster.endpoints[1]);
});

test("node failures are shown with their actions", async () => {
  cluster.signalNode(2, "SIGKILL");
  await waitForText("#problems", /no heartbeats.*Restart/);
  await waitForText("#health", "Degraded");
  await waitForText("#nodes", "down");
  await waitForText("#identity", "cluster version");
  await waitForText("#partition-counts", "8 degraded");
  cluster.signalNode(1, "SIGKILL");
  await waitForText("#health", "Unavailable");
  await waitForText("#partition-counts", "8 without quorum");
  await waitForText("#problems", /2 of its 3 nodes do not answer.*Start or reconnect \S+, \S+, with/);
  assert.equal(await page.locator(".problem:visible").count(), 1);
  await page.getByText("What the nodes report").click();
  await waitForText("#further-problems .problem", "have no quorum");
  cluster.signalNode(0, "SIGKILL");
  await waitForText("#health", "Disconnected");
});

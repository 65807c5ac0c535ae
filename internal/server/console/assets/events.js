import { fetchJSON } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatCount } from "./format.js";
import { addQueryItem, createTagLink, encodeQueryForm, fillQueryForm, getQuery } from "./query.js";

const PAGE_SIZE = 50;
const MAX_PREVIEW_LENGTH = 200;

/**
 * `events` is newest first. `position` is the read position, from which the live tail continues.
 * @typedef {ReadResult & {hasNewer: boolean, hasOlder: boolean}} Page
 */

/** @type {Page} */
const EMPTY_PAGE = { events: [], position: 0, hasNewer: false, hasOlder: false };
let page = EMPTY_PAGE;
/**
 * The latest load, while it is in flight. The results of earlier loads are discarded.
 * @type {Promise<Page> | undefined}
 */
let pendingLoad;
/** @type {WeakMap<StoredEvent, HTMLElement>} */
const rowsByEvent = new WeakMap();

/**
 * Reads one event more than a page holds, to learn whether another page follows.
 * @param {{after?: number, before?: number, backwards?: boolean}} range
 * @returns {Promise<ReadResult>}
 */
function readEvents(range) {
  return fetchJSON("v1/read", { query: getQuery(), limit: PAGE_SIZE + 1, ...range });
}

/** @param {number} before 0 reads from the head. */
async function readOlderPage(before) {
  const { events, position } = await readEvents({ before, backwards: true });
  return { events: events.slice(0, PAGE_SIZE), position, hasNewer: before > 0, hasOlder: events.length > PAGE_SIZE };
}

async function readNewerPage() {
  const { events, position } = await readEvents({ after: page.events[0]?.position ?? page.position });
  if (events.length <= PAGE_SIZE) return readOlderPage(0);
  return { events: events.slice(0, PAGE_SIZE).reverse(), position, hasNewer: true, hasOlder: true };
}

/**
 * Polls backwards from the head. Unlike a subscription, this costs at most one page per poll and
 * never lags, whatever the append rate.
 * @param {Page} previous
 */
async function readTailPage(previous) {
  const result = await readEvents({ after: previous.position, backwards: true });
  const events = [...result.events, ...previous.events];
  const hasOlder = previous.hasOlder || events.length > PAGE_SIZE;
  return { events: events.slice(0, PAGE_SIZE), position: result.position, hasNewer: false, hasOlder };
}

/** @param {Promise<Page>} load */
async function showPage(load) {
  pendingLoad = load;
  const [outcome] = await Promise.allSettled([load]);
  if (pendingLoad !== load) return;
  pendingLoad = undefined;
  const isLoaded = outcome.status === "fulfilled";
  page = isLoaded ? outcome.value : EMPTY_PAGE;
  getElement("event-error").textContent = isLoaded ? "" : `The query failed: ${outcome.reason.message}`;
  getElement("event-range").textContent = isLoaded ? describeRange(page.events) : "";
  getElement("newer").toggleAttribute("disabled", !page.hasNewer);
  getElement("older").toggleAttribute("disabled", !page.hasOlder);
  renderRows(page.events.map((event) => rowsByEvent.get(event) ?? createEventRow(event)));
}

/**
 * Leaves retained rows attached, so they keep their focus and selection. New rows are always newer.
 * @param {Element[]} rows
 */
function renderRows(rows) {
  const list = getElement("event-rows");
  for (const row of [...list.children]) if (!rows.includes(row)) row.remove();
  list.prepend(...rows.filter((row) => !row.isConnected));
}

/** @param {StoredEvent[]} events */
function describeRange(events) {
  if (events.length === 0) return "no event matches";
  return `${events.length} shown, positions ${formatCount(events[0].position)} to ${formatCount(events[events.length - 1].position)}`;
}

/** @param {StoredEvent} event */
function createEventRow(event) {
  const preview = event.dataBase64 ? `base64 ${event.dataBase64}` : (JSON.stringify(event.data) ?? "");
  const summary = createElement(
    "summary",
    "event-columns",
    createElement("span", "", formatCount(event.position)),
    createElement("time", "muted", new Date(event.timestamp).toISOString().replace("T", " ").replace("Z", "")),
    createElement("strong", "truncated", event.type),
    createElement("span", "list", ...event.tags.map(createTagLink)),
    createElement("code", "muted truncated", preview.slice(0, MAX_PREVIEW_LENGTH)),
  );
  const row = createElement("details", "", summary);
  row.addEventListener("toggle", () => row.append(createElement("pre", "", JSON.stringify(event, null, 2))), {
    once: true,
  });
  rowsByEvent.set(event, row);
  return row;
}

/** Shows the first page of the query in the URL fragment. */
export function openEventBrowser() {
  fillQueryForm();
  const maxPosition = getInput("max-position").valueAsNumber;
  if (maxPosition) getInput("live-tail").checked = false;
  void showPage(readOlderPage(maxPosition ? maxPosition + 1 : 0));
}

export async function refreshLiveTail() {
  const isVisible = !document.hidden && !getElement("events-view").hidden;
  if (getInput("live-tail").checked && isVisible && !pendingLoad) await showPage(readTailPage(page));
}

/** @param {string} fragment */
function runQuery(fragment) {
  if (fragment !== location.hash) history.pushState(null, "", fragment);
  openEventBrowser();
}

/** @param {Promise<Page>} load */
function changePage(load) {
  getInput("live-tail").checked = false;
  void showPage(load);
}

export function clearMaxPosition() {
  getInput("max-position").value = "";
}

export function initializeEventBrowser() {
  getElement("query").addEventListener("submit", (event) => {
    event.preventDefault();
    runQuery(encodeQueryForm());
  });
  getElement("add-item").addEventListener("click", () => addQueryItem());
  getElement("clear-query").addEventListener("click", () => {
    clearMaxPosition();
    runQuery("#events");
  });
  getElement("newer").addEventListener("click", () => changePage(readNewerPage()));
  getElement("older").addEventListener("click", () => changePage(readOlderPage(page.events.at(-1)?.position ?? 0)));
  getInput("live-tail").addEventListener("change", () => {
    if (!getInput("live-tail").checked) return;
    clearMaxPosition();
    void showPage(readOlderPage(0));
  });
}

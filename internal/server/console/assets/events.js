import { fetchText, getClusterId } from "./api.js";
import { createElement, getElement, getInput } from "./dom.js";
import { formatCount } from "./format.js";
import {
  addQueryItem,
  createTagLink,
  encodeQueryForm,
  fillQueryForm,
  getQuery,
  getRange,
  replaceRange,
} from "./query.js";
import { decodeText, indentJSON, parseReadResult } from "./source.js";

const PAGE_SIZE = 50;
const MAX_PREVIEW_LENGTH = 200;
const READ_TIMEOUT_MS = 15_000;
const ERASURE_TYPE = "tagstore:Erasure";

/**
 * `events` is newest first. `position` is the read position, from which the live tail continues.
 * The live tail has skipped events directly before `skippedBefore`. All positions belong to `clusterId`.
 * With `followsErasure`, the rows of earlier pages may show erased data.
 * @typedef {ReadResult & {clusterId: string, hasNewer: boolean, hasOlder: boolean, skippedBefore?: number, followsErasure?: boolean}} Page
 */

/** @type {Page} */
const EMPTY_PAGE = { events: [], position: 0, clusterId: "", hasNewer: false, hasOlder: false };
let page = EMPTY_PAGE;
/**
 * The latest load, while it is in flight. The results of earlier loads are discarded.
 * @type {Promise<Page> | undefined}
 */
let pendingLoad;
/** @type {WeakMap<StoredEvent, HTMLElement>} */
const rowsByEvent = new WeakMap();
/** Whether newer events exist is unknown from the pause of the live tail until the next load. */
let isTailPaused = false;
/** The form's bound comes from Older, so it does not apply to the next query. */
let hasPagingBound = false;

/**
 * Reads one event more than a page holds, to learn whether another page follows.
 * @param {PageRange & {backwards?: boolean, limit?: number, query?: object}} range
 * @param {string} clusterId
 */
async function readEvents(range, clusterId) {
  const request = { query: getQuery(), limit: PAGE_SIZE + 1, ...range, clusterId };
  return parseReadResult(await fetchText("v1/read", READ_TIMEOUT_MS, request, clusterId));
}

/**
 * Returns the position of the first or, with `backwards`, the last matching event. Without any it is NaN.
 * @param {boolean} backwards
 * @param {string} clusterId
 */
async function findEndPosition(backwards, clusterId) {
  return (await readEvents({ backwards, limit: 1 }, clusterId)).events[0]?.position ?? NaN;
}

/** @param {PageRange} range @param {string} [clusterId] By default, the current one. @returns {Promise<Page>} */
async function readPage({ after, before }, clusterId) {
  clusterId ||= await getClusterId(READ_TIMEOUT_MS);
  const range = after === undefined ? { before, backwards: true } : { after };
  const { events, position } = await readEvents(range, clusterId);
  const hasMore = events.splice(PAGE_SIZE).length > 0;
  if (after !== undefined) {
    if (events.length === 0) return readPage({}, clusterId);
    const hasOlder = (await findEndPosition(false, clusterId)) <= after;
    return { events: events.reverse(), position, clusterId, hasNewer: hasMore, hasOlder };
  }
  const hasNewer = !!before && (await findEndPosition(true, clusterId)) >= before;
  return { events, position, clusterId, hasNewer, hasOlder: hasMore };
}

/**
 * Polls backwards from the head. Unlike a subscription, this costs at most one page per poll and
 * never lags, whatever the append rate.
 * @param {Page} previous
 * @returns {Promise<Page>}
 */
async function readTailPage(previous) {
  const clusterId = await getClusterId(READ_TIMEOUT_MS);
  if (clusterId !== previous.clusterId) return readPage({});
  const query = { ...getQuery(), includesErasures: true };
  const result = await readEvents({ query, after: previous.position, backwards: true }, clusterId);
  // A tombstone may also be among the skipped events, after which only the open rows remain.
  const followsErasure =
    result.events.some(({ type }) => type === ERASURE_TYPE) ||
    (result.events.length > PAGE_SIZE && (await hasErasedOpenRow(clusterId)));
  if (followsErasure) return { ...(await readPage({}, clusterId)), followsErasure };
  const events = [...result.events, ...previous.events];
  const hasOlder = events.splice(PAGE_SIZE).length > 0 || previous.hasOlder;
  const skippedBefore = result.events.length > PAGE_SIZE ? events.at(-1)?.position : previous.skippedBefore;
  return { events, position: result.position, clusterId, hasNewer: false, hasOlder, skippedBefore };
}

/** @param {string} clusterId */
async function hasErasedOpenRow(clusterId) {
  for (const row of getElement("event-rows").querySelectorAll("details[open][data-intact-position]")) {
    const position = Number(row.getAttribute("data-intact-position"));
    if ((await readEvents({ after: position - 1, before: position + 1 }, clusterId)).events[0]?.erased) return true;
  }
  return false;
}

/**
 * After a failure, the page and the URL stay as they are.
 * @param {Promise<Page>} load
 * @param {string} [fragment] The URL fragment of the new page. A poll of the live tail has none.
 */
async function showPage(load, fragment) {
  pendingLoad = load;
  if (fragment) setLoading(true);
  if (fragment) isTailPaused = false;
  const [outcome] = await Promise.allSettled([load]);
  if (pendingLoad !== load) return;
  pendingLoad = undefined;
  getElement("event-error").textContent =
    outcome.status === "rejected" ? `The query failed: ${outcome.reason.message}` : "";
  if (outcome.status === "fulfilled") {
    if (fragment && !getElement("events-view").hidden) pushFragment(fragment);
    if (fragment) renderPage(outcome.value, false);
    else keepOpenRowInView(() => renderPage(outcome.value, true));
  } else if (hasRange()) {
    // The tail has not started, and a poll would replace the page that the URL names.
    getInput("live-tail").checked = false;
  }
  setLoading(false);
}

function hasRange() {
  return Object.keys(getRange()).length > 0;
}

/**
 * Scrolls with the first visible open row, above which `render` inserts rows.
 * @param {() => void} render
 */
function keepOpenRowInView(render) {
  const row = [...getElement("event-rows").querySelectorAll("details[open]")].find((open) => {
    const { top, bottom } = open.getBoundingClientRect();
    return bottom > 0 && top < innerHeight;
  });
  const previousTop = row?.getBoundingClientRect().top ?? 0;
  render();
  if (row?.isConnected) scrollBy(0, row.getBoundingClientRect().top - previousTop);
}

/** @param {boolean} isLoading */
function setLoading(isLoading) {
  getElement("event-rows").ariaBusy = String(isLoading);
  getElement("event-range").textContent = isLoading
    ? "loading…"
    : page === EMPTY_PAGE
      ? ""
      : describeRange(page.events);
}

/**
 * Leaves retained rows attached, so they keep their focus and selection. New rows are always newer.
 * @param {Page} next
 * @param {boolean} keepsOpenRows
 */
function renderPage(next, keepsOpenRows) {
  keepsOpenRows &&= next.clusterId === page.clusterId && !next.followsErasure;
  page = next;
  getElement("newer").toggleAttribute("disabled", !page.hasNewer && !isTailPaused);
  getElement("older").toggleAttribute("disabled", !page.hasOlder);
  getElement("skipped").hidden = !page.skippedBefore;
  getElement("skipped-link").setAttribute("href", replaceRange(location.hash, { before: page.skippedBefore }));
  const rows = page.events.map((event) => rowsByEvent.get(event) ?? createEventRow(event));
  const list = getElement("event-rows");
  for (const row of list.querySelectorAll("details")) {
    if (rows.includes(row)) continue;
    if (keepsOpenRows && row.open) row.classList.add("retained");
    else row.remove();
  }
  list.prepend(...rows.filter((row) => !row.isConnected));
}

/** @param {StoredEvent[]} events */
function describeRange(events) {
  if (events.length === 0) return "no event matches";
  return `${events.length} shown, positions ${formatCount(events[0].position)} to ${formatCount(events[events.length - 1].position)}`;
}

/** @param {StoredEvent} event */
function createEventRow(event) {
  const text = decodeText(event);
  const preview =
    event.dataSource ?? text ?? (event.dataBase64 ? `base64 ${event.dataBase64}` : event.erased ? "(erased)" : "");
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
  if (!event.erased) row.dataset.intactPosition = String(event.position);
  const addDetails = () =>
    row.append(createElement("pre", "", indentJSON(event.source), text ? `\n\nThe data as text:\n${text}` : ""));
  row.addEventListener("toggle", addDetails, { once: true });
  rowsByEvent.set(event, row);
  return row;
}

/** Shows the query and the page in the URL fragment. */
export function openEventBrowser() {
  hasPagingBound = false;
  fillQueryForm();
  showFragment();
  if (hasRange()) getInput("live-tail").checked = false;
  renderPage(EMPTY_PAGE, false);
  void showPage(readPage(getRange()), location.hash);
}

/** Shows the bound of the URL's page in the form, and lets the navigation return to that page. */
function showFragment() {
  const { before } = getRange();
  getInput("max-position").value = before && before > 1 ? String(before - 1) : "";
  getElement("events-link").setAttribute("href", location.hash);
}

export async function refreshLiveTail() {
  const isVisible = !document.hidden && !getElement("events-view").hidden;
  if (getInput("live-tail").checked && isVisible && !pendingLoad) await showPage(readTailPage(page));
}

/** @param {string} fragment */
function pushFragment(fragment) {
  if (fragment === location.hash) return;
  history.pushState(null, "", fragment);
  showFragment();
}

/** @param {string} fragment */
function runQuery(fragment) {
  pushFragment(fragment);
  openEventBrowser();
}

/** @param {PageRange} range */
function changePage(range, isLive = false) {
  getInput("live-tail").checked = isLive;
  hasPagingBound = true;
  void showPage(readPage(range, isLive ? undefined : page.clusterId), replaceRange(location.hash, range));
}

export function initializeEventBrowser() {
  getElement("query").addEventListener("submit", (event) => {
    event.preventDefault();
    const before = hasPagingBound ? undefined : getInput("max-position").valueAsNumber + 1;
    runQuery(replaceRange(encodeQueryForm(), { before }));
  });
  getElement("max-position").addEventListener("input", () => (hasPagingBound = false));
  getElement("add-item").addEventListener("click", () => addQueryItem());
  getElement("clear-query").addEventListener("click", () => runQuery("#events"));
  getElement("newer").addEventListener("click", () => changePage({ after: page.events[0]?.position ?? 0 }));
  getElement("older").addEventListener("click", () => changePage({ before: page.events.at(-1)?.position }));
  getInput("live-tail").addEventListener("change", () => {
    if (getInput("live-tail").checked) return changePage({}, true);
    isTailPaused = true;
    getElement("newer").removeAttribute("disabled");
  });
}

import { initializeSignIn, isSignInRequired } from "./api.js";
import { getElement } from "./dom.js";
import { initializeEventBrowser, openEventBrowser, refreshLiveTail } from "./events.js";
import { refreshOverview } from "./overview.js";

const OVERVIEW_INTERVAL_MS = 1000;
const LIVE_TAIL_INTERVAL_MS = 500;

function showView() {
  const selected = location.hash.startsWith("#events") ? "#events" : "#overview";
  for (const link of document.querySelectorAll("nav a")) {
    const fragment = link.getAttribute("href")?.split("?")[0] ?? "";
    link.ariaCurrent = fragment === selected ? "page" : null;
    getElement(`${fragment.slice(1)}-view`).hidden = fragment !== selected;
  }
  if (selected === "#events") openEventBrowser();
}

/**
 * Waits `intervalMs` after each call of `refresh` ends, so requests to a slow node never accumulate.
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 */
async function runPollingLoop(refresh, intervalMs) {
  while (!isSignInRequired()) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

initializeSignIn();
initializeEventBrowser();
addEventListener("hashchange", showView);
showView();
void runPollingLoop(refreshOverview, OVERVIEW_INTERVAL_MS);
void runPollingLoop(refreshLiveTail, LIVE_TAIL_INTERVAL_MS);

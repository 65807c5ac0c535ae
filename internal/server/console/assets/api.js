import { getElement, getInput } from "./dom.js";

const TOKEN_STORAGE_KEY = "tagstore-token";
const REQUEST_TIMEOUT_MS = 15_000;

/**
 * Sends a GET, or a POST if `body` is given. A refused token opens the sign-in form.
 * @param {string} path
 * @param {object} [body]
 */
export async function fetchJSON(path, body) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return JSON.parse(await response.text(), preserveNumber);
  const failure = await response.json().catch(() => undefined);
  const message = failure?.error?.message ?? `HTTP status ${response.status}`;
  if (response.status === 401 || (response.status === 403 && token)) showSignIn(token ? message : "");
  throw new Error(message);
}

/**
 * Keeps the source text of a number that a double would change, so event data is shown as stored.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source?: string}} [context]
 */
function preserveNumber(_key, value, context) {
  const isChanged = typeof value === "number" && context?.source && context.source !== String(value);
  return isChanged ? /** @type {any} */ (JSON).rawJSON(context.source) : value;
}

/** @param {string} message */
function showSignIn(message) {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
  for (const id of ["content", "health", "sign-out"]) getElement(id).hidden = true;
  getElement("sign-in").hidden = false;
  getElement("sign-in-error").textContent = message;
  getInput("token").focus();
}

export function isSignInRequired() {
  return !getElement("sign-in").hidden;
}

/** A change of token reloads the page, which discards all data read with the previous token. */
export function initializeSignIn() {
  getElement("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem(TOKEN_STORAGE_KEY, getInput("token").value.trim());
    location.reload();
  });
  getElement("sign-out").hidden = !sessionStorage.getItem(TOKEN_STORAGE_KEY);
  getElement("sign-out").addEventListener("click", () => {
    sessionStorage.removeItem(TOKEN_STORAGE_KEY);
    location.reload();
  });
}

import { getElement, getInput } from "./dom.js";

const TOKEN_STORAGE_KEY = "tagstore-token";
const CLUSTER_ID_HEADER = "Tagstore-Cluster-Id";

let latestClusterId = "";

/**
 * Returns the ID of the cluster of the latest response.
 * @param {number} timeoutMs
 */
export async function getClusterId(timeoutMs) {
  if (!latestClusterId) await fetchText("v1/head", timeoutMs);
  return latestClusterId;
}

/**
 * Sends a GET, or a POST if `body` is given. A refused token opens the sign-in form.
 * @param {string} path
 * @param {number} timeoutMs
 * @param {object} [body]
 * @param {string} [clusterId] The cluster from which the positions in `body` come.
 * @returns {Promise<string>}
 */
export async function fetchText(path, timeoutMs, body, clusterId) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: {
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(clusterId && { [CLUSTER_ID_HEADER]: clusterId }),
    },
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => throwNetworkError(error, timeoutMs));
  latestClusterId = response.headers.get(CLUSTER_ID_HEADER) ?? latestClusterId;
  if (response.ok) return response.text().catch((error) => throwNetworkError(error, timeoutMs));
  const failure = await response.json().catch(() => undefined);
  const message = failure?.error?.message ?? `HTTP status ${response.status}`;
  if (response.status === 401 || (response.status === 403 && token)) showSignIn(token ? message : "");
  throw new Error(message);
}

/** @param {Error} error @param {number} timeoutMs @returns {never} */
function throwNetworkError(error, timeoutMs) {
  throw new Error(error instanceof TypeError ? "the connection failed" : `no answer within ${timeoutMs / 1000} s`);
}

/** @param {string} message */
function showSignIn(message) {
  // A request that starts after the removal of a refused token has none, and so no reason to show.
  if (isSignInRequired()) return;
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

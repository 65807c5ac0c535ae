import { getElement, getInput } from "./dom.js";

const TOKEN_STORAGE_KEY = "tagstore-token";
const CLUSTER_ID_HEADER = "Tagstore-Cluster-Id";

/** The console shows the current history, so its positions belong to the cluster of the latest response. */
let clusterId = "";

/**
 * Sends a GET, or a POST if `body` is given. A refused token opens the sign-in form.
 * @param {string} path
 * @param {number} timeoutMs
 * @param {object} [body]
 * @returns {Promise<string>}
 */
export async function fetchText(path, timeoutMs, body) {
  if (body && !clusterId) await fetchText("v1/head", timeoutMs);
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { ...(token && { Authorization: `Bearer ${token}` }), ...(body && { [CLUSTER_ID_HEADER]: clusterId }) },
    cache: "no-store",
    signal: AbortSignal.timeout(timeoutMs),
  }).catch((error) => throwNetworkError(error, timeoutMs));
  clusterId = response.headers.get(CLUSTER_ID_HEADER) ?? clusterId;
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

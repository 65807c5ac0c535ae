import { TagstoreError } from "./error.js";
import type { ClientOptions } from "./types.js";
import { checkFields } from "./validation.js";

/** Outlasts the 3 s after which a gateway refuses a call, whose outcome would otherwise stay unknown. */
const DEFAULT_ATTEMPT_TIMEOUT_MS = 3_250;

/** setTimeout treats a longer delay as 1 ms. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export type ResolvedOptions = Required<Omit<ClientOptions, "fetch" | "openTelemetry">> & ClientOptions;

/** Validates `options` and applies the defaults. */
export function resolveOptions(options: ClientOptions): ResolvedOptions {
  checkFields("the client's options", options, {
    endpoints: true,
    token: true,
    clusterId: true,
    attemptTimeoutMs: true,
    retryTimeoutMs: true,
    subscriptionIdleTimeoutMs: true,
    fetch: true,
    openTelemetry: true,
  });
  if (!Array.isArray(options.endpoints) || options.endpoints.length === 0) {
    throw new TagstoreError("invalid_argument", "endpoints must be an array of at least one URL");
  }
  if (options.openTelemetry && typeof options.openTelemetry.trace?.getActiveSpan !== "function") {
    throw new TagstoreError("invalid_argument", "openTelemetry must be the module @opentelemetry/api");
  }
  return {
    endpoints: options.endpoints.map(parseEndpoint),
    token: parseHeaderValue("token", options.token),
    // An ID that a program has taken from a cursor ends with the signature of that cursor's query.
    clusterId: parseHeaderValue("clusterId", options.clusterId).replace(/(?<=.)~.*/, ""),
    attemptTimeoutMs: checkTimeout("attemptTimeoutMs", options.attemptTimeoutMs ?? DEFAULT_ATTEMPT_TIMEOUT_MS, 1),
    retryTimeoutMs: checkTimeout("retryTimeoutMs", options.retryTimeoutMs ?? 10_000, 0),
    subscriptionIdleTimeoutMs: checkTimeout(
      "subscriptionIdleTimeoutMs",
      options.subscriptionIdleTimeoutMs ?? 10_000,
      1,
    ),
    fetch: options.fetch,
    openTelemetry: options.openTelemetry,
  };
}

function parseHeaderValue(name: string, value?: string): string {
  const trimmed = value?.trim() ?? "";
  if (!/[^ -~]/.test(trimmed)) return trimmed;
  throw new TagstoreError("invalid_argument", `${name} must consist of printable ASCII characters`);
}

function parseEndpoint(endpoint: string): string {
  if (!/^\s*https?:\/\//i.test(endpoint) || !URL.canParse(endpoint)) {
    throw new TagstoreError("invalid_argument", `endpoint "${endpoint}" is not an http:// or https:// URL`);
  }
  const { origin, pathname } = new URL(endpoint);
  return origin + pathname.replace(/\/$/, "");
}

function checkTimeout(name: string, value: number, minimum: number): number {
  if (value >= minimum && value <= MAX_TIMEOUT_MS) return value;
  throw new TagstoreError("invalid_argument", `${name} is ${value}; expected ${minimum} to ${MAX_TIMEOUT_MS}`);
}

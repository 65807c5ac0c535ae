import { addAbortListener, isAbortReason, removeAbortListener } from "./abort.js";
import { waitForRetry, waitForSettlement } from "./backoff.js";
import { Batcher } from "./batcher.js";
import { CallLimiter, type ResendWaiter } from "./call_limiter.js";
import { EndpointRefusals, EndpointSelector, isGatewayAnswer, type EndpointHealth } from "./endpoints.js";
import { formatCause, HttpStatusError, isEndpointRefusal, isTransient, parseError, TagstoreError } from "./error.js";
import { FenceTokens } from "./fence.js";
import { sendRequest, type HttpResponse } from "./http.js";
import { parseJSON } from "./json.js";
import type { ResolvedOptions } from "./options.js";
import { startLine, traceSend } from "./tracing.js";
import type { CallOptions } from "./types.js";

const CLUSTER_ID_HEADER = "Tagstore-Cluster-Id";
const CALL_SCOPE_HEADER = "Tagstore-Call-Scope";
const FENCE_TOKEN_HEADER = "Tagstore-Fence-Token";
const MAX_QUOTED_BODY_LENGTH = 200;
const LIVENESS_PATH = "/healthz";
const READINESS_PATH = "/readyz";
/**
 * The kernel hides the progress of an upload. One may therefore outlast the attempt timeout while its endpoint answers
 * other requests, down to this rate and up to the gateway's own timeout. Behind a proxy, another node may give those answers.
 */
const MIN_UPLOAD_LENGTH_PER_MS = 64;
const MAX_UPLOAD_MS = 60_000;
/** The longest delay of setTimeout. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/**
 * A running call has a permit per PERMIT_LENGTH of its body. The rest of a burst waits in the process,
 * where a failure is definite. Sent at once, it would time out in the sockets' queues with unknown outcomes.
 */
const MAX_PERMIT_COUNT = 4096;
const PERMIT_LENGTH = 4096;
/** The system calls whose failure, in Node.js, proves that no request byte was sent. */
const CONNECT_SYSTEM_CALLS: unknown[] = ["connect", "getaddrinfo"];

/** The cause of a send's error after the attempt timeout. */
class AttemptTimeoutError extends Error {}

/** An HTTP request. By default it is a POST if it has a body. */
export interface Call extends CallOptions {
  path: string;
  body?: string;
  method?: "GET" | "POST" | "DELETE";
  /** The name of the call in a batch, if it may be part of one. */
  operation?: "append" | "check" | "read" | "count";
  /** True if a send without an answer may have committed. */
  isAppend?: boolean;
  /** Exempts the call from the attempt timeout for as long as its endpoint answers other requests. */
  isLong?: boolean;
  /** Receives the error of every failed send. */
  onFailure?: (error: unknown) => void;
  /** The W3C trace context of one send. */
  traceparent?: string;
  /** Is set if the call has the permit of a command, and so needs no other. */
  waitForResend?: ResendWaiter;
}

/** Sends calls with timeouts, resends and failover. */
export class Transport {
  readonly endpoints: EndpointSelector;
  /** The cluster that executes all of the client's calls, or "" before the first answer. */
  clusterId: string;
  readonly fenceTokens: FenceTokens;
  /** One per endpoint. */
  readonly #batchers: Batcher[];
  readonly #appends: CallLimiter;
  readonly #reads: CallLimiter;

  constructor(readonly options: ResolvedOptions) {
    this.clusterId = options.clusterId;
    this.endpoints = new EndpointSelector(options.endpoints.length);
    this.fenceTokens = new FenceTokens(Math.max(options.attemptTimeoutMs, options.retryTimeoutMs));
    this.#appends = new CallLimiter(MAX_PERMIT_COUNT, options);
    this.#reads = new CallLimiter(MAX_PERMIT_COUNT, options);
    this.#batchers = options.endpoints.map((_, index) => this.createBatcher(index, () => "/v1/batch"));
  }

  /** Gives `bounds`, the client's copy of a part of a request, the configured cluster ID unless it has one. */
  nameHistory(bounds: { clusterId?: string } | undefined): void {
    if (bounds && this.options.clusterId) bounds.clusterId ||= this.options.clusterId;
  }

  /** Returns a batcher for the endpoint at `index`. `getPath` runs at each send. */
  createBatcher(index: number, getPath: () => string): Batcher {
    return new Batcher((body, signal) =>
      this.streamResponse(index, { path: getPath(), body, signal, isAppend: true }, this.options.attemptTimeoutMs),
    );
  }

  /** Resends `call` until a result, a final error, an abort, or the retry timeout. */
  executeCall<Result>(call: Call): Promise<Result> {
    const send = (index: number) =>
      traceSend(this.options.openTelemetry, call.operation ?? call.path.split("/")[2]!, (traceparent) =>
        this.#sendCall(index, traceparent ? { ...call, traceparent } : call),
      ) as Promise<Result>;
    if (call.waitForResend) return this.repeatSend(call, send, call.waitForResend);
    const calls = call.isAppend ? this.#appends : this.#reads;
    const permitCount = Math.ceil((call.body?.length ?? 1) / PERMIT_LENGTH);
    return calls.runCall(call.signal, permitCount, (waitForResend) => this.repeatSend(call, send, waitForResend));
  }

  /** Is executeCall with a function that sends once to the endpoint at `index`. One that ignores `index` needs its own `endpoints`. */
  async repeatSend<Result>(
    call: Pick<Call, "signal" | "onFailure">,
    send: (index: number) => Promise<Result>,
    waitForResend?: ResendWaiter,
    endpoints = this.endpoints,
  ): Promise<Result> {
    const { attemptTimeoutMs, retryTimeoutMs } = this.options;
    let deadline = performance.now() + retryTimeoutMs;
    let refusals: EndpointRefusals | undefined;
    let lastAnswer: TagstoreError | undefined;
    call.signal?.throwIfAborted();
    if (this.endpoints.needsProbe) this.#startProbe();
    const initialIndex = endpoints.currentIndex;
    let index = initialIndex;
    try {
      for (let failureCount = 0; ; failureCount++) {
        call.signal?.throwIfAborted();
        const { currentIndex } = endpoints;
        let error: unknown;
        endpoints.startSend(index);
        try {
          const result = await send(index);
          endpoints.recordResult(index, currentIndex);
          return result;
        } catch (caught) {
          error = caught;
        } finally {
          endpoints.endSend(index);
        }
        call.onFailure?.(error);
        if (!isTransient(error) && !isEndpointRefusal(error)) {
          if (!isAbortReason(error, call.signal)) endpoints.recordResult(index, currentIndex);
          throw error;
        }
        call.signal?.throwIfAborted();
        endpoints.recordFailure(index, error);
        if ((refusals ??= new EndpointRefusals(this.options.endpoints.length)).recordFailure(index, error)) throw error;
        if (isGatewayAnswer(error)) lastAnswer = error;
        // The caller may have blocked the thread before the first send, as the loop of a burst does.
        if (failureCount === 0) deadline = Math.max(deadline, performance.now() - attemptTimeoutMs + retryTimeoutMs);
        if (performance.now() + (error.retryAfterMs ?? 0) >= deadline)
          throw (isEndpointRefusal(error) && lastAnswer) || error;
        await waitForResend?.(error);
        await waitForRetry(failureCount, error.retryAfterMs, call.signal);
        // A gateway that has fenced the key reaches the cluster.
        if (!error.hasFencedKey) index = endpoints.selectForResend(index, currentIndex);
      }
    } catch (error) {
      // An aborted resend has found no better endpoint up to `index`, even if those are ready.
      if (call.signal?.aborted) endpoints.requestProbe(initialIndex, lastAnswer ? index : undefined);
      else if (isTransient(error)) endpoints.requestProbe(initialIndex, initialIndex);
      throw error;
    }
  }

  /** The probe keeps the process alive, so only a further call starts it. No caller can abort it. */
  #startProbe(): void {
    const signal = AbortSignal.timeout(Math.min(Math.ceil(2 * this.options.attemptTimeoutMs), MAX_TIMEOUT_MS));
    void this.endpoints.runProbe((index) => this.#getHealth(index, signal));
  }

  /** `head` shows that the endpoint accepts the client and reaches the sequencer, and readiness that it reaches storage. */
  async #getHealth(index: number, signal: AbortSignal): Promise<EndpointHealth> {
    const getError = (path: string) =>
      this.fetchJSON(index, { path, signal }).then(
        () => undefined,
        (error: unknown) => error as TagstoreError,
      );
    const headError = await getError("/v1/head");
    // The token may only append.
    if (headError && headError.code !== "permission_denied") return "failed";
    const readinessError = await getError(READINESS_PATH);
    if (!readinessError) return "ready";
    // A proxy need not forward this path, so only a timeout or a gateway's own error counts.
    const isTimeout = signal.aborted || readinessError.cause instanceof AttemptTimeoutError;
    if (!isTimeout && !(isGatewayAnswer(readinessError) && isTransient(readinessError))) return "ready";
    return headError ? "failed" : "unready";
  }

  #sendCall(index: number, call: Call): Promise<unknown> {
    const { operation, body, signal, isAppend } = call;
    if (call.isLong) return this.#sendLongCall(index, call);
    const sendAlone = () => this.fetchJSON(index, call);
    if (!operation) return sendAlone();
    return this.#batchers[index]!.sendCall({
      line: `${startLine(call.traceparent)}"${operation}":${body}}`,
      signal,
      isAppend,
      sendAlone,
    });
  }

  /** Waits for the response for as long as the endpoint answers other requests, with any status. */
  async #sendLongCall(index: number, call: Call): Promise<unknown> {
    call.signal?.throwIfAborted();
    const { attemptTimeoutMs } = this.options;
    const controller = new AbortController();
    const { signal } = controller;
    const abortCall = () => controller.abort(call.signal?.reason);
    const watchEndpoint = async () => {
      while ((await waitForSettlement(undefined, attemptTimeoutMs, signal), !signal.aborted)) {
        const cause = await this.#probeEndpoint(index, signal);
        if (cause) controller.abort(cause);
      }
    };
    addAbortListener(call.signal, abortCall);
    void watchEndpoint();
    try {
      return await this.fetchJSON(index, { ...call, signal });
    } finally {
      removeAbortListener(call.signal, abortCall);
      controller.abort();
    }
  }

  /** Returns the cause unless the endpoint answers, with any status. */
  async #probeEndpoint(index: number, signal: AbortSignal): Promise<unknown> {
    try {
      for await (const _ of this.streamResponse(index, { path: LIVENESS_PATH, signal }, this.options.attemptTimeoutMs));
    } catch (error) {
      const { cause } = error as TagstoreError;
      if (!(cause instanceof HttpStatusError)) return cause;
    }
    return undefined;
  }

  /** Sends `call` once, in a request of its own. */
  async fetchJSON<Result>(index: number, call: Call): Promise<Result> {
    call.signal?.throwIfAborted();
    let body = "";
    const timeoutMs = call.isLong ? MAX_TIMEOUT_MS : this.options.attemptTimeoutMs;
    for await (const chunk of this.streamResponse(index, call, timeoutMs)) body += chunk;
    try {
      return parseJSON(body);
    } catch (error) {
      throw this.#buildSendError(index, call.isAppend, error);
    }
  }

  /**
   * Sends `call` once and yields the text of a successful response. `timeoutMs` bounds each wait for
   * the network, so neither a long response nor a slow consumer causes a timeout.
   */
  async *streamResponse(index: number, call: Call, timeoutMs: number): AsyncGenerator<string, void> {
    const controller = new AbortController();
    const abortRequest = () => controller.abort(call.signal?.reason);
    const applyTimeout = <Value>(pending: Promise<Value>, uploadMs = 0) => {
      let timer: ReturnType<typeof setTimeout>;
      let probeTimer: typeof timer | undefined;
      const startPeriod = () => {
        let isAlive = false;
        // The answer must arrive within the period, so a paused endpoint takes no longer to detect.
        const probeEndpoint = async () => (isAlive = !(await this.#probeEndpoint(index, controller.signal)));
        if ((uploadMs -= timeoutMs) > 0) probeTimer = setTimeout(probeEndpoint, timeoutMs / 4);
        const buildError = () => new AttemptTimeoutError(`no response within ${timeoutMs} ms`);
        timer = setTimeout(() => (isAlive ? startPeriod() : controller.abort(buildError())), timeoutMs);
      };
      startPeriod();
      return pending.finally(() => (clearTimeout(timer), clearTimeout(probeTimer)));
    };
    addAbortListener(call.signal, abortRequest);
    let isComplete = false;
    let isConnected = false;
    let refusal: TagstoreError | undefined;
    try {
      const uploadMs = Math.min((call.body?.length ?? 0) / MIN_UPLOAD_LENGTH_PER_MS, MAX_UPLOAD_MS);
      const response = await applyTimeout(this.#sendRequest(index, call, controller.signal), uploadMs);
      isConnected = true;
      this.#pinClusterId(response);
      this.fenceTokens.recordCallScope(response.getHeader(CALL_SCOPE_HEADER));
      // Another cluster's token would be a position of another history.
      if (response.getHeader(CLUSTER_ID_HEADER) === this.clusterId)
        this.fenceTokens.recordToken(response.getHeader(FENCE_TOKEN_HEADER));
      let errorBody = "";
      while (!isComplete) {
        const text = await applyTimeout(response.readText());
        controller.signal.throwIfAborted();
        if (text === undefined) isComplete = true;
        else if (response.status < 300) yield text;
        else errorBody += text;
      }
      if (response.status < 300) return;
      refusal = parseError(errorBody);
      throw new HttpStatusError(response.status, errorBody.slice(0, MAX_QUOTED_BODY_LENGTH));
    } catch (error) {
      // Only the response tells the outcome. An abort reason or an error of `fetch` may be that of another call.
      if (refusal) throw refusal;
      if (controller.signal.aborted) throw this.#buildSendError(index, call.isAppend, controller.signal.reason);
      const cause = (error instanceof Error && error.cause) || error;
      const isUnsent = !isConnected && !(error instanceof TagstoreError) && isConnectFailure(cause);
      throw this.#buildSendError(index, call.isAppend && !isUnsent, cause);
    } finally {
      removeAbortListener(call.signal, abortRequest);
      if (!isComplete) abortRequest(); // Closes the connection when the consumer stops early.
    }
  }

  /** Fails only for a request without the cluster ID, since the server checks the others. */
  #pinClusterId({ status, getHeader }: HttpResponse): void {
    const actual = getHeader(CLUSTER_ID_HEADER);
    this.clusterId ||= actual ?? "";
    if (status < 300 && actual && actual !== this.clusterId) {
      throw new Error(`cluster "${actual}" executed the request; expected cluster "${this.clusterId}"`);
    }
  }

  #sendRequest(index: number, { path, body, method, traceparent }: Call, signal: AbortSignal): Promise<HttpResponse> {
    const { endpoints, token } = this.options;
    const headers = {
      ...(body && { "Content-Type": "application/json" }),
      // A cache could give the response to a GET to several clients.
      ...(body && this.fenceTokens.needsCallScope && { [CALL_SCOPE_HEADER]: "new" }),
      ...(traceparent && { traceparent }),
      ...(token && { Authorization: `Bearer ${token}` }),
      ...(this.clusterId && { [CLUSTER_ID_HEADER]: this.clusterId }),
    };
    method ??= body ? "POST" : "GET";
    return sendRequest({ url: endpoints[index] + path, method, headers, body, signal }, this.options.fetch);
  }

  #buildSendError(index: number, mayCommit: boolean | undefined, cause: unknown): TagstoreError {
    const message = `${this.options.endpoints[index]}: ${formatCause(cause)}`;
    return new TagstoreError(mayCommit ? "outcome_unknown" : "unavailable", message, { cause });
  }
}

/** A host name with several addresses fails with one error per address. */
function isConnectFailure(error: unknown): boolean {
  if (error instanceof AggregateError) return error.errors.length > 0 && error.errors.every(isConnectFailure);
  return error instanceof Error && "syscall" in error && CONNECT_SYSTEM_CALLS.includes(error.syscall);
}

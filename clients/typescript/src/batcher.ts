import { addAbortListener, removeAbortListener } from "./abort.js";
import { convertError, formatCause, TagstoreError } from "./error.js";
import { parseLines } from "./lines.js";

/** The server's limit. */
const MAX_CALL_COUNT = 1024;
/** A batch ends at this length. With a last line of at most MAX_LINE_LENGTH, its UTF-8 fits a proxy's usual limit of 1 MiB. */
export const FULL_BATCH_LENGTH = 256 << 10;
const MAX_LINE_LENGTH = 64 << 10;
/** Sends are 2 ms apart per unanswered batch, up to this interval. A request costs far more CPU than a call in it. */
const MAX_INTERVAL_MS = 10;

/** One send of a call. */
export interface BatchedCall {
  line: string;
  signal?: AbortSignal;
  /** True if a send without an answer may have committed. */
  isAppend?: boolean;
  /** Sends the call in a request of its own, if it has such a route. */
  sendAlone?: () => Promise<unknown>;
}

interface PendingCall {
  call: BatchedCall;
  resolve(result: unknown): void;
  reject(error: unknown): void;
}

interface Answer {
  index: number;
  result?: unknown;
  error?: object;
  tooLarge?: true;
}

/** Sends one request with `body` and yields the text of its response. It reports failures as for an append. */
export type BatchSender = (body: string, signal: AbortSignal) => AsyncIterable<string>;

/**
 * Combines concurrent calls into requests of newline-delimited JSON. A call never waits for
 * the answer to another one, and is sent without delay when no request is unanswered.
 */
export class Batcher {
  #queue: PendingCall[] = [];
  #unansweredCount = 0;
  #sendTime = 0;

  constructor(private readonly sendBody: BatchSender) {}

  /** Sends `call` once. */
  sendCall(call: BatchedCall): Promise<unknown> {
    return new Promise((resolve, reject) => {
      if (call.line.length > MAX_LINE_LENGTH) return void this.#sendBatch([{ call, resolve, reject }]);
      if (this.#queue.push({ call, resolve, reject }) > 1) return;
      const delayMs = this.#sendTime + Math.min(2 * this.#unansweredCount, MAX_INTERVAL_MS) - performance.now();
      if (delayMs > 0) setTimeout(() => this.#flushQueue(), delayMs);
      else queueMicrotask(() => this.#flushQueue());
    });
  }

  #flushQueue(): void {
    const batches: PendingCall[][] = [];
    let length = Infinity;
    for (const pending of this.#queue.splice(0)) {
      const { line, signal } = pending.call;
      if (signal?.aborted) {
        pending.reject(signal.reason);
        continue;
      }
      if (length >= FULL_BATCH_LENGTH || batches.at(-1)!.length === MAX_CALL_COUNT) {
        batches.push([]);
        length = 0;
      }
      batches.at(-1)!.push(pending);
      length += line.length;
    }
    for (const batch of batches) {
      this.#unansweredCount++;
      void this.#sendBatch(batch).finally(() => this.#unansweredCount--);
    }
    this.#sendTime = performance.now();
  }

  async #sendBatch(batch: PendingCall[]): Promise<void> {
    const { call, resolve, reject } = batch[0]!;
    if (batch.length === 1 && call.sendAlone) return call.sendAlone().then(resolve, reject);
    const unanswered = new Map(batch.entries());
    const request = new AbortController();
    const stopWatching = watchSignals(unanswered, request);
    let failure: unknown;
    try {
      const body = batch.map(({ call }) => call.line).join("\n");
      for await (const answers of parseLines<Answer>(this.sendBody(body, request.signal))) {
        for (const answer of answers) {
          const pending = unanswered.get(answer.index);
          if (unanswered.delete(answer.index)) deliverAnswer(pending!, answer);
        }
      }
    } catch (error) {
      failure = error;
    }
    stopWatching();
    for (const pending of unanswered.values()) failCall(pending, failure ?? "the response ended without an answer");
  }
}

/** Fails the calls whose signal aborts, and ends `request` with the last of them. Returns a function that stops it. */
function watchSignals(unanswered: Map<number, PendingCall>, request: AbortController): () => void {
  const signals = new Set([...unanswered.values()].map(({ call }) => call.signal));
  const failAbortedCalls = () => {
    for (const [index, pending] of unanswered) {
      const { signal } = pending.call;
      if (signal?.aborted && unanswered.delete(index))
        pending.reject(buildUnansweredError(pending.call, signal.reason));
    }
    if (unanswered.size === 0) request.abort();
  };
  for (const signal of signals) addAbortListener(signal, failAbortedCalls);
  return () => signals.forEach((signal) => removeAbortListener(signal, failAbortedCalls));
}

function deliverAnswer({ call, resolve, reject }: PendingCall, { result, error, tooLarge }: Answer): void {
  if (result) resolve(result);
  else if (tooLarge && call.sendAlone) resolve(call.sendAlone());
  else reject(convertError(error) ?? buildUnansweredError(call, `the answer is ${JSON.stringify(error)}`));
}

/** Applies the failure of a whole request to one of its calls. */
function failCall({ call, reject }: PendingCall, failure: unknown): void {
  if (failure instanceof TagstoreError && (call.isAppend || failure.code !== "outcome_unknown")) {
    reject(failure);
  } else {
    reject(buildUnansweredError(call, failure instanceof TagstoreError ? (failure.cause ?? failure) : failure));
  }
}

function buildUnansweredError({ isAppend }: BatchedCall, cause: unknown): TagstoreError {
  return new TagstoreError(isAppend ? "outcome_unknown" : "unavailable", formatCause(cause), { cause });
}

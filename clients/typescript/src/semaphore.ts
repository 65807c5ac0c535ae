import { addAbortListener, removeAbortListener } from "./abort.js";
import { TagstoreError } from "./error.js";
import type { ClientOptions } from "./types.js";

/** After this many late waiters, the event loop runs. Failing all at once would block it until the running calls time out. */
const MAX_SKIPPED_COUNT = 1024;

interface Waiter {
  permitCount: number;
  /** Reports false if the waiter no longer takes its permits. */
  grantPermits(): boolean;
  next?: Waiter;
}

/** Bounds the running calls. Further ones wait in order. A call starts as soon as any permit is free. */
export class Semaphore {
  #usedCount = 0;
  #first?: Waiter;
  #last?: Waiter;
  /** All late waiters of one release share it. That saves a stack trace for each. */
  #timeoutError?: TagstoreError;

  constructor(
    private readonly maxPermitCount: number,
    private readonly options: Pick<Required<ClientOptions>, "attemptTimeoutMs" | "retryTimeoutMs">,
  ) {}

  /** Takes permits, at once if it returns nothing. Permits that come after both timeouts give `overloaded`. */
  acquire(signal?: AbortSignal, permitCount = 1): Promise<void> | undefined {
    signal?.throwIfAborted();
    if (this.#usedCount < this.maxPermitCount) return void (this.#usedCount += permitCount);
    const timeoutMs = Math.max(this.options.attemptTimeoutMs, this.options.retryTimeoutMs);
    const deadline = performance.now() + timeoutMs;
    return new Promise((resolve, reject) => {
      const abortWait = () => reject(signal?.reason);
      addAbortListener(signal, abortWait);
      const grantPermits = () => {
        removeAbortListener(signal, abortWait);
        const isLate = performance.now() > deadline;
        if (!isLate) resolve();
        else
          reject(
            (this.#timeoutError ??= new TagstoreError(
              "overloaded",
              `the call was not sent within ${timeoutMs} ms, because earlier ones were unanswered`,
            )),
          );
        return !isLate && !signal?.aborted;
      };
      const waiter = { permitCount, grantPermits };
      this.#last = this.#first ? (this.#last!.next = waiter) : (this.#first = waiter);
    });
  }

  release(permitCount = 1): void {
    this.#usedCount -= permitCount;
    let skippedCount = 0;
    for (let waiter = this.#first; waiter && this.#usedCount < this.maxPermitCount; waiter = this.#first) {
      this.#first = waiter.next;
      if (waiter.grantPermits()) this.#usedCount += waiter.permitCount;
      else if (++skippedCount === MAX_SKIPPED_COUNT) {
        // Holding all permits keeps other releases from continuing before the timer.
        this.#usedCount += this.maxPermitCount;
        setTimeout(() => this.release(this.maxPermitCount));
      }
    }
    this.#timeoutError = undefined;
  }
}

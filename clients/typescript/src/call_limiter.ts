import { hasCode, type TagstoreError } from "./error.js";
import type { ResolvedOptions } from "./options.js";
import { Semaphore } from "./semaphore.js";

/** Takes the transient error of a call's last send. Resolves when the call may be resent, or rejects with `error`. */
export type ResendWaiter = (error: TagstoreError) => Promise<void>;

/**
 * Bounds the running calls. A call that the cluster refuses as unavailable continues under a second
 * semaphore, since it may need a partition without a quorum that the calls behind it do not need.
 */
export class CallLimiter {
  readonly #newCalls: Semaphore;
  readonly #unavailableCalls: Semaphore;

  constructor(maxPermitCount: number, options: ResolvedOptions) {
    this.#newCalls = new Semaphore(maxPermitCount, options);
    this.#unavailableCalls = new Semaphore(maxPermitCount, options);
  }

  /** Runs `sendRepeatedly` with `permitCount` permits. */
  async runCall<Result>(
    signal: AbortSignal | undefined,
    permitCount: number,
    sendRepeatedly: (waitForResend: ResendWaiter) => Promise<Result>,
  ): Promise<Result> {
    const permits = this.#newCalls.acquire(signal, permitCount);
    if (permits) await permits;
    let heldSemaphore: Semaphore | undefined = this.#newCalls;
    let isInDoubt = false;
    const waitForResend: ResendWaiter = async (error) => {
      // A call that may have committed keeps its permits, to learn its outcome before a burst behind it is sent.
      isInDoubt ||= error.code === "outcome_unknown";
      // An error with a cause is that of a connection, which all calls need.
      const isRefused = hasCode(error, "unavailable") && error.cause === undefined;
      if (!isRefused || isInDoubt || heldSemaphore !== this.#newCalls) return;
      heldSemaphore = undefined;
      this.#newCalls.release(permitCount);
      await this.#unavailableCalls.acquire(signal, permitCount)?.catch(() => {
        signal?.throwIfAborted();
        throw error;
      });
      heldSemaphore = this.#unavailableCalls;
    };
    try {
      return await sendRepeatedly(waitForResend);
    } finally {
      heldSemaphore?.release(permitCount);
    }
  }
}

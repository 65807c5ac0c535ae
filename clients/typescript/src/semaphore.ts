import { TagstoreError } from "./error.js";

interface Waiter {
  /** Reports false if the waiter no longer takes a permit. */
  grantPermit(): boolean;
  next?: Waiter;
}

/** Bounds the number of running calls. Further ones wait in order. */
export class Semaphore {
  #usedCount = 0;
  #first?: Waiter;
  #last?: Waiter;
  #onIdle?: () => void;

  constructor(
    private readonly permitCount: number,
    private readonly timeoutMs: number,
  ) {}

  /** Takes a permit, at once if it returns nothing. A permit that comes after the timeout gives `overloaded`. */
  acquire(signal?: AbortSignal): Promise<void> | undefined {
    signal?.throwIfAborted();
    if (this.#usedCount < this.permitCount) return void this.#usedCount++;
    const deadline = performance.now() + this.timeoutMs;
    return new Promise((resolve, reject) => {
      const abortWait = () => reject(signal?.reason);
      signal?.addEventListener("abort", abortWait);
      const grantPermit = () => {
        signal?.removeEventListener("abort", abortWait);
        const isLate = performance.now() > deadline;
        if (isLate) reject(new TagstoreError("overloaded", `${this.permitCount} earlier commands were unanswered`));
        else resolve();
        return !isLate && !signal?.aborted;
      };
      const waiter = { grantPermit };
      this.#last = this.#first ? (this.#last!.next = waiter) : (this.#first = waiter);
    });
  }

  release(): void {
    for (let waiter = this.#first; waiter; waiter = this.#first) {
      this.#first = waiter.next;
      if (waiter.grantPermit()) return;
    }
    if (--this.#usedCount === 0) this.#onIdle?.();
  }

  /** Resolves when no call runs or waits. It has one caller. */
  async waitUntilIdle(): Promise<void> {
    if (this.#usedCount > 0) await new Promise<void>((resolve) => (this.#onIdle = resolve));
  }
}

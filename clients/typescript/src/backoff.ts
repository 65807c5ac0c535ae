import { addAbortListener, removeAbortListener } from "./abort.js";

const INITIAL_DELAY_MS = 5;
const MAX_DELAY_MS = 500;

/** Waits `minimumMs` plus a random delay that grows with `failureCount`. An abort of `signal` ends the wait. */
export async function waitForRetry(failureCount: number, minimumMs = 0, signal?: AbortSignal): Promise<void> {
  const delayMs = minimumMs + Math.random() * Math.min(MAX_DELAY_MS, INITIAL_DELAY_MS * 2 ** failureCount);
  await waitForSettlement(undefined, delayMs, signal);
}

/** Reports whether `pending`, which must not reject, has settled before `timeoutMs` and before an abort of `signal`. */
export function waitForSettlement(
  pending: Promise<void> | undefined,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<boolean> {
  return new Promise((resolve) => {
    const endWait = (isSettled = false) => {
      clearTimeout(timer);
      removeAbortListener(signal, endWait);
      resolve(isSettled);
    };
    const timer = setTimeout(endWait, signal?.aborted ? 0 : timeoutMs);
    addAbortListener(signal, endWait);
    void pending?.then(() => endWait(true));
  });
}

import { addAbortListener, removeAbortListener } from "./abort.js";

const INITIAL_DELAY_MS = 5;
const MAX_DELAY_MS = 500;

/** Waits `minimumMs` plus a random delay that grows with `failureCount`. An abort of `signal` ends the wait. */
export function waitForRetry(failureCount: number, minimumMs = 0, signal?: AbortSignal): Promise<void> {
  const delayMs = minimumMs + Math.random() * Math.min(MAX_DELAY_MS, INITIAL_DELAY_MS * 2 ** failureCount);
  return new Promise((resolve) => {
    const endWait = () => {
      clearTimeout(timer);
      removeAbortListener(signal, endWait);
      resolve();
    };
    const timer = setTimeout(endWait, signal?.aborted ? 0 : delayMs);
    addAbortListener(signal, endWait);
  });
}

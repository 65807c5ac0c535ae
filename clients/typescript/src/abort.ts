/** Node.js needs linear time to add or remove a listener, so all calls that share a signal share one. */
const listenersBySignal = new WeakMap<AbortSignal, Set<() => void>>();

function notifyListeners(this: AbortSignal): void {
  for (const listener of listenersBySignal.get(this)!) listener();
}

/** Calls `listener` at a future abort of `signal`, unless removeAbortListener comes first. */
export function addAbortListener(signal: AbortSignal | undefined, listener: () => void): void {
  if (!signal) return;
  const listeners = listenersBySignal.get(signal) ?? new Set();
  if (listeners.size === 0) signal.addEventListener("abort", notifyListeners, { once: true });
  listenersBySignal.set(signal, listeners.add(listener));
}

export function removeAbortListener(signal: AbortSignal | undefined, listener: () => void): void {
  const listeners = signal && listenersBySignal.get(signal);
  if (listeners?.delete(listener) && listeners.size === 0) signal!.removeEventListener("abort", notifyListeners);
}

/** Reports whether `error` is the reason of `signal`. That may be any value, such as the refusal of another call. */
export function isAbortReason(error: unknown, signal: AbortSignal | undefined): boolean {
  return !!signal?.aborted && Object.is(error, signal.reason);
}

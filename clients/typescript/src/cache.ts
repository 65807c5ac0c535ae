import { importBuiltin } from "./builtin.js";

/** A state can be far larger than its events, so idle ones are also dropped beyond this part of the heap's limit. */
const MAX_HEAP_FRACTION = 0.5;

let getHeapStatistics: (() => { used_heap_size: number; heap_size_limit: number }) | undefined;
let heapStatisticsImport: Promise<unknown> | undefined;

/** Is false in other runtimes than Node.js, and until its first call has loaded node:v8. */
export function isHeapFull(): boolean {
  heapStatisticsImport ??= importBuiltin("v8").then(
    (v8) => (getHeapStatistics = v8.getHeapStatistics),
    () => {},
  );
  const heap = getHeapStatistics?.();
  return !!heap && heap.used_heap_size > MAX_HEAP_FRACTION * heap.heap_size_limit;
}

/** A map that drops values which were not used recently, beyond a total size. */
export class Cache<Value> {
  readonly #entries = new Map<string, { value: Value; size: number; isUsed: boolean }>();
  #size = 0;

  constructor(private readonly maxSize: number) {}

  findValue(key: string): Value | undefined {
    const entry = this.#entries.get(key);
    if (entry) entry.isUsed = true;
    return entry?.value;
  }

  setValue(key: string, value: Value, size = 1): void {
    this.#size += size - (this.#entries.get(key)?.size ?? 0);
    this.#entries.set(key, { value, size, isUsed: this.#entries.has(key) });
    if (this.#size > this.maxSize) this.dropValues();
  }

  /** Drops a quarter of the size, or more to meet maxSize. A value that was used since the last call goes last. */
  dropValues(): void {
    const maxSize = 0.75 * Math.min(this.#size, this.maxSize);
    for (const [key, entry] of this.#entries) {
      if (this.#size <= maxSize) return;
      this.#entries.delete(key);
      if (entry.isUsed) this.#entries.set(key, { ...entry, isUsed: false });
      else this.#size -= entry.size;
    }
  }
}

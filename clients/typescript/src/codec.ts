import { TagstoreError } from "./error.js";
import type { Event, SequencedEvent } from "./types.js";

/** An event in a response. */
export type WireEvent = SequencedEvent & { dataBase64?: string };

/** Bounds the argument count of String.fromCharCode. */
const BASE64_CHUNK_BYTES = 8192;

const LOSSY_CLASSES = [Map, Set, RegExp, Promise, ArrayBuffer];

/** Serializes a request, or throws `invalid_argument`. */
export function encodeJSON(request: object): string {
  try {
    // A replacer is slow, and has nothing to refuse unless a null, an empty object or an object with indexes was written.
    const text = JSON.stringify(request);
    return /null|{}|{"0":/.test(text) ? JSON.stringify(request, refuseLossyValue) : text;
  } catch (cause) {
    throw new TagstoreError("invalid_argument", `the request is not serializable as JSON: ${cause}`, { cause });
  }
}

/** JSON.stringify would write null or {}, which changes event data and turns a limit's bound off. */
function refuseLossyValue(key: string, value: unknown): unknown {
  if (typeof value === "number" && !Number.isFinite(value))
    throw new RangeError(`"${key}" is ${value}; expected a finite number`);
  if (LOSSY_CLASSES.some((type) => value instanceof type) || ArrayBuffer.isView(value))
    throw new TypeError(`"${key}" is a ${value!.constructor.name}; expected a JSON value`);
  return value;
}

/** Moves binary `data` to `dataBase64`. */
export function encodeEvent(event: Event): object {
  checkQuantity(event);
  const { data, ...fields } = event;
  if (!(data instanceof Uint8Array)) return event;
  let binary = "";
  for (let offset = 0; offset < data.length; offset += BASE64_CHUNK_BYTES) {
    binary += String.fromCharCode(...data.subarray(offset, offset + BASE64_CHUNK_BYTES));
  }
  return { ...fields, dataBase64: btoa(binary) };
}

/** Moves `dataBase64` to binary `data`. The event is not validated against E. */
export function decodeEvent<E extends Event>({ dataBase64, ...event }: WireEvent): SequencedEvent<E> {
  if (dataBase64 !== undefined) {
    const binary = atob(dataBase64);
    event.data = new Uint8Array(binary.length).map((_, index) => binary.charCodeAt(index));
  }
  checkQuantity(event);
  return event as SequencedEvent<E>;
}

/** Refuses a quantity that a number cannot represent exactly. The store uses 64-bit integers. */
export function checkQuantity({ quantity }: { quantity?: number }): void {
  if (quantity !== undefined && !Number.isSafeInteger(quantity)) {
    throw new TagstoreError("invalid_argument", `quantity ${quantity} is not a safe JavaScript integer`);
  }
}

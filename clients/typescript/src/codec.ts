import { formatCause, TagstoreError } from "./error.js";
import { isJSONValue, isReadAsBigInt } from "./json.js";
import type { Event, SequencedEvent } from "./types.js";

/** An event in a response. */
export type WireEvent = SequencedEvent & { dataBase64?: string };

/** Bounds the argument count of String.fromCharCode. */
const BASE64_CHUNK_BYTES = 8192;

/** Has the parts of requests with a large number that the server reads as an integer, such as the bound of a limit. */
export const integerHolders = new WeakSet<object>();

/** Replaces a number until the text is complete. */
let numberMarker: string | undefined;

/** Serializes a request, or throws `invalid_argument`. parseJSON returns each number in it as the same number. */
export function encodeJSON(request: unknown): string {
  let hasMarkers = false;
  const replaceValue = function (this: object, key: string, value: unknown) {
    refuseLossyValue(key, value);
    if (typeof value !== "number" || !isReadAsBigInt(value) || integerHolders.has(this)) return value;
    hasMarkers = true;
    return (numberMarker ??= crypto.randomUUID()) + value;
  };
  try {
    // A replacer makes JSON.stringify several times slower.
    if (isJSONValue(request, Number.MAX_SAFE_INTEGER)) return JSON.stringify(request);
    const text = JSON.stringify(request, replaceValue);
    return hasMarkers ? text.replace(new RegExp(`"${numberMarker}(-?\\d+)"`, "g"), "$1.0") : text;
  } catch (cause) {
    const message = `the request is not serializable as JSON: ${formatCause(cause)}`;
    throw new TagstoreError("invalid_argument", message, { cause });
  }
}

/** Returns the text that defines the content of a command, or throws `invalid_argument`. */
export function encodeCommand(command: unknown): string {
  if (!isJSONValue(command)) throw new TagstoreError("invalid_argument", "the command is not a JSON value");
  return encodeJSON(command);
}

/** JSON.stringify would write null or omit fields, which changes event data and turns a limit's bound off. */
function refuseLossyValue(key: string, value: unknown): void {
  if (typeof value === "number" && !Number.isFinite(value))
    throw new RangeError(`"${key}" is ${value}; expected a finite number`);
  if (typeof value !== "object" || value === null || Array.isArray(value)) return;
  let prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype) return;
  if (value instanceof Promise || value instanceof Error)
    throw new TypeError(`"${key}" is a ${value.constructor.name}; expected a JSON value`);
  // The getters include the size of a Map or Set, and the length of a buffer.
  for (; prototype !== null; prototype = Object.getPrototypeOf(prototype)) {
    for (const name of Object.getOwnPropertyNames(prototype)) {
      const { get, enumerable, value: inherited } = Object.getOwnPropertyDescriptor(prototype, name)!;
      const isField = get ? name !== "__proto__" : enumerable && typeof inherited !== "function";
      if (isField && !Object.hasOwn(value, name))
        throw new TypeError(
          `"${key}" is a ${value.constructor?.name} with the inherited field "${name}"; expected a JSON value or a toJSON method`,
        );
    }
  }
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

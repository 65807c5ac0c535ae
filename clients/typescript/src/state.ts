// A gateway stores states as text. A state must come back indistinguishable, or a decision
// would depend on where its state had been. So what JSON would change is tagged or refused.

/** Starts the encoding of a state that is not plain JSON. */
const TAGGED_MARKER = "~";

/** The first element of an array is its tag. */
type Tagged = string | boolean | null | Tagged[];

/** Returns the text of `state`. Throws for a function, a symbol, a cycle or an instance of an application's class. */
export function encodeState(state: unknown): string {
  return isPlainJSON(state, true) ? JSON.stringify(state) : TAGGED_MARKER + JSON.stringify(addTags(state));
}

/** Returns a new copy of the state that `text` encodes. */
export function decodeState(text: string): unknown {
  return text.startsWith(TAGGED_MARKER) ? removeTags(JSON.parse(text.slice(1))) : JSON.parse(text);
}

/** Reports whether JSON preserves `value`. Unless `isExact`, it may drop undefined fields and the sign of 0. */
export function isPlainJSON(value: unknown, isExact: boolean): boolean {
  if (typeof value === "number") return Number.isFinite(value) && !(isExact && Object.is(value, -0));
  if (typeof value !== "object" || value === null)
    return typeof value === "string" || typeof value === "boolean" || value === null;
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Array.prototype) {
    for (const element of value as unknown[]) if (!isPlainJSON(element, isExact)) return false;
    return true;
  }
  if (prototype !== Object.prototype && (prototype !== null || isExact)) return false;
  for (const name in value) {
    const field = (value as Record<string, unknown>)[name];
    if (field === undefined ? isExact : !isPlainJSON(field, isExact)) return false;
  }
  return true;
}

function addTags(value: unknown): Tagged {
  if (typeof value === "string" || typeof value === "boolean" || value === null) return value;
  if (value === undefined) return ["undefined"];
  if (typeof value === "number") return ["number", Object.is(value, -0) ? "-0" : `${value}`];
  if (typeof value === "bigint") return ["bigint", `${value}`];
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Date.prototype) return ["Date", addTags(+value)];
  if (prototype === Object.prototype || prototype === null)
    return [prototype ? "Object" : "Dictionary", ...Object.entries(value).map(addTags)];
  const type = [Array, Map, Set, Uint8Array].find((type) => type.prototype === prototype);
  if (type) return [type.name, ...Array.from(value as Iterable<unknown>, addTags)];
  throw new TypeError(
    `a state contains a ${prototype.constructor?.name}; expected plain data, Map, Set, Date, bigint or Uint8Array`,
  );
}

const CONSTRUCTORS: Record<string, (contents: any[]) => unknown> = {
  undefined: () => undefined,
  number: ([text]) => Number(text),
  bigint: ([text]) => BigInt(text),
  Date: ([time]) => new Date(time),
  Object: (entries) => Object.fromEntries(entries),
  Dictionary: (entries) => Object.setPrototypeOf(Object.fromEntries(entries), null),
  Array: (elements) => elements,
  Map: (entries) => new Map(entries),
  Set: (elements) => new Set(elements),
  Uint8Array: (bytes) => Uint8Array.from(bytes),
};

function removeTags(value: Tagged): unknown {
  return Array.isArray(value) ? CONSTRUCTORS[value[0] as string]!(value.slice(1).map(removeTags)) : value;
}

/** Ends the walk through a cycle. */
const MAX_DEPTH = 1000;
/** V8 searches for this form nine times as fast as for `\d{16}`. */
const SIXTEEN_DIGITS = new RegExp("\\d".repeat(16));

/**
 * Returns how JSON represents `value`: exactly; except for undefined fields, the sign of 0, null
 * prototypes and repeated references; or not at all.
 */
export function classifyJSON(value: unknown): "exact" | "approximate" | "invalid" {
  let isExact = true;
  // Most values have one object, and need no set.
  let nestedNodes: Set<object> | undefined;
  const isValid = (value: any, depth: number): boolean => {
    if (typeof value === "number") {
      isExact &&= !Object.is(value, -0);
      return Number.isFinite(value);
    }
    if (typeof value !== "object" || value === null)
      return typeof value === "string" || typeof value === "boolean" || value === null;
    if (depth > MAX_DEPTH) return false;
    if (depth > 0 && (nestedNodes ??= new Set()).size === nestedNodes.add(value).size) isExact = false;
    const prototype = Object.getPrototypeOf(value);
    if (prototype === Array.prototype) {
      for (const element of value) if (!isValid(element, depth + 1)) return false;
      return true;
    }
    if (prototype === null) isExact = false;
    else if (prototype !== Object.prototype) return false;
    for (const name in value) {
      if (value[name] === undefined) isExact = false;
      else if (!isValid(value[name], depth + 1)) return false;
    }
    return true;
  };
  return !isValid(value, 0) ? "invalid" : isExact ? "exact" : "approximate";
}

export function copyJSON<Value>(value: Value): Value {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyJSON) as Value;
  const copy = { ...value };
  for (const name in copy) copy[name] = copyJSON(copy[name]);
  return copy;
}

/** Is JSON.parse, except that an integer which a number would round, such as a 64-bit ID, becomes a bigint. */
export function parseJSON(text: string): any {
  const value = JSON.parse(text);
  if (!SIXTEEN_DIGITS.test(text) || !/(?:^|[\s:,[-])\d{16}/.test(text)) return value;
  const marker = crypto.randomUUID();
  const marked = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[-+.\deE]+/g, (token) =>
    /^-?\d{16,}$/.test(token) && `${Number(token)}` !== token ? `"${marker}${token}"` : token,
  );
  return JSON.parse(marked, (_key, field) =>
    typeof field === "string" && field.startsWith(marker) ? BigInt(field.slice(marker.length)) : field,
  );
}

/** Ends the walk through a cycle. */
const MAX_DEPTH = 1000;
/** Recursion is faster than replaceValues, but a deep value would exhaust the stack. */
const MAX_RECURSION_DEPTH = 64;
/** The estimated memory of a value, apart from its characters and bytes. */
const VALUE_BYTES = 24;
/** V8 searches for this form nine times as fast as for `\d{16}`. */
const SIXTEEN_DIGITS = new RegExp("\\d".repeat(16));

/** Reports whether `value` consists of plain objects, arrays and JSON's primitives. A field may be undefined. */
export function isJSONValue(value: any, maxMagnitude = Number.MAX_VALUE, depth = 0): boolean {
  if (typeof value === "number") return Math.abs(value) <= maxMagnitude;
  if (typeof value !== "object" || value === null)
    return typeof value === "string" || typeof value === "boolean" || value === null;
  if (depth > MAX_DEPTH) return false;
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Array.prototype) {
    for (const element of value) if (!isJSONValue(element, maxMagnitude, depth + 1)) return false;
    return true;
  }
  if (prototype !== null && prototype !== Object.prototype) return false;
  for (const name in value)
    if (value[name] !== undefined && !isJSONValue(value[name], maxMagnitude, depth + 1)) return false;
  return true;
}

/** Estimates the memory of a decoded event. */
export function estimateByteCount(event: unknown): number {
  let byteCount = 0;
  const pending: any[] = [event];
  const countValue = (value: unknown) => {
    byteCount += VALUE_BYTES;
    if (typeof value === "string" || value instanceof Uint8Array) byteCount += value.length;
    else if (typeof value === "object" && value !== null) pending.push(value);
  };
  for (let node; (node = pending.pop());) {
    if (Array.isArray(node)) node.forEach(countValue);
    else for (const name in node) ((byteCount += name.length), countValue(node[name]));
  }
  return byteCount;
}

export function copyJSON<Value>(value: Value, depth = 0): Value {
  if (typeof value !== "object" || value === null) return value;
  if (depth < MAX_RECURSION_DEPTH) {
    if (Array.isArray(value)) return value.map((element) => copyJSON(element, depth + 1)) as Value;
    const copy: any = { ...value };
    for (const name in copy) if (typeof copy[name] === "object") copy[name] = copyJSON(copy[name], depth + 1);
    return copy;
  }
  return replaceValues(value, (field) =>
    Array.isArray(field) ? field.slice() : typeof field === "object" && field !== null ? { ...field } : field,
  );
}

/** Replaces `root`, and then each value within it in place. It has no recursion, since `data` may have 10,000 levels. */
function replaceValues(root: unknown, replaceValue: (value: unknown) => unknown): any {
  const holder = [root];
  const pending: any[] = [holder];
  for (let node; (node = pending.pop());) {
    for (const key of Array.isArray(node) ? node.keys() : Object.keys(node)) {
      const value = (node[key] = replaceValue(node[key]));
      if (typeof value === "object" && value !== null) pending.push(value);
    }
  }
  return holder[0];
}

/** Reports whether `token` is an integer from which the value or the text of its number differs. */
function isRoundedInteger(token: string): boolean {
  if (!/^-?\d{16,}$/.test(token)) return false;
  const number = Number(token);
  return `${number}` !== token || BigInt(number) !== BigInt(token);
}

/** Reports whether JSON.stringify writes `number` as an integer that differs from its value. */
export function isReadAsBigInt(number: number): boolean {
  return Math.abs(number) > Number.MAX_SAFE_INTEGER && isRoundedInteger(`${number}`);
}

/** Is JSON.parse, except that an integer which a number would round, such as a 64-bit ID, becomes a bigint. */
export function parseJSON(text: string): any {
  const value = JSON.parse(text);
  if (!SIXTEEN_DIGITS.test(text) || !/(?:^|[\s:,[-])\d{16}/.test(text)) return value;
  const marker = crypto.randomUUID();
  const marked = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[-+.\deE]+/g, (token) =>
    isRoundedInteger(token) ? `"${marker}${token}"` : token,
  );
  if (marked.length === text.length) return value;
  return replaceValues(JSON.parse(marked), (field) =>
    typeof field === "string" && field.startsWith(marker) ? BigInt(field.slice(marker.length)) : field,
  );
}

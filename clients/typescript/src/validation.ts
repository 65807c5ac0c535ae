import { TagstoreError } from "./error.js";
import type { CallOptions } from "./types.js";

/** Has every field of Value, so that the compiler keeps the two in step. */
export type FieldNames<Value> = Record<keyof Value, true>;

/**
 * Throws `invalid_argument` unless `value` is an object without other fields than `expected`. An ignored
 * `limit` for `limits` would turn a rule off, and the compiler accepts it in a returned object.
 */
export function checkFields<Value>(subject: string, value: Value, expected: NoInfer<FieldNames<Value>>): void {
  const throwError = (problem: string) => {
    throw new TagstoreError("invalid_argument", `${problem}; expected the fields ${Object.keys(expected).join(", ")}`);
  };
  // These have no unknown field, but are as wrong.
  if (typeof value !== "object" || !value || Array.isArray(value) || value instanceof AbortSignal)
    throwError(`found ${Object.prototype.toString.call(value)} as ${subject}`);
  for (const name of Object.keys(value!))
    if (!Object.hasOwn(expected, name)) throwError(`unknown field "${name}" in ${subject}`);
}

/** Throws `invalid_argument` unless `types` is absent or an array of strings. A string would count as its characters. */
export function checkTypes(subject: string, types: unknown): void {
  if (types === undefined || types === null) return;
  if (Array.isArray(types) && types.every((type) => typeof type === "string")) return;
  const found = typeof types === "string" ? `the string "${types}"` : Object.prototype.toString.call(types);
  throw new TagstoreError(
    "invalid_argument",
    `the field "types" of ${subject} is ${found}; expected an array of strings`,
  );
}

/** Returns `value`, which the application's function has returned, unless that function is asynchronous. */
export function refusePromise<Value>(functionName: string, value: Value): Value {
  if (!(value instanceof Promise)) return value;
  value.catch(() => {}); // The error below replaces its outcome.
  throw new TypeError(`${functionName} returned a promise; expected a synchronous function`);
}

/** Calls `compute` now. Returns a function that returns its result or throws its exception. */
export function captureOutcome<Result>(compute: () => Result): () => Result {
  try {
    const result = compute();
    return () => result;
  } catch (error) {
    return () => {
      throw error;
    };
  }
}

/** Returns the only field of `options`. */
export function getSignal(options: CallOptions): AbortSignal | undefined {
  checkFields("the options", options, { signal: true });
  return options.signal;
}

/** Is checkFields for an object with the application's functions. An instance of a class may have fields of its own. */
export function checkDefinition<Value>(subject: string, value: Value, expected: NoInfer<FieldNames<Value>>): void {
  if (!(value instanceof Object) || Object.getPrototypeOf(value) === Object.prototype)
    checkFields(subject, value, expected);
}

// A commit stores the hash that a gateway computes for a worker's command, so that both ways of deciding recognize each other's keys.

import { isReadAsBigInt } from "./json.js";
import { computeXXH64 } from "./xxhash.js";

/** Returns a function that gives the `commandHash` of a decoded command of the decider `name`. */
export function createCommandHasher(name: string): (command: unknown) => string {
  const nameHash = 31n * computeXXH64(name);
  // The lowest bit states that the result is stored.
  return (command) => `${BigInt.asUintN(64, computeXXH64(encodeSorted(command)) + nameHash) | 1n}`;
}

/** Is encodeJSON with the fields in the order of their names. */
function encodeSorted(value: any): string {
  if (typeof value === "number" && isReadAsBigInt(value)) return `${value}.0`;
  if (typeof value !== "object" || value === null) return JSON.stringify(value);
  if (Array.isArray(value)) return `[${value.map(encodeSorted)}]`;
  let fields = "";
  for (const name of Object.keys(value).sort())
    fields += `${fields && ","}${JSON.stringify(name)}:${encodeSorted(value[name])}`;
  return `{${fields}}`;
}

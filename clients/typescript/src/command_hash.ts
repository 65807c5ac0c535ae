// A commit stores the hash that a gateway computes for a worker's command, so that both ways of deciding recognize each other's keys.

import { isReadAsBigInt } from "./json.js";

const PRIME_1 = 0x9e3779b185ebca87n;
const PRIME_2 = 0xc2b2ae3d27d4eb4fn;
const PRIME_3 = 0x165667b19e3779f9n;
const PRIME_4 = 0x85ebca77c2b2ae63n;
const PRIME_5 = 0x27d4eb2f165667c5n;

const encoder = new TextEncoder();
const sharedBytes = new Uint8Array(16 << 10);
const sharedView = new DataView(sharedBytes.buffer);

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

function rotateLeft(value: bigint, bitCount: bigint): bigint {
  return BigInt.asUintN(64, (value << bitCount) | (value >> (64n - bitCount)));
}

function mixLane(accumulator: bigint, lane: bigint): bigint {
  return BigInt.asUintN(64, rotateLeft(BigInt.asUintN(64, accumulator + lane * PRIME_2), 31n) * PRIME_1);
}

/** Returns XXH64 of the UTF-8 of `text`, with the seed 0. */
function computeXXH64(text: string): bigint {
  const bytes = 3 * text.length <= sharedBytes.length ? sharedBytes : new Uint8Array(3 * text.length);
  const view = bytes === sharedBytes ? sharedView : new DataView(bytes.buffer);
  const length = encoder.encodeInto(text, bytes).written;
  let offset = 0;
  let hash = PRIME_5;
  if (length >= 32) {
    const lanes = [BigInt.asUintN(64, PRIME_1 + PRIME_2), PRIME_2, 0n, BigInt.asUintN(64, -PRIME_1)];
    for (; offset < (length & ~31); offset += 8)
      lanes[(offset >> 3) & 3] = mixLane(lanes[(offset >> 3) & 3]!, view.getBigUint64(offset, true));
    hash = [1n, 7n, 12n, 18n].reduce((sum, bitCount, index) => sum + rotateLeft(lanes[index]!, bitCount), 0n);
    for (const lane of lanes) hash = BigInt.asUintN(64, (hash ^ mixLane(0n, lane)) * PRIME_1 + PRIME_4);
  }
  const mixTail = (input: bigint, bitCount: bigint, factor: bigint, addend: bigint) =>
    (hash = rotateLeft(BigInt.asUintN(64, hash ^ input), bitCount) * factor + addend);
  hash += BigInt(length);
  for (; offset + 8 <= length; offset += 8)
    mixTail(mixLane(0n, view.getBigUint64(offset, true)), 27n, PRIME_1, PRIME_4);
  for (; offset + 4 <= length; offset += 4)
    mixTail(BigInt(view.getUint32(offset, true)) * PRIME_1, 23n, PRIME_2, PRIME_3);
  for (; offset < length; offset++) mixTail(BigInt(bytes[offset]!) * PRIME_5, 11n, PRIME_1, 0n);
  hash = BigInt.asUintN(64, hash);
  hash = BigInt.asUintN(64, (hash ^ (hash >> 33n)) * PRIME_2);
  hash = BigInt.asUintN(64, (hash ^ (hash >> 29n)) * PRIME_3);
  return hash ^ (hash >> 32n);
}

import { createHash } from "node:crypto";

/** Returns a function that draws an integer below `count`. */
export function createRandom(seed: number): (count: number) => number {
  let drawCount = 0;
  return (count) => createHash("sha256").update(`${seed} ${drawCount++}`).digest().readUInt32BE() % count;
}

export function readSeeds(defaultSeeds: string): number[] {
  return (process.env.TAGSTORE_SEEDS ?? defaultSeeds).split(",").map(Number);
}

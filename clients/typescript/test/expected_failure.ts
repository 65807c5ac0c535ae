import assert from "node:assert/strict";

/** Passes only if `check`, which asserts the right behaviour, fails with the `symptom` of a known bug. */
export async function expectKnownBug(symptom: RegExp, check: () => Promise<void>): Promise<void> {
  await assert.rejects(check, symptom, "the known bug no longer shows; remove expectKnownBug and its known issue");
}

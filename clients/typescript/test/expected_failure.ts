import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";

/** Passes only if `check`, which asserts the right behaviour, fails with the `symptom` of a known bug. */
export async function expectKnownBug(symptom: RegExp, check: () => Promise<void>): Promise<void> {
  await assert.rejects(check, symptom, "the known bug no longer shows; remove expectKnownBug and its known issue");
}

/** Adds a test, which is an expected failure if it has a `symptom`. */
export function testKnownBug(
  name: string,
  symptom: RegExp | undefined,
  check: (context: TestContext) => Promise<void>,
): void {
  test(symptom ? `${name} (known bug)` : name, (context) =>
    symptom ? expectKnownBug(symptom, () => check(context)) : check(context),
  );
}

# TypeScript dropped the getters of events and requests

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** An event class with `get tags()` was acknowledged without tags, and a request class with `get condition()` without its condition. One
seat was sold three times.

**Cause.** A spread and `JSON.stringify` skip the getters of a prototype. Reads, counts, subscriptions, the limits of a decision and `defineFold` had
the same mistake.

**Fix.** `request.ts` reads each known field by name into a plain copy. `data`, `metadata` and `result` have no known fields, so an object there with
inherited getters or fields and without `toJSON` is refused.

**Test.** `clients/typescript/test/inputs.test.ts`: "the getters of events, conditions, limits and queries apply", "the getters of a fold and of a
registered decider's decision apply", "data and metadata whose fields JSON would omit are refused".

**Cost.** A copy and a JSON replacer for each request; not measured alone. A class with getters in `data` now needs `toJSON`.

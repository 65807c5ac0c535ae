# The total of a TypeScript `limit_exceeded` could be a `bigint`

**Found by** an independent tester (a model), review of the workers.

**How it showed.** With a total of 2^53 + 1, `error.total.quantity` was a `bigint` despite its type `number`, and `JSON.stringify(error)` threw. At `76334a0`, it was rounded for a single append, and a `bigint` in a batch or from a registered decider.

**Cause.** Errors skipped the check that events and totals have.

**Fix.** `convertError` gives the documented `invalid_argument`, as the gateway does for a total beyond 64 bits.

**Test.** "an exceeded limit with a total beyond 2^53 gives invalid_argument" in `inputs.test.ts`.

**Cost.** After a send without an answer, such a refusal is reported as `outcome_unknown`.

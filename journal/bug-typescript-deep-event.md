# One deeply nested event stopped TypeScript readers

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** An event with 3,000 nesting levels and a 16-digit number gave `unavailable` in `read` and a `RangeError` in `subscribe`.

**Cause.** `JSON.parse` recurses if it has a reviver. The copy of `data` for a fold recursed too.

**Fix.** Both walk the value with a list.

**Test.** `clients/typescript/test/inputs.test.ts`: "data at the nesting limit with a large integer is read, subscribed to and folded".

**Cost.** Not measured.

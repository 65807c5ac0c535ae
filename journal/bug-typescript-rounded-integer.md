# TypeScript read one 64-bit ID in 250 as a rounded number

**Found by:** an independent tester (a model), TypeScript client.

**Symptom.** 1234567890123456300 was read as a number whose value is 1234567890123456256.

**Cause.** `parseJSON` kept a number if its shortest text equaled the digits, without comparing the value.

**Fix.** It compares both. That alone would turn the client's own `2 ** 60` into a `bigint` of other digits, in events, commands and results, so such
a number is now written with `.0`.

**Test.** `clients/typescript/test/inputs.test.ts`: "every 64-bit ID is read with its value and its text". "a large number stays that number in data,
commands, states and results" guards the second part.

**Cost.** Format: such numbers in new events end in `.0`, and those in earlier events are read as `bigint`. Its key, repeated across the upgrade, gets `idempotency_key_reused`. Speed was not measured.

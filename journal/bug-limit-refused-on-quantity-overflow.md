# A count limit was refused when quantities overflowed

**Found by** an independent tester (a model), requests.

**How it showed.** With `maxCount` 10 alone, the second event of quantity 2^62 got `limit_exceeded`, with a total quantity of 0.

**Cause.** A guard encoded an absent bound as the end of the 64-bit range, so the sequencer refused every sum beyond that range.
The gateway then reported 0 for a sum that it could not represent.

**Fix.** A guard says which bounds are absent, and a sum beyond the range passes on that side. That also covers a limit with one quantity bound
whose sum overflows in the other direction. If a limit is really exceeded and its sum does not fit, the code is `invalid_argument`, as for a count,
since `limit_exceeded` must report a true total.

**Test.** `tagstoretest.TestLimitIsExactWhenQuantitiesOverflow`.

**Cost.** Two bits of a guard's flags, in peer wire version 10. Speed was not measured.

# A test compared two addresses of a stack variable

**Found by** CI, once. `TestQueueStartsEachLineOnceAndIgnoresInvalidAddresses` got two different addresses for one element.

**Cause.** The slice did not escape, so it was on the goroutine's stack. The runtime moved the stack between `AddElements` and the comparison.
Whether it does depends on the initial stack size, which the runtime adapts at each garbage collection. The product is not affected: its addresses are hints, and may be invalid.

**Fix.** The array is a package variable. The assertions are unchanged.

# A worker received events without a quantity

**Found by:** independent tester (a model), workers.

**How it showed.** docs/workers.md says that an event in a step has a quantity of 1 if it has none. A worker that relied on that failed, or summed wrongly.

**Cause.** Steps used the encoding of reads, which omits an absent quantity.

**Fix.** `AppendFoldedEvent` always writes it.

**Test.** `TestWorkerReceivesTheDefaultQuantity`.

**Cost.** 13 bytes per event without a quantity.

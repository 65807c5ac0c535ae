# The shop example sold a seat twice

**Found by** an independent tester (a model). The faults after an erasure were found by reading the other examples (a model).

**Symptom.** After one refund of the seats of two orders, two customers could buy the same seat. After a partial refund, the seat could not be sold.

**Cause.** One event had the tags of all seats and the quantity of the order, so each seat's total got that whole quantity.

**Fix.** In Python and TypeScript each seat has its own event, and a refund is a decider that checks the owner.

| Example or recipe | Result of the check |
|---|---|
| `purchase.py`, `purchase.ts` | Fixed. 400 random purchases, refunds and erasures agree with a map from seat to owner |
| `ticketing` | It tags events in the same way, but releases only whole holds, so it is right, and its test has a model. After an erasure it panicked, and no hold of the show expired. Fixed |
| The fold of seats in `docs/decisions.md` | It read the seat from the data, so an erasure freed a sold seat. It now reads a tag |
| `plain_loop.ts` | It failed on an erased event. Fixed |
| `courses`, `usernames`, `invoices`, the tutorial, the other snippets | Right by reading, without a new model. They use only types, tags and quantities. The tutorial and the snippets assume a positive ticket count |

**Tests.** `test_example.py`, `documentation.test.ts`, `TestErasedHoldsExpireAndAreRefunded`, `TestSnippetFoldsSeats`.

**Cost.** None in the store. An order of the example has one more event per seat.

# An append that waited for credit passed a later fence

**Found by** an independent tester (a model), requests.

**How it showed.** The last append of an HTTP batch waited for credit. Its key was refused 100 ms after the node had read the batch, and it committed: 5 of 5 keys.

**Cause.** A call without a token begins when its gateway receives it, but the lane took the token and the time after all waits.

**Fix.** The API passes the time at which it had read the call. The lane remembers its last 1,024 tokens with their times, and gives the call the one
of that moment, or else the first possible token. The call's age counts from that moment too. That also covers the wait in the lane's own queue.

**Test.** `gateway.TestQueuedAppendBeginsWhenItsNodeReceivedIt`, `gateway.TestAppendThatIsOlderThanTheTokenHistoryGetsTheFirstToken`, `api.TestAppendBeginsBeforeItsWaitForCredit`.

**Cost.** One reading of the clock per change of a lane's token, and 40 KiB per lane. Speed was not measured.

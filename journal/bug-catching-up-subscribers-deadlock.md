# Subscribers that catch up together deadlock

**Found by** an independent tester, a model, after the change in [memory-plan.md](memory-plan.md). No release showed it.

**Symptom.** While one subscriber caught up on appends of 4 MB, 400 more connected. None got another event, new subscriptions got no answer, and large reads were `overloaded`.

**Cause.** A subscriber's read held one of 256 slots while it waited for a page, without a timeout. A subscriber that read ahead held pages while it waited for a slot.
Plain reads had the same cycle, with the credit of the pool of reads instead of the slot. That one was found by reading, and shown only in a test.

**Fix.** The comment of package `readbudget` has the order of acquisition.

- A subscriber's ranges take no slot. `paging.Reader` already bounds them, to 47 on a node.
- A plain read's range takes credit only if that is free. Otherwise the read releases its pages and continues sequentially.
- The request for a new subscription's head has its own slots, so it does not queue behind reads that wait for memory.

The other order, page before slot, was rejected without a trial: thousands of queued subscribers would hold the small pages that other reads need.

**Tests.** `TestSubscribersThatCatchUpTogetherDoNotDeadlock`, `TestSubscriptionStartsWhileOthersWaitForMemory`, `TestReadHoldsNoPageWhileItWaitsForCredit`.

**Wrong guess.** The first test passed with the cycle in place. Its lane ignored `MaxResultBytes`, so the subscribers got their large pages from the pool of small ones.

**Cost.** While the pool of reads is full, long reads drop ranges and fetch them again; that was not measured.
One subscriber caught up on 48,000 events in appends of 100 KB in 0.7, 0.6 and 1.0 s before, and in 0.6, 0.6 and 0.9 s after.

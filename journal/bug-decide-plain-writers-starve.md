# Plain read-then-append writers starved beside Decide

**Found by** the developers ([decision-tail.md](decision-tail.md)).

**How it showed.** In the simulator, 8 loops beside a sale on 4 processes made 3 to 9 commits/s together, and one waited over 4.5 s, in 8 of 8 seeds.

**Causes**, from a trace of the lock's holders:

1. A gateway defers the appends of a contended item behind one candidate. A candidate that waited for the lock thus held back the very retries that the lock had been granted for.
   Their hold expired, which denied plain writers the lock for 900 ms.
2. All plain writers shared one hold and raced within it. Nothing ordered them.
3. A waiting append that its gateway then refused on its own left its group waiting, which kept the lock from everybody for 100 ms.

**Fix.** A candidate that must wait releases the deferred appends, and a gateway reports a waiting append that has failed. Beside chains, each conflict is a claim of its own,
and each hold serves the oldest. A writer has no identity across its attempts, so its reply waits for its grant. Only a writer that is alone at its lane still gets a reply every 20 ms.

| Step | Longest wait |
|---|---|
| Before | 5.1 s |
| One writer per pass of the queue, and cause 1 | 1.2 to 2.2 s |
| Also cause 3, and alternating with the chains for up to 100 ms | 0.7 to 1.0 s: the last winner's next conflict took some turns |
| Also no second grant within a hold, and the grant after the earlier commits | 0.6 to 1.0 s in 16 runs, with about 18 commits/s |

**Tests.** `TestNoPlainWriterStarvesBesideASale` in the simulator, with the writers in one process and in four, and `TestConflictRepliesWaitForTheirOwnGrantsOrHalfOfTheirTimeouts` in `internal/cluster/gateway`.

**Cost.** Beside `Decide`, a conflict reply can take 1 s instead of 20 ms, and its writer then has more events to read within its 100 ms. Plain writers take up to about half of the lock's time.
Writers whose turn is over 1 s away, or beyond 64 per lane, get their conflict without a turn.

## A grant for a writer whose append waited for the same lock

**Found by** a developer (a model), from a trace of the failing seeds. With four processes the test failed 10 of 24 seeds at `54f9841`, 8 of 24 before `35d4dfc`, and 4 of 12 after it.

**Cause.** A writer's first conflicts, and those of a writer alone at its lane, are answered before the grant. Its next append could then wait for the lock, behind its own claim.
Nobody used that hold for 100 ms. The other writers then lost their order in a shared hold, or were denied the lock for 900 ms.

**Fix.** At a grant for which no reply waits, the gateway resubmits the item's oldest waiting append, and answers its conflict at once. It costs one of that append's four waits.

**Test.** `gateway.TestRetryGrantServesAWriterWhoseAppendWaitsForTheSameLock`.

| Step | Failing seeds, one process | Four processes |
|---|---|---|
| [Skipped runs keep their locks](bug-decide-skipped-runs-lose-locks.md) | 3 of 24 | 8 of 24, with waits of up to 2.1 s |
| Also this fix | 2 of 48 | 4 of 48. Five of all six missed the sale's goodput |
| Also [a moved chain keeps its lock](bug-replaced-stream-keeps-lock.md) | 2 of 48 | 3 of 48. All five waited 1.05 to 1.33 s, and none missed the goodput |

## Lost turns

`TestNoPlainWriterStarvesBesideASale` still failed 5 of 96 runs. It now also runs those seeds. The unit tests are in `internal/cluster/contention/retries_test.go`.

| Cause | Fix | Failing runs |
|---|---|---|
| A writer that had changed gateways could not use its hold. That expired, and all others lost their order in a shared hold | A hold admits every lease. So that a writer alone at its lane does not take it, the leader tells that lane when others wait, and its replies then wait for their grants | 7 of 96 |
| A writer whose hold another had used waited for a second pass | A writer that loses to the commit of an exclusive hold gets the next one | 1 of 96 |
| The last winner's next append used the hold before its member had read | Its lane marks that append, and the hold does not admit it | 0 of 144, with waits of up to 0.9997 s |

Without a bound, two writers with short timeouts promoted each other for several holds in a row. So a promoted hold promotes nobody, and neither does a conflict whose reply cannot wait.

**Cost.** Wire version 10 has a further lock operation, notice and request flag. Among several plain writers, one that is alone at its gateway also waits up to 1 s for its conflict.
A new writer at any gateway can use another's hold.

## Waiting to be refused

`TestNoPlainWriterStarvesBesideASale` failed after a compaction gained two file operations, which only changed the simulator's random draws: the fifth release fails 6 of 290 seeds with one process.

A trace showed that the last winner's next append waited for a whole pass of the queue although the next commit had doomed it. Only then did its writer queue for a turn.
A gateway now resubmits a waiting append as soon as it knows of a conflicting event. The retry of a writer that was answered early also counts as out of turn, unless another writer of its lane has a grant.

| 100 seeds each | One process: median of the longest waits | Seeds over 1 s | Four processes | Seeds over 1 s |
|---|--:|--:|--:|--:|
| Before | 791 ms | 4 | 787 ms | 4 |
| A doomed append stops waiting | 656 ms | 2 | 769 ms | 4 |
| Also backward reads reveal conflicts, and early replies are out of turn | 666 ms | 5 | 747 ms | 0 |

The rate of failures with one process has not measurably changed. The simulated client gives some appends a timeout of a few milliseconds, and in the one such seed that I traced their retries took other writers' holds: the open case below.
The test's own seeds pass, but any change of the random draws can make one of them fail.

## A turn can still be lost (open)

A writer with a short timeout gets its conflict early, and its retry can commit in another writer's hold. The victim gets the next hold only if it has read before that commit, and each such commit lengthens the pass.
`TestNoPlainWriterLosesItsTurn` is expected to fail: it adds two writers with a timeout of 50 ms, and runs until another one has waited over 1 s.
An exact fix needs an identity of a writer across its attempts. These attempts were not kept:

| Attempt | Failing runs before | After |
|---|---|---|
| The loser against a commit of its own lane takes the lane's oldest claim | 3 of 96 | 76 of 96 |
| Alternate with the chains only while a further hold fits into the 100 ms | 10 of 48 | 14 of 48 |
| A hold also admits the lease to which the last holder has moved | 5 of 96 | 4 of 96 |

**An earlier attempt.** The last winner's next attempt sometimes commits in the hold of a writer with the same lease, which then waits for a second pass.
With 10 seeds in place of two, one of 20 runs exceeded the test's 1 s, and six missed the sale's goodput. Delaying that grant until the winner had queued again lengthened every pass:
7 of 28 runs exceeded 1 s, so it was not kept.

## Writers that are answered without a grant

The test failed 3 of 48 seeds with one process and 3 of 48 with four: half missed the sale's goodput (89%), and half waited up to 1.27 s. The lock is near its capacity for both limits.
A chain holds it for about 33 ms and a plain writer for 27, so each plain hold per pass of the four chains trades the sale's latency against the plain writers' wait. Traces showed these causes:

| Cause | Fix |
|---|---|
| The last winner, or a writer whose short timeout forced an early reply, was still reading when the next grant arrived, and took that hold | The lane counts such writers and delays the grant until their rows have arrived, for at most the length of the last hold. Replies that would become urgent during the hold go first |
| A grant found no waiting reply, and expired while other replies waited. The shared hold that followed lost the order | The next conflict uses the grant, or the oldest waiting reply if the lane expects no row |
| A writer changed gateways after an early reply, and its claim expired in the same way | The lane withdraws a claim whose writer has been absent for 100 ms |
| An append that another lane's commit had doomed waited for a whole pass before its writer could queue | The leader resubmits it at the next hold |
| Up to five plain holds fell into one chain's wait, and none into the next | The budget belongs to each queued chain |

Each row adds to those above it, on 48 seeds (64 at 38 ms). A cell has the lowest goodput in percent, and the median and maximum of the longest waits in ms.

| Step | One process | Four processes |
|---|---|---|
| Budget per chain of 50 ms, and grants wait for the winner only | 88, 777, 1,315 | |
| The same with 70 ms | 83, 705, 1,036 | |
| The same with 30 ms | 92, 911, 1,497 | |
| Grants also wait after early replies, and a new claim follows one chain; 48 ms | 89, 734, 1,240 | |
| Unused grants pass on; 45 ms | 91, 788, 912 | 88, 876, 1,560 |
| Withdrawal, and resubmission by the leader; 45 ms | 89, 750, 856 | 88, 715, 959 |
| The same with 38 ms | 91, 817, 961 | 92, 785, 1,375 |
| Urgent replies go first; 40 ms (kept) | 91, 793, 929 | 92, 774, 916 |

My wrong guess was that the winner took most holds: grants waited for it twice in 3,275 holds. All three traced failures after that step followed an early reply.
The margin stays small, and the open case above remains, since a writer still has no identity.

The same campaign found a deadlock of 1 s in `TestNoCommandStarvesBehindRepeatedLimits`, in 1 of 10 seeds. The leader remembered only the lock of a chain's latest waiting member, and so missed a cycle through an earlier one.
With all of them counted, 0 of 40 seeds fail. Resubmitting a new holder's own waiting members was my first guess, and left 2 of 20.

## A winner that changes gateways

Seed 8 waited 1.2 s after a change of the reads had shifted its random draws. The last winner's next append went to another gateway, which had seen no conflict on the item. It answered the conflict at once,
at the start of the next hold, and the writer's retry took that hold. A row that has waited for a lock now counts as proof of one, so its first conflict reply waits like any other (`TestFirstConflictOfARowThatHasWaitedAwaitsItsGrant`).
With 40 seeds each of one and four processes, 2 runs failed before, and 1 after: it misses the goodput with 89%, as before. Promoting the loser through its new gateway did not help: another writer there took the grant.

## The margin (open)

With seeds 0 to 49, 2 of 100 runs fail: seed 30 with one process waits 1.25 s, and seed 37 with four has a goodput of 88%. In a trace of the latter, a pass of the lock's queue takes 200 to 280 ms, and a purchase counts up to 250.
No lock is revoked, so that is the trade between the two limits that the budget per chain sets. Each change of the timing selects other seeds, so no expected-failure test names them.

At `19fe46a0`, again 2 of 100 runs fail, with 1.11 s and 89%; the test's own nine wait at most 835 ms. The results are identical with 1, 2 and 3 threads, and with the processor's optional instructions off.
So a commit either always passes or always fails. At that rate, about one in six changes of the simulated timing makes one of the nine fail.
`TestIsolatedSaleOnASaturatedStoreRecoversFromAnOutage` is as deterministic, and 12 seeds reach 75% to 77% of its required 75%.

# After a restart, key lookups waited up to 3 s for the hedge budget

Found by a developer (a model), in the slow-request logs of 48 restarted servers.

**How it showed.** With `Decide` on folds, the store committed only 35,000 to 60,000 purchases a second for 2 s after its indexes had caught up.
Key lookups that had arrived together ended after 1.3, 1.7, 2.1, 2.5 and 3 s, about 1,000 a second per gateway. They filled the executors' windows meanwhile.

**Cause.** A starting replica refuses lookups. The gateway repeated each one as a hedge, so a few thousand used up its budget of 8,192 within a second.
The budget then admitted 1,600 copies a second, although no replica was working on any of them. Totals need one lookup per epoch and set, and never reached that bound.

**Fix.** The copy that follows a refusal needs no budget. It keeps its backoff, of at most 400 ms.
An earlier attempt had shortened that backoff, and [gained nothing](restart.md): it used up the budget sooner.

**Test.** `TestRefusedLookupsAreRepeatedBeyondTheHedgeBudget`. Without the fix, 640 of 5,000 lookups are repeated within 400 ms.

**Question for separate machines.** Does the full rate now return sooner after a restart of all servers, and does a power loss at the peak lose a purchase?
The first has this answer, on 48 machines at 310,000 arrivals/s, in two alternating pairs of 28 s. The later build has other fixes too.

| Build | Thousands of commits in the second to fourth second after the start | Unanswered |
|---|---|--:|
| 563d2215 | 5, 22, 29; and 7, 13, 77 | 979,750; 803,768 |
| 2dc10902 | 50, 221, 428; and 8, 161, 352 | 245,941; 686,057 |

A power loss of all 48 servers at that rate, with `totals` at 2dc10902, lost no purchase and failed no call. It ran once.

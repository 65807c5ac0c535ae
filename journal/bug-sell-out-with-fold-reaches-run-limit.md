# A sell-out with refunds, a fold and a price tier reaches the limit of 32 runs

**Found by** a tester. Four processes with 100 callers each buy and refund seats of a sold-out show. The query has a fold, and the rule compares the show's total with a price tier.
In three runs, 5 to 82 of 43,000 to 107,000 commands ended with `overloaded` after 32 runs. No answer was wrong. None failed without the fold, the tier or the refunds.

**Cause.** With a fold, a failed append is a final refusal only if it has fenced the key. A client asked for that fence only while all failures of the total had led to refusals,
so one failure at the tier disabled it for good. Then each refusal needed a check, a refund failed the check, and another buyer took the seat before the next append.

| Option | Result |
|---|---|
| Always fence, or let the exclusion expire | Rejected: a fence at the tier stops the concurrent calls with the key, although nothing was refused |
| Fence once the call itself has had a refusal at that total | Chosen: its check has already tried to fence the key |

**Fix.** In all three clients, a call whose failed guard has led to a refusal sets `fencesKey` on that guard of its next append.
In three runs, one with faults, none of 307,000 commands failed. The p99 of runs per command fell from 15 to 17 in Go to 8 in all clients, as without a tier.
The maximum was 24, so the limit of 32 can still be reached: a run after a failure that fences nothing uses the process's latest estimate, which can be wrong again.

**Cost.** If that append then fails at the tier, it has fenced the key without a refusal, which costs one request.

**Test.** The vector "a call whose check fails after a refusal fences with its next append, although the rule has not always refused", and `TestSellOutAfterAFailureAtAPriceTierEndsInARefusal`.

**Open.** A second tester put the tier four seats below the capacity, so that the total crosses both. Then 0.4 to 0.8% of the commands failed, and 3.2% in Python, against 0.5% in all before this fix.
A failure at the tier clears the call's mark, so the next refusal needs a check again (`TestKnownBugTotalThatCrossesATierAndTheCapacityRuns32Times`).

Four attempts were built in all three clients, and undone. Each row has runs of 12 s with 26,000 to 33,000 calls, a sixth of which share their key with another:

| Attempt | Failed commands per run |
|---|---|
| None | 196, 238 |
| A failure at the tier keeps the mark | 144, 197 |
| Every append after a failure asks for the fence | 168, 177 |
| The mark is kept, and the sequencer fences again if only the call's own fence follows its token | 133, 119 |
| Every such append asks, and the sequencer fences again | 133; 36 without shared keys |

The first attempt passes the test, so the mark is only a small part of the cause. Traces of the failed calls show three others.
The sequencer fences once per token, so a call's later refusals need a check again. A call that another has fenced can never fence.
And all callers react to the same report, so the total crosses the tier in most round trips, and no failure there can be final.
Optimistic runs have no bound under that load. A fix needs turns, such as a lock for a call that keeps failing.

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

**A turn can still be lost.** The last winner's next attempt sometimes commits in the hold of a writer with the same lease, which then waits for a second pass.
With 10 seeds in place of two, one of 20 runs exceeded the test's 1 s, and six missed the sale's goodput. Delaying that grant until the winner had queued again lengthened every pass:
7 of 28 runs exceeded 1 s, so it was not kept.

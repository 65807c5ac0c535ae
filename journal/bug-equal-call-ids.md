# A call took another call's refusal for its own

**Found by** the developers; see [keys.md](keys.md). A reviewer (a model) held that unique IDs fix it, which the first record had denied.

**How it showed.** In a unit test, two overlapping calls with one key had equal call IDs. One was refused. The other passed that fence as its own lost refusal, and could commit.

**Cause.** A call ID was a random 32-bit number.

**Fix.** An ID is now a counter within a *scope* that the cluster issues once: the log index of a gateway's lease, and a number within that lease. A Go client gets a scope with each stream,
and a TypeScript client with its first POST. A call without one still has a random ID. The verdict then says that it disregarded a fence with an equal ID, and the call
ends as `unavailable` instead of continuing. The released `callId` and `fenceAgeMs` keep their meaning, so a client of an earlier release keeps the bug.

Stopping at every equal ID, without scopes, was built first and is exact too. But a lost refusal followed by a refund then fails a call that used to commit,
which [26 of 310 simulated seeds](test-audit.md) contain.

**Test.** `sequencer.TestCallContinuesOnlyAfterARefusalThatIsCertainlyItsOwn`, `tagstoretest.TestClientsHaveDistinctCallScopes`, `resend.TestExhaustedCallScopeIsNotUsedAgain`, and two tests in `resend.test.ts`.

**Cost.** About 6 bytes per append on the wire, and 8 more bytes of memory per remembered fence, twice on the leader. Data format 5 and wire version 10. Speed was not measured.
A call without a scope that loses its refusal, and would then commit, is `unavailable`. That concerns the first calls of a TypeScript client or through a new gateway, and calls without a token.

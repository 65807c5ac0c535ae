# The first appends after a promotion were `unavailable`

**Found by** an independent tester (a model), as a flaky `TestStandbyOfAStandbyLearnsTheFork`.

**How it showed.** Keyed appends that began just after `promote` had returned failed with "the cluster cannot tell whether another call with the idempotency key was refused".
A client 40 ms from the cluster failed every time.

**Cause.** A promotion fences all keys at (head, log index). Gateways knew only the token of the head, which precedes that, so even a new client was fenced.
It could continue only if its call was younger than the fence by more than the latency of a reply, and the command returned about a millisecond after the fence.

**Fix.** A lane takes the promotion's token from its map or a head. A new client gets it when it connects, a connected one with the next heartbeat, and a call without a token from its gateway.
Such calls meet no fence and compare no times. The command returns 0.5 s after the promotion, a commit wait, so that it precedes the calls that an operator starts afterwards.

**Why a wait remains.** Take a client that has received nothing since the promotion. In one execution its call begins just before the promotion, and a reply is fast. In another it begins just after, and the reply is slow.
The client and the cluster see the same messages at the same readings of their clocks. The first call must not commit, since the source may have refused its key. So the second cannot either.
It now takes a lost heartbeat and three replies that are each 0.5 s late, and the answer is then the true one.

| Option | Why not |
|---|---|
| Ask again until the ages decide | A distant client never gets a fast enough reply, and all three clients would change |
| Take a fresh token before the first send | A call that began before a final refusal could commit |
| Copy the source's fences | A forced promotion lacks them, and calls from before the promotion would commit |

**Test.** `standby.TestDistantClientAppendsWithAKeyDirectlyAfterAPromotion` and `lane.TestTokenPassesTheFenceOfAKnownPromotion`.
With 24 copies on 8 cores of a loaded machine, the flaky test failed 20 of 360 runs before, and 0 of 360 after.

**Cost.** The command takes 0.5 s longer. The cluster accepts appends as early as before.

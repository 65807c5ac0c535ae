# Two limits of final refusals

**Found by** the developers; see [keys.md](keys.md). A developer who had not written that file checked its arguments. Two further cases are
fixed: [equal call IDs](bug-equal-call-ids.md) and [a key that was never refused](bug-fenced-without-refusal.md).

| Case | Why it stays |
|---|---|
| A send without a token that is delayed past a refusal commits | The node receives the same bytes at the same time as from a later call, which must commit. The Go and TypeScript clients send a token |
| A running call whose clock stops counts as a later one | Without a clock, the earlier and the later call take the same steps and receive the same messages |

In both, the calls overlap, so the commit is linearizable, and the key still commits at most once.

## Refusing every call that cannot prove that it is later

That needs no clock: a call never renews its token. It was tried, by removing the comparison of ages from `resend.Fence`. It stops the earlier call, and with it every
later one whose process has not heard of the refusal. A repetition on another process then fails without any fault, and once the floor exists, so does the first call of each
idle client. A round trip at the start of a call does not help, since that message can be the delayed one. So one of the two promises must yield, and
the clock keeps both whenever it runs. `tagstoretest.TestRefusedAppendStopsOnlyEarlierCallsWithItsKey` failed in that attempt.

Both are outside the fault model, by a [proof](impossibility-proofs.md#5-the-start-of-a-call-is-not-observable).

# A retry can confirm a guess of erased data

**Found by** an independent tester (a model). **Not fixed.**

**Symptom.** Whoever has the key of an erased append, and may append its events, resends it with a guess. The right data is a duplicate, and any other gets `idempotency_key_reused`.

**Cause.** The store keeps a digest of 64 bits for each key, under the cluster's secret.

## No store has all three

- (a) A retry of an erased append is a duplicate.
- (b) Other data under its key is not acknowledged.
- (c) No answer tells the two apart.

A retry is a request with the key and the original events, and so is a right guess: the store has the same inputs. By (a) it is acknowledged, and by (b) a wrong guess is not, against (c). ∎

The proof needs no digest or format. It needs a retry that has nothing but the request. A secret of the first sender would escape it, but the key is that secret already, if it is random. Only the `backup` right reads keys.

## Attempts

(a) and (b) are choices, so both other designs were built, each as one condition in the lane's answer to a used key.

| Design | Result |
|---|---|
| Drop (b): any resend under an erased key is a duplicate | The guess is no longer confirmed. But five cases of `TestRepeatedKeyAfterErasure` acknowledge a command whose events are not stored, which is [the earlier bug](bug-erased-key-acknowledges-other-command.md) |
| Drop (a): any resend under an erased key is refused | A true retry gets an error for an append that has committed. The same command, and one with a new trace ID, are no longer repetitions |

Both turn the leak into a wrong answer to an ordinary caller, and neither removes the digests from the blocks and the index. A limit on guesses would only slow them. So a running store keeps (a) and (b).

A third design drops (a) without a wrong answer: `outcome_unknown` with the positions for every resend under an erased key. It [was built for copies](bug-erased-copy-acknowledges-other-data.md), where released clients resent for 10 s or blocked for 60 s, and two of them dropped the positions.

## A copy has (a) and (c)

A backup has no digest, so two stores that differ only in erased data have equal backups. A restored cluster thus acknowledges other data in an erased event, or else refuses the true retry. That is also so after an import, and on a standby that copied the append after its erasure.
A plain append keeps (a) there. `Decide` gives it up, since it [can report the commit's positions in an error](bug-erased-key-acknowledges-other-command.md).

**Tests.** `TestKnownBugRetryConfirmsAGuessOfErasedData`, `TestKnownBugRestoredErasedAppendAcknowledgesOtherData`.

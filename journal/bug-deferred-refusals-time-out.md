# Purchases of a sold-out show were refused one at a time, and most timed out

**Found by:** independent tester (a model), record of requests.

**How it showed.** Within a second of one conflict on a tag, 4,000 appends with a current condition and an exhausted limit arrived. Over 2,000 got `unavailable` after 3 s, instead of `limit_exceeded` at once.

**Cause.** The gateway ran one candidate per contended item and deferred the rest, assuming that it would commit. When it failed its limit, only the next one started.

**Fix.** If a candidate fails for another reason than a conflict on the item, all deferred appends start. An append that is expected to exceed its limit is not deferred at all.

**Test.** `TestDeferredAppendsRunTogetherAfterTheirCandidateExceedsALimit`.

**Cost.** After such a failure, rivals are written although all but one will conflict; not measured.

# A call is `fenced` by another that then commits

**Found by** an independent tester (a model), a few times in runs with concurrent calls under one key and a price tier. **Not fixed.**

**Symptom.** One call ends with `fenced`, although no call with its key was refused: the other has committed. The fenced call has written nothing, and its repetition returns that commit.

**Cause.** A decider that expects a refusal lets the failed append [fence the key](refusal-in-one-request.md). If the rule then appends after all, the fence has already stopped the concurrent calls. It needs no fault.

**Attempt.** The Go client was built without `fencesKey`. The test's call then succeeds, but it was undone for two reasons.
It doubles the requests of a hot refusal, and brings back [the limit of 32 runs](bug-sell-out-with-fold-reaches-run-limit.md), whose test fails.
And it is not exact. A check fences before its caller knows that. If the reply is lost and a refund precedes the resend, the caller buys after its own fence.
The other call's inputs are then those of an execution in which the reply arrived and was reported as a refusal, where it must not commit.

**Test.** `TestKnownBugCallThatExpectsARefusalFencesAConcurrentOneAndCommits`. Three runs of 65,000 calls from Go clients did not hit the case, so the test orders the two calls.

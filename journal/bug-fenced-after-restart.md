# `fenced` was reported for a refusal from before the call

**Found by** an independent tester (a model), clients.

**How it showed.** A key was refused. 10 s later all nodes restarted, and an idle client repeated the key meanwhile. The call ended with `fenced`, although no other call ran.

**Cause.** A voter dates a fence when it applies the entry or loads the snapshot, so the age in a verdict is only a lower bound. The clients took a call that was older than this bound for one that preceded the refusal.

**Fix.** A verdict has `isFenceAssumed` unless the current leader has made the fence. Such a call still stops, but as `unavailable`, and its repetition continues.
Letting the call itself continue would need the time of the refusal on another process's clock. A skewed clock could then admit an earlier call.

**Test.** `sequencer.TestLaterCallIsNotFencedAfterARestart`. `TestCallContinuesOnlyAfterARefusalThatIsCertainlyItsOwn` expected `fenced` after a restart; it now expects that before the restart, and `unavailable` after it.

**Cost.** A call whose key was refused while it ran is also `unavailable` instead of `fenced`, if the leader has changed since.

# A decider's limit accepted a position of a lost history

**Found by** an independent tester (a model), clients.

**Symptom.** After a restore, a quota of 3 sold 6. Its limit had an `after` that the application had stored before. A plain append with that limit was refused.

**Cause.** A decider's appends were marked as having only positions of the current cluster. That holds for their conditions, but the application supplies the limits.

**Fix.** The client checks the limits of such an append as those of a plain one. A worker's limits name the history only if its registration does.

**Test.** `TestLimitOfADeciderRefusesAPositionOfALostHistory`, and "a restored cluster refuses a kept position, and accepts those that it has returned" in TypeScript.

**Cost.** On a restored cluster, a worker whose limits have a later `after` needs the cluster ID even for a position that it has just received, and so does a Go decider with `TrustsPeers`.
The process that sends the append has not received it.

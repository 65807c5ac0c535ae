# A source that refused every append was `healthy`

**Found by** an independent tester (a model).

**Symptom.** After a promotion, status of the source had a problem with the remedies, but its health was `healthy`, the command exited with 0, and `tagstore_available` was 1.

**Cause.** [The earlier fix](bug-status-while-nothing-sells.md) kept the health of the nodes, as on a standby. But the source cannot tell a finished promotion from an interrupted one, after which no cluster accepts appends.

**Fix.** A cluster with a successor is `unavailable`. A standby keeps its health, since it was never meant to accept appends. The status command now says that it is read-only until its promotion.

**Test.** The case "read-only source" of `TestStatusNamesEachProblem`, which expected `healthy`. So did the end of `verify` with a standby, which now requires `unavailable` with no other problem.

**Cost.** The alert `TagstoreUnavailable` fires for a replaced source until it is stopped or no longer scraped, and `--require-redundant` fails there.

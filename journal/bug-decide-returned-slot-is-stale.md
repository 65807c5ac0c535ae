# A slot that returned to its owner cut the chain

**Found by** the developers, with 48 seeds of the progress tests instead of 2.

**How it showed.** In a rolling restart with `TrustsPeers`, 2 of 48 seeds repeated runs, where the test allows none. No answer was wrong.

**Cause.** A slot came back to an earlier owner without a snapshot, and that owner took its cached state for current.

**Fix.** The first command of a gained slot reads the events after the cached state, as it already did after a snapshot.

**Tests.** `TestEmptySnapshotMakesTheNextDecisionRead` in `internal/decide`. CI runs 48 seeds of the progress tests that have failed on any.

**Cost.** One read per gained slot.

# The only voter took its own roster for a later one

**Found by** a reviewer (a model) of [the fix for old rosters](bug-old-roster-leads-alone.md), which caused it. No release has it.

**How it showed.** The only voter was killed after a node had registered, and restarted on its current disk. That node's answer arrived while the voter
joined Raft. The voter wrote `sequencer/DIVERGED` and stopped, in 8 of 28 runs.

**Cause.** A commit index is stored only with the next write, so the last change of the map is not applied after a restart. The roster was compared with the applied map.

**Fix.** A roster with the same voters, whose entry is logged and not applied, is compared once that entry is applied, and before the voter leads. Any other later roster stops it at once.

**Test.** `TestOnlyVoterAcceptsItsOwnRosterBeforeItHasAppliedIt` and `TestOnlyVoterStopsBeforeItLeadsIfItsLogDoesNotYieldARoster`, in `internal/cluster/sequencer`.

**Cost.** None.

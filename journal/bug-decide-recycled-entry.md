# A cache entry was recycled while something referred to it

**Found by** the developers, from a failed seed of the simulator.

**How it showed.** A simulated read reached its gateway with an empty tag. That was the simulator's own mistake: it kept the executor's request in place of an encoding,
and delivered a delayed send after the resend had been answered. It now copies queries, and checks that none changes while its read is in flight.

**Cause.** Reading the code for it showed a real case. The executor recycles the entry of a narrow item that only one decision has used, and took `isRecentlyUsed` as the proof.
The cache's eviction clears that flag. An entry that was evicted while pinned could thus be zeroed while it was the suspect of a conflict, and the next append would panic. No process was seen to do so.

**Fix.** A flag of its own, which is never cleared.

**Test.** `TestEntryThatWasEvictedWhilePinnedIsNotRecycled` in `internal/decide`.

**Cost.** None measured.

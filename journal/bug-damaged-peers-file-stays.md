# The scrub did not repair a damaged peers file

**Found by** the fault test "flipped bits on each node", which chose that file on a running voter.

**Symptom.** The damage stayed for the test's whole minute. The next start would have used the older slot, and so forgotten the latest epoch of another voter.

**Cause.** The scrub looked only for read errors in that file, not at its checksums.

**Fix.** It replaces the file from memory if a slot is neither intact nor empty. A write now clears the rest of its slot, so no stale bytes remain.

An independent tester (a model) then deleted, truncated and zeroed the file, which all counted as empty slots. The scrub now also requires its full length and the latest durable slot.

**Test.** `TestEveryFlippedByteOfThePeersFileIsFoundAndRepaired` and `TestLostContentOfThePeersFileIsFoundAndRepaired`.

**Cost.** Each restart of another voter writes 16 KiB instead of a few hundred bytes.

# A scan misses intact entries behind damage

Found by the block store's random tests, and traced by a model that reviewed them. It is open. It was not run on real processes, and the releases were not checked.

**How it showed.** `TestNodeRepairsEachFaultOfEachFile/first_segment_unreadable_7` fails with `-seed-count 80`. After a repair, the node restarts without its checkpoint and refuses reads until a peer returns.
That is an outage, with no loss and no wrong answer. But the same cause defeats erasure. A node of three got one fault in one of its first three segments, finished its repair, and then received tombstones:

| Fault | Seeds | The erasure does not end | It ends, and an erased payload stays in the rewritten file |
|---|---|---|---|
| An unreadable page | 450 | 9 | 0 |
| 512 zero bytes | 450 | 2 | 3 |

All five seeds of the second row pass without the fault.

**Cause.** `scanAddresses` in `recordlog` resumes after damage only where the damaged length points, or at a block boundary. So it misses the rest of that write, although reads by address still succeed there.
The audit reads by address, so it repairs only the spans that have damaged entries. An intact entry of another span stays referenced, and no scan finds it:

- A replay without the checkpoint lacks that span.
- A rewrite is never complete, so the damaged file stays. With an unreadable block, each purge fails.
- With damaged bytes, the rewrite succeeds without having passed that entry to its edit.

**Wrong guess.** The replay does not skip the whole file: it visits the entries before the damage.

| Option | Result |
|---|---|
| The scan tries every address after damage | In a trial build, all 15 cases pass. Not applied: nobody has measured its cost, or checked that no payload can pass for an entry |
| The repair replaces each span with an entry that the scan misses | Not tried |

**Tests.** In `recordlog`, `TestKnownBugRewriteMissesAReadableEntryBehindAnUnreadableBlock` and `TestKnownBugErasureSucceedsButKeepsAnIntactEntryBehindDamage` are expected to fail.

# A scan misses intact entries behind damage

Found by the block store's random tests, and traced by a model that reviewed them. It is fixed for rewrites, and so for erasures, and open for a replay that precedes the rewrite. The releases were not checked.

**How it showed.** `TestNodeRepairsEachFaultOfEachFile/first_segment_unreadable_7` failed with `-seed-count 80`. After a repair, the node restarts without its checkpoint and refuses reads until a peer returns.
That is an outage, with no loss and no wrong answer. But the same cause defeats erasure. A node of three got one fault in one of its first three segments, finished its repair, and then received tombstones:

| Fault | Seeds | The erasure does not end | It ends, and an erased payload stays in the rewritten file |
|---|---|---|---|
| An unreadable page | 450 | 9 | 0 |
| 512 zero bytes | 450 | 2 | 3 |

All five seeds of the second row pass without the fault.

**Cause.** `scanAddresses` in `recordlog` resumed after damage only where the damaged length points, or at a block boundary. So it misses the rest of that write, although reads by address still succeed there.
The audit reads by address, so it repairs only the spans that have damaged entries. An intact entry of another span stays referenced, and no scan finds it:

- A replay without the checkpoint lacks that span.
- A rewrite is never complete, so the damaged file stays. With an unreadable block, each purge fails.
- With damaged bytes, the rewrite succeeds without having passed that entry to its edit.

**Wrong guess.** The replay does not skip the whole file: it visits the entries before the damage.

| Option | Result |
|---|---|
| The scan tries every address after damage | In a trial build, all 15 cases pass. Rejected: a payload of n bytes gets up to n chances to match a 32-bit checksum, each over up to a segment. It would also replay more of a torn tail |
| The repair replaces each span with an entry that the scan misses | Not tried |
| The owner tells a rewrite where its entries start | Applied |

**Fix.** `Rewrite.KnownAddresses` lists the referenced entries of a segment for the reclaimer, and the target blocks for the eraser. After damage, the scan also resumes at the next of them.
Each is the start of a real entry, and is tried at most once. The rewrite after a repair is therefore complete, and drops the damage together with the unreferenced entries behind it.
Later scans of the new file find every entry. A replay passes no addresses, so its results are unchanged.

**Cost.** One sort of a segment's references per rewrite, which was not timed. `ScanSegment` of 16 MiB in memory, as the median of three alternating runs:

| Entries of 300 bytes per write | Before | After |
|---|---|---|
| 1 | 18.0 ms | 17.0 ms |
| 1,000 | 8.4 ms | 8.5 ms |

**Tests.** These fail without the fix: `TestRewriteKeepsAReadableEntryBehindAnUnreadableBlock` and `TestErasureEditsAnIntactEntryBehindDamage` in `recordlog`, which now pass the address as the block store does,
and `TestErasureAfterARepairReachesTheEntriesBehindTheDamage` in `blockstore`. All 900 seeds of the first table pass, and so does `TestNodeRepairsEachFaultOfEachFile` with `-seed-count 80`.

**On real processes,** damage at random offsets did not show the bug in seven runs. A tester (a model) then zeroed the start of large writes below a checkpoint.
Three of four runs kept 57 to 73 of 600 erased payloads, two of them with no erasure pending. With the fix, none of eight did.
That tester also found that the block store's test passes without the eraser's addresses, since a complete rewrite comes first there.

**Still open.** A replay has no references, so a start without the checkpoint between the damage and the rewrite still lacks such entries, and needs a peer. `TestKnownBugReplayMissesAnIntactEntryBehindDamage` is expected to fail.

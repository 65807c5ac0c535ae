# Damage that no peer can repair

**Problem.** A replay ended at the first span with a damaged block, and expected peers to supply the rest. On a single node, one flipped bit in the
last 64 MiB therefore stopped every call, and the start also removed the index, whose files lay beyond the replay. A damaged record stopped the conversion.

| Option | Result |
|---|---|
| Accept every span, and repair its blocks afterwards | Rejected for replicated partitions. A span and its fetched block can share a torn write, and the node would report a position as durable that it never had |
| Accept it where the node is the only host | Chosen, if the span says that its blocks were durable before it. Otherwise a torn copy from the log search would supersede its intact original |
| Skip the block in the index | Wrong answers: a key or a conflicting event may be in it |
| Read its columns, which have their own checksum | Chosen. The index stays complete, so appends continue |
| Where that fails, record a *hole*, and refuse the lookups that start before its end | Chosen. A key has no position, so its lookups are all refused |
| Keep the holes in the checkpoint | Rejected. Operators may delete that file and keep the index, which would then answer wrongly. A hole is an entry of the index itself |
| Also pass a damaged span whose commits the feed has trimmed | Not built. Its blocks would have to be kept from the reclaimer for ever, which stops erasures |

A damaged block may hold a tombstone, so the events before it would be served unerased. Each span has the position of the latest tombstone, and only
one that covers that position makes the node refuse earlier events.

**Wrong guess.** Holes alone seemed enough. But the clients give every append a key, so a hole stops nearly all appends. The columns matter more.

**A returned segment above the log.** A start without the newest segment and the checkpoint continues at a random address, below the lost one in about half
of the cases. The running node now adopts the file, and continues above it, as a restart would.

**Conversion.** An old record has no columns, so a hole would have stopped the appends that the earlier release still took. Its old index runs have the key, types,
tags and quantities. A single node builds a block from those, and logs it as damaged. That reads each run that overlaps the batch, once per damaged MiB.

**A span with discarded blocks.** A relocation supersedes a span, and the purge then discards its blocks. A replay without the checkpoint took that span for damaged,
and let it count if it reached further than the first of the relocation's spans. The purge then removed the only copy of 57 events.

| Option | Result |
|---|---|
| A damaged span counts only where no intact one does, whatever their ranges | Chosen. It becomes the first chain |
| Purge nothing while an only replica has damage | Rejected. One flipped bit would stop every erasure for good |
| Purge nothing while a damaged span counts that an unusable one may have superseded | Chosen as well, for the case that the relocation's span is lost. The checkpoint keeps those ranges |
| Audit the segments that were rewritten after the checkpoint, before any purge | Chosen as well, since an old checkpoint can refer to discarded blocks too. An only replica writes a checkpoint after each rewrite, so a start usually audits nothing |

**A learner is no peer.** It may never pass the damage, so it does not change how the only replica replays.

**An intact copy beside a rewritten file.** The start used the highest generation, which kept the damage. It now takes an earlier one that has all
its intact entries and a damaged one too, and repeats the erasures as after any reverted segment.

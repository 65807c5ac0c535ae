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

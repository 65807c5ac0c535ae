# Converting the data of the first five releases

**Problem.** The [columnar store](columnar-epochs.md) reads only blocks, and five releases wrote records. Their data must open whole, also after all nodes were killed under load.
The log alone does not suffice. A record is logged before it has a position, and compaction removes the applied batches, so the older positions are only in the index runs.

## Options

| Option | Why or why not |
|---|---|
| The store reads both layouts | Every read, copy, repair and erasure would exist twice, for good |
| Backup and restore | Needs a second cluster, and loses what only the feed knows |
| An offline command | The salt of the log and the key of the fingerprints are only in the cluster's map, which a storage node does not store |
| **Each node converts after its registration** | Chosen. It knows the map and the feed. The cost is that the directory is marked as format 6 before any damage is known |

None but the last was built.

## Design

| Decision | Reason |
|---|---|
| A row keeps its record's lease, sequence and home | One node may have applied an append that another has only prepared. Peers merge rows by attempt |
| Blocks end where the lease changes, or at 256 rows | A read in order of position loads one block at a time. Larger blocks per lease would be loaded once per epoch |
| The key is derived from a split record | A damaged key entry then costs nothing |
| A prepared key entry gets a block for its partition alone | It does not tell which other partitions store the append. A block for all would let them skip its events |
| Positions are cut wherever the set of complete partitions changes | Lagging partitions, learners and lost runs are then one case. The cut moves to the end of an append |
| Damage becomes a span whose block does not exist | The store's ordinary repair fetches it. Ending the partition there would lose data if each replica has other damage |
| The store builds the index from the converted log | No second writer of the index, and the old files are gone by then |
| Two renames decide the conversion, and a crash repeats all of it | Resuming would need its own state, for a job of minutes |
| All segments are searched unless the feed shows that nothing is missing | Released versions [skipped entries](bug-skipped-entries-stay-unreachable.md). The first version missed that, and would have deleted the only copy |
| Each commit that the feed lists beyond a partition's ranges must have a converted row, or the old files stay | The first version searched for those records without checking the result. A single node without its last segment lost its old directory |
| A step ends at an eighth of the storage's memory in records | One batch per core took 1,087 MiB for appends of 8 MiB on a node of 256 MiB. It now takes 181 MiB, in one run on three nodes |

An overlay for the damaged partitions, on top of one chain for all, looked simpler. But a replay without the checkpoint drops a span without its block, and the chain below would then have claimed an empty range.

The [comparison](bug-old-copy-of-only-voter.md#the-comparison) of histories without nonces now runs on blocks. It covers a replica set at a time, and turns to single partitions only when no peer agrees.
A node serves a range to peers as soon as it has compared that range. Otherwise three replicas with different damage would wait for each other.

## Measurements

One node with `--memory 2GiB`, on a 32-thread virtual machine whose load from other work was 46 to 73. The files were in the page cache. Each store has 3 million events.

| Data | Runs | Conversion, s | Ready, s | Old log, index, MB | New log, index, MB |
|---|--:|--:|--:|--:|--:|
| On-sale of the fifth release, killed | 4 | 4.3 to 6.1 | 9.6 to 11.5 | 584, 474 | 667, 283 to 326 |
| `scripts/fill` on the fourth | 1 | 1.5 | 4.0 | 69, 126 | 174, 166 |
| The same with `-shared-tag` | 1 | 1.0 | 2.8 | 8, 30 | 78, 10 |

That is 490,000 to 700,000 on-sale events per second, and half as many with the index. A conversion takes 4.6 µs of processor time per event, of which the serial merge of the partitions' lists is 0.75.
The first space check required 1.25 times the old directory. The last row refuted that: fingerprints do not compress. The check now counts the postings of the old runs. It remains an
estimate, since a node of a large cluster has no postings for the tags of other partitions, so each write checks the space again.

A backup of the on-sale store took 7.9 s, and its restore 10.4 s, in single runs at a load of 65.

## Tests

`go run ./scripts/checkupgrade -old BINARY -new BINARY -nodes N [-kill] [-fault KIND]` stops a released cluster under load, and starts both binaries on copies of its data. It compares
the logs with keys and results, checks reads, totals and resends against the log, and repeats that after an emptied node has copied converted blocks.
It passed for each of the five releases on 1, 3 and 7 nodes, after SIGTERM and after SIGKILL, and in further runs with an old or an empty disk, a joining node, flipped bits on every node, damaged runs, and kills during the first start.
It found one bug outside the conversion: a read of whole appends across two chains reordered a header and its event.

The package's tests end the process before each change of the simulated disk, with and without a power loss. Mutations showed that two assertions took a range that was served as empty for a refused one.
Removing any single sync of the storage directory is not detected, because a later one covers it in the tested orders.

## Limits

- Damage in a partition without another replica stops the node, although its other events are intact. The old index has the tags of the lost record, so a row without a payload could be built from it.
- The index is built on one core.

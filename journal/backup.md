# Backup and restore

Problem: a restore must keep positions, keys, append boundaries and timestamps, in a cluster with another
partition count and hash secret. The public read has neither keys nor boundaries. The rejected options
below were rejected on paper and not measured. The last section has the figures.

## Reading

| Option | Outcome |
|---|---|
| Copy data directories | Ties the backup to the partition count, the secret and the storage format. |
| Replica copy requests | Return each record once per partition of its tags. |
| `LookupRecords` on home partitions, merged by the read operation | Chosen. It reuses hedging, failover and paging. |

Event checksums do not cover the key, so this lookup reads and verifies whole log entries. It always runs
in the background. The tool reads several position ranges at once and sizes them from the latest page:
every partition returns at least one record per page, which with long ranges of large records would read
up to 64 records to deliver two. It also checks that positions are dense.

Files hold protobuf messages instead of `protocol.Record`. That costs a decode on the gateway, and leaves
the storage format free to change.

## Writing

A restore is one chain of ordinary appends, so it adds no durability protocol. A match-all guard checked at
`position-1` pins each append. As a public condition it would make all 64 partitions participants and weigh
24 KiB of the lane's quota; the restore path adds the guard after routing.

Original timestamps travel as a list per commit batch, and as an escape (event count 0) in the Raft entry.
Normal traffic pays one byte per batch and one branch per commit. A field per request would cost a byte per
append on the leader's link, and a timestamp inside the record would change the key's digest.

A restore keeps no progress file: the target's head is the progress, and the append there is compared with
the backup. Comparing cluster IDs would stop a restored cluster from continuing its backup.

## Import

Keys derived from a running hash of the lines would let a file grow between imports, but two different files
with the same first event would silently lose it. The key therefore depends on the whole file. That needs a
first pass, which also validates every line before any write. The pass is single-threaded and took about
4 s of the first 8.5 s run on a million lines; parallel parsing is the next gain.

The shared JSON encoder compacts `data`. After an export and import, a resend with the original key would
then count as other events, so the export splices in the stored bytes.

### Validation before the first write

An export cut after a line inside an append imported as a shorter append under the original key, so the complete file was
then refused. A trailer line would detect every cut, but breaks tools that expect one event per line, and refuses a file that
was split on purpose. Each line carries `eventIndex` and `eventCount` instead, which also detects a cut at the start and a
repeated line. Files of earlier versions have neither, and only their positions can be checked.

A key that the store holds for other events was found when the write reached it. Scanning the store's keys costs the size of
the store, and a lookup call would add an operation to the gateway. The import instead sends each keyed append with a limit that
cannot hold, since the store tests the key first. For 500,000 single-event appends on three local nodes (one run, load average 34),
an import took 3.3 s into an empty store, where the check is skipped, and 6.7 s into one with 500,000 events. The checks count as
`limit_exceeded` in the request metrics. A batched key lookup would remove most of that time.

## Extending a backup

A run compared only the last segment with the store, and so reported success for a backup that could not be restored. It now
checks the SHA-256 of every segment, past the page cache. It does not decode them: file names and the manifest's contiguity pin the
inner boundaries, and the last segment is decoded anyway. Refetching a damaged segment from the store was rejected, because it would
hide a failing backup disk.

## An incomplete copy must not pass for a complete one

A cluster was ready during a restore: a seat sold again, and the restore could not resume. A tenth of an interrupted export imported with status 0.

| Option | Verdict |
|---|---|
| Gateways refuse by their copy of the map | A gateway with an old map answers from partial data |
| The state in the sequencer's log; the leader refuses appends, and each head reply carries the state | Chosen. It is linearizable, and a change fences the previous writer |
| A header and a trailer line in exports | Breaks programs that read one event per line, and `tail` removes the header |
| The export's range in every line | Chosen, for about 40 bytes per line. All 63 proper subsets of a 6-line export are refused |

A restore compares the histories before it takes the cluster offline, so that a wrong endpoint causes no outage.

Exports of earlier releases state no end, so no content can show a cut between two of their appends. The import now asks for the event count.
Asking for it for every file without a range would break each program that generates its own lines, so it is required only for lines with the fields
that every export has. A count detects a missing start and a gap too, which a last position does not. The first error omits the file's own count, which would invite copying it.

## Speed of the commands

One million single-event appends (282 MB as JSON Lines, 75 MB as a backup), between two `tagstore dev`
clusters of 3 nodes and 64 partitions. The figures are the range of three runs with data format 1, as the commands print
them. The 32-core machine was shared with other work, at a load average of about 36.

| Command | Time |
|---|---|
| `backup` | 1.7 to 2.3 s |
| `check-backup` | 1.0 to 1.2 s |
| `restore` | 4.5 to 4.6 s |
| `export` | 1.8 to 3.0 s |
| `import`, with validation | 7.7 to 8.7 s |

Into a store that is not empty, an import also looks up each key first. It repeats that while the cluster is offline if a client has appended meanwhile.
With the current format, 3.4 million purchases (352 MB as a backup) take 8.2 to 8.6 s to restore there, and a further `backup` of one event 0.1 s.
A restore or import stays within 131,072 tags of the indexes. Otherwise the commands have no rate limit, and their effect on the latency of other clients is not measured.

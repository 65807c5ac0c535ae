# A standby in another region

**Problem.** A loop of backup and restore lost 471 purchases on a tiny store, served nothing meanwhile, and had no way to stop the source.

**Design.** A standby is a restore that has no end and serves reads. Its source, its link and its list of histories are in the sequencer's log, and its progress is its head.
Each append commits at its position or not at all, so no copier needs a lease: two at once only waste work.

| Question | Chosen | Rejected |
|---|---|---|
| What is copied | Whole appends, through the `Backup` service | Blocks or the Raft log. They would tie both clusters to one partition count, secret and format |
| Transport | Polls of the head, and reads of ranges ahead over all endpoints | A pushing stream. It saves one round trip of a lag that is a quarter of the limit, and is bound to one gateway and one TCP window |
| Cluster ID | Its own, with the source as a history whose fork is open | The source's. After a promotion with loss, one ID would name two histories |
| A position of the source beyond the head | `unavailable`, checked against a list and a head of one moment | The node's map. It can be older than the head, which may then have passed the fork |
| Refusal | The new code `read_only`, from the sequencer | `unavailable`: clients would retry for 10 s and leave their gateway. A refusal by the lane: its map is stale just after a promotion |
| Key fences | A promotion sets the floor, which stops every earlier token | Copying them. They are not events, and a promotion with loss would lack the last ones anyway |
| Credentials | The `backup` token in the log, where the data that it can read is too. The `admin` token only in the command | Settings of each node: `start` would need a restart, and nodes could disagree |
| Failing back | An empty cluster | Reusing the old source. Its ID would name events of two clusters, and calls that it delayed could commit |

## Copiers

The first version had one copier. It reached 300,000 purchases a second on three nodes, but its lane was busy for 1.2 to 2.4 µs per append, and 3.1 µs with nine nodes.
So up to eight gateways take stripes of 32,768 positions. Each stores its stripe ahead, and its lane submits it once a head shows the position before.

All figures are from one machine that other work loaded (load average 20 to 60 on 32 cores), with 80 ms from a proxy. Each cell is one run.

| | One copier | Stripes of 32,768 | Stripes of 8,192 |
|---|---|---|---|
| 3,434,278 purchases from an idle source, 3 nodes | 13.5 s | 7.7 s | |
| The same, 9 nodes of 2 cores | 16.8 s | 12.1 s | |
| Lag at 300,000/s, p50 | 275 ms | 237 ms | 238 ms |
| Catch-up after an outage of 2 s, at 300,000/s | 7.5 s | 2.5 s | 3.0 s |

At a load average of about 100, the median lag was 2 to 3 s with either design, and one run of each never caught up.
What remains serial is the encoding of commit requests, their decision, and one commit and one head per stripe.

The list of copiers is replicated. Deriving it from the map would keep a gateway that runs but cannot reach the source, and each of its stripes would stall.
A first rule removed a copier one second after the whole link had failed, before the polls had timed out. A stall now counts only until the source's last answer.

## The shared write path

The same 3,434,278 purchases, restored into three nodes. The block format changed between the rows, and made the lane slower.

| Change | Time |
|---|---|
| Before | 10.9 to 12.7 s |
| The node waits for the indexes beside the writes, instead of the command between them | 11.5 s, one run |
| Batches are validated and hashed in parallel, decoded in place, and 24 instead of 8 are in flight | 7.7 to 8.6 s |

I expected the pauses for the indexes to be the limit. It was the one goroutine that decoded and hashed. A restore still uses one lane, which is now 75% busy.

## What an independent tester (a model) found

- A cluster that had been promoted could become a standby of its old source again, which still named it as its successor. Two clusters then accepted appends. Now no cluster follows after a promotion.
- New histories of the source were listed after the open one, so events got another `historyId`. The source's order now wins.
- An event can be copied as erased before its tombstone. After a promotion with loss, a repeated erasure skipped it, and other copies kept the data. An erasure now looks for the tombstones of copied events.

## Separate machines

One machine carries two clusters and the checked on-sale only at 120,000/s. Does the standby keep up with the real peak across 80 ms? Two clusters of six machines with 8 cores answer that.

At 6ae569b6, without TLS, the `totals` on-sale rose from nothing to 300,000/s at once, and had no violation. In two runs the lag jumped to 4.7 and 3.2 s in the first second.
It was still 2.5 s after 55 s in one, and 0.55 to 0.75 s from second 23 on in the other. The standby's machines used about 2 cores. A promotion after the load took 0.7 s.

## The sudden start

A reader's first ranges have one position each, and its window counted ranges. A copier blocks at its first page until its turn is near, so it had read 49 positions of its stripe by then.
The copiers therefore opened their TCP windows one after another; the source's sockets had been limited by the receiver's window for up to 744 ms. Both windows now count bytes.

While it caught up, the lane of one starved gateway was 50% busy, and its appends waited 54 ms for their turn, against 250 to 300 ms on the others. Its window held little more than one stripe, so the latency of that stripe set the rate.
With 2 GiB, the window and the limit of unindexed tags now hold two stripes, and a stripe may start 0.75 instead of 0.5 s ahead. I did not measure these changes separately, nor with a starved copier.
Removing a slow copier was rejected, since each change of the list restarts all copies.

One machine at a load average of 50 to 160, 3 source and 6 standby nodes of 2 GiB, 80 ms from the proxy. Each figure is one run.

| | Before | After |
|---|---|---|
| Highest lag in the first 2 s, at 200,000/s | 1.07, 0.66, 0.33 s | 0.68, 0.35, 0.81 s |
| The same at a load average of 150 to 195 | 1.96, 1.92 s | 1.03, 0.97 s |
| The same at 300,000/s | 1.45 s | 1.00 s |
| The same at 250,000/s, with a temporary proxy whose window doubles from 64 KiB to 1.1 MiB | 1.74 s | 1.00 s |
| Catch-up from an idle source | 6.4, 5.5 s | 6.7, 5.5 s |
| Catch-up after an outage of 3 s, at 200,000/s | 2.8, 1.7 s | **4.3, 7.2 s** |
| The same at a load average of 150 to 195 | Not within about 17 s, 10.2 s | **Neither within about 17 s** |
| The same after 2 s, at 300,000/s | 17.5 s | **Not within the run**, which had about 19 s left |

The last three rows are unexplained. From an idle source, both versions took 20.5 to 20.8 s of processor time, and a smaller window of ranges (4.7, 6.3 s) or of batches (5.3, 6.3 s) changed nothing beyond the noise.
One slow start of TCP remains, and takes about two more round trips with packets of 1,500 bytes.

With windows that count bytes (d6678eee), one such run had a lag of 1.9 s in the first second, p50 0.9 s and p99 2.4 s. The source was overloaded in it, with a p99 of 4.5 s, and no run without a standby served as a control.

The slower catch-up after an outage did not reproduce on a quiet machine. In three alternating pairs at 300,000/s, 6ae569b6 needed 10.8, 5.9 and 7.7 s, and 6450be2b 4.4, 7.4 and 7.6 s. The p99 lag fell from 592–724 ms to 301–313.

## Beside a starved source

The real on-sale at 100,000 to 150,000/s, 4 or 6 nodes with `GOMAXPROCS=2` on each side, 80 ms from the proxy, and a load average of 85 to 125 from other work. The source was overloaded in all three runs.
I expected the standby's leader to be the limit, since every append has a guard and a dependency. It is not: deciding took 2% of the standby's processor time and submitting 4%,
and the whole standby used 8.7 s where the source used 14.9 s. The source spent 5% on building pages for it. A trace of each page and batch showed this instead:

| Observation | Cause | Change |
|---|---|---|
| Pages took 160 to 1,060 ms. The lag was 1.1 s at p50 and 2.0 s at p99, and that of the source's own follower 0.7 and 1.4 s | The slowest page delays all later ones | None. A standby is no more current than a local reader, plus two round trips and a commit |
| In the two other runs a healthy copier was removed, and the lag rose to 4.6 and 7.6 s | A stall counted while the source answered for its head, which it does long before it serves a page | The proposer first reads the next position itself, and removes nobody if the head has moved by then |
| Each copier began with 65 reads of one position, of which the slowest took up to 940 ms | The window was filled before the size of an event was known | One range of 64 positions comes first |
| From the code: a new copier could lack the source's head for 250 ms per endpoint, and be removed for it | Its polls still slept for a watcher's interval | Watchers skip turns instead |

Five later runs at 100,000/s removed no copier. Their lag was 0.52, 0.59, 0.68, 0.68 and 3.4 s at p50, and 1.2, 1.2, 1.6, 1.8 and 4.6 s at p99, where the follower had 0.7, 0.9, 1.4, 1.0 and 1.5 s.
One run of the old code between them had 0.9 and 1.5 s, so they show no gain beyond the noise. The worst had the most overloaded source and no trace, and its 4 s in the first second are unexplained.
The first stripe of each copier still takes two reads in sequence.

Each change has a test in virtual time. Hedging a slow page at another endpoint was not built: when the whole source is slow, it only adds to the load.

## Speed

    go run ./scripts/measurestandby -source-endpoints ... -standby-endpoints ... -duration 12s -outage 3s

This sends 300,000 unconditional purchases a second, and delays the link by 80 ms. The figures are the range of three runs of `6450be2b`, between two clusters of 3 nodes with 3 GiB each on one machine of 32 cores.

| Measure | Result |
|---|---|
| Lag, p50 | 225 to 230 ms |
| Lag, p99, including the start of the load | 301 to 313 ms |
| Lag below 1 s again, after an outage of 3 s | 4.4 to 7.6 s |
| Promotion under that load | 0.6 to 0.7 s |

Between two clusters of six machines with 8 cores, the real on-sale at that rate had a lag of 0.9 s at p50 and 2.4 s at p99, in one run.
The link is not compressed. A gateway reads about 1 MiB ahead per 32 MiB of its `memory`, up to 96 MiB, which bounds its bytes per round trip.

# Reads of a lost partition delay other calls (open for the first seconds)

**Found by** an independent tester (a model), reads and the index.

**How it shows.** One partition has no running replica. With 1,000 subscribers of a tag on it, the node's other subscriptions are 6 to 12 s late.
With 100 such reads per second from one Go client, that client's appends on healthy partitions take up to 15.7 s.

**Cause**, from reading the code. Such a read fails only after 3 s. Until then it holds one of the subscription hub's 256 slots, or read credit, without which a `Pipeline` stream is paused.

**Fix.** A lane takes a partition for lost once all its replicas are marked down and have left its requests unanswered for 3 s. A late lookup of it then fails at once,
if eight others of the lane are late or several reads share it. Lookups are still sent, so one reply or registration ends the state.

Measured on 11 processes, with three of six storage nodes killed, on a loaded machine:

| Worst delay of the other calls | Before | First 7 s | Afterwards |
|---|---|---|---|
| A subscription beside 1,000 subscribers of the lost partition | 9 to 12 s | 3.4 s | 0.3 s |
| Appends of a client with 100 reads/s without tags | 18 s | 1.7 s | 0.1 s |

| Alternative | Result |
|---|---|
| The down mark alone | Not built. It refuses reads during a short restart, and reads of replicas that are cut off only from the voters |
| No lookup waits for a lost partition | A restart of 5 s refused 102 reads without retries instead of 63. A client with one such read at a time changed its gateway 45 times in 30 s instead of 5. The fix has 63 and 5 |
| Eight lookups wait, shared or not | Subscriptions stayed up to 12 s late: one lookup serves up to 65 equal reads, so four hold all slots of the hub |

**Test.** `gateway.TestFewReadsWaitForALostPartitionAfterOneTimeout`.

**Cost.** Calls in the last 3 s of a longer outage can be refused instead of delayed: 158 reads without retries instead of 125 in a restart of 8 s, and none with the Go client's retries.
Restarts of 1 and 2 s refused none. Retries are more frequent: with the 1,000 subscribers, the gateways used 27% of a core instead of 20%.
A Go client with many such reads also changes its gateway more often. An independent tester (a model) counted 64 moves instead of 7 in an outage of 24 s, at 50 reads per second.

**What remains.** The delays last until each lane has seen 3 s of silence. `gateway.TestReadOfALostPartitionEndsBeforeItsTimeout` is still expected to fail, since the first read waits for its timeout.

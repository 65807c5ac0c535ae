# Open: a storm delays other clients, and obedient clients commit less than a lone writer

**Found by** `tagstore bench storm`. [storm.md](storm.md) has the earlier work.

Unless stated, three nodes shared 3 cores and the load had one, for 8 s of storm. Other work kept the machine at a load average of 40 to 60, and shared the disk.

## The other clients' p99

At 5,000 attempts/s it was 1.91, 2.07, 1.45, 1.80 and 1.22 times its calm value. Two runs with a disturbed calm phase had 0.35 and 0.42. With all processes on 4 cores and 8,000 attempts/s it was 2.02 and 1.66.

A node's processor time rises from 0.33 to 0.61 cores, a third of it in system calls, and no function stands out. The guess was the key lookup and the log entry of each doomed append.
A build that refused known conflicts without either is incorrect, but bounds what batching or delaying them could gain. It gained nothing: the p99 was 19.7, 19.7 and 16.0 ms, against 12.3, 15.7 and 14.5 in alternating runs.
What remains is each attempt's read, with its head request, and the calls' own transport. Delaying those reads would delay the writer that wins too, and was not built.

## Clients that obey `retryAfterMs`

600 HTTP clients made 41 to 81% of a lone writer's rate in nine runs. Much of the loss is in the first 2 to 3 s, which can have under 10 commits/s. Each client then reads the tag's 1,000 or more events.
The turns of `lane/rereads.go` follow the server's speed, so probably the pages queue in the client processes, ahead of the one call that could commit.

| Attempt | Share of a lone writer | 1,000 rereading attempts/s | |
|---|---|---|---|
| Unchanged, alternating with the third row | 70, 51, 41% | 95 commits/s | |
| After each turn, pause for eight times its duration | 76, 90% | Not measured | Dropped: the next row shows what it costs rereaders |
| The same only while 16 turns wait, and someone reads only the new events | 55, 59, 51% | 12 commits/s | Dropped |
| While 16 turns wait, the next awaits an append on the item, for up to that pause | 42, 70, 37% | 155 commits/s | Dropped |
| No lock claims for plain writers | 65, 72, 49% | Not measured | A wrong guess: the same start |
| Retry times 8 ms apart instead of 2 | 38% | Not measured | Dropped |

Only the unconditional pause removed the slow start. It would also slow every pair of plain writers that reread a tag of 32 events or more.

**Test.** None, since both are timings.

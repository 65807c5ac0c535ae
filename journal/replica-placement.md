# Replica placement: one goal, and one rule for reaching it

**Problem.** One greedy rule chose each move by itself: least overlap, then least load. Independent testers (models) found two outages, and the columnar write path added a third need.

- The repair after one lost node filled the three other disks, and all appends stopped. The planner knew no sizes, and a copy paused only where appends are refused too.
- After a zone's return on 12 machines, one node held all 64 partitions. The repair had used up the limit on storage machines in the other zones.
- A gateway sends one block per replica set. The greedy rule formed 43 sets on 48 new machines, and up to 76 on 14 hosts after some history.

## Design

| Step | File | Rule |
|---|---|---|
| Hosts | `hosts.go` | Take machines from the zones in turn, those with the most replicas first. Give each host one replica in turn, as far as the spread allows. That is its quota |
| Goal | `layout.go` | Keep the layout if it meets the quotas and the spread, with no more sets than hosts. Otherwise build sets that resemble the largest current ones, each with as many partitions as the quotas allow |
| Moves | `review.go` | A move repairs a partition, or spreads it further, or brings it nearer to the goal without narrowing its spread. Only the first two may leave the goal |
| Space | `space.go` | A move starts only if a quarter of the learner's data plus 192 MiB stays free. The leader cancels it at half of that quarter, and the learner pauses by itself at 192 MiB |

Each set exhausts a host or makes a zone, machine or node mandatory for all later sets, so there are about as many sets as hosts at most. Equal zones give a third of that, and each node is in one.
The goal is soft state, and the map's format is unchanged. The limit of 48 hosts is one argument of the plan: `TestLayoutCanGiveEachReplicaItsOwnMachine` passes 192.

A node without partitions now reports every 5 s.

## The size of a copy

A node stores a record once for all its partitions. The first version divided the log in proportion to the indexes, and reserved three times a partition's share.
A tester (a model) filled a disk again with 24 tags per append: a partition then holds a third of all records, 15 times its share. The learner also paused on a measurement up to 200 ms old,
and still stored its outstanding ranges. It passed its limit by 67 MiB, and 75% of appends were refused.

- **The plan.** A replica reports the sum of its records' lengths and headers, at most its whole log, plus its index and the outputs of one flush and one merge.
  Learners that start together on a node copy each record once, so they count as at most the whole data of nodes that hold their partitions. Without that rule, a test started 9 of 48 copies that all fitted.
- **The sum** is kept in memory for each run. Flushes and merges carry it over, and after a start a paced job reads each run's list of records. Until then the whole log is the bound.
  Storing it in the run would save that read, but the runs of earlier releases would still need the job.
- **The learner** (`replica/space.go`) subtracts from the measurement what it has logged since, and what its records will still cause. It drops a copied range or a fetched reply that does not fit, and starts no flush or merge without room.
  Fetches had no such limit before. Predicting a record's index was the other option: a tag of 2 bytes can cause 60 times as many, so the bound would stop copies of large payloads. A memtable's size is known instead.

Four nodes on real processes, one killed, one run each. Every append succeeded.

| Tags | Data | Free space | Replicas of the three others | Free space after the repair |
|--:|--:|--:|---|--:|
| 1 | 405 MiB | 400 MiB | 58, 57, 58 | 314 MiB |
| 1 | 405 MiB | 700 MiB | 64, 64, 64 | 571 MiB |
| 24 or 30 | 536 MiB | 400 MiB | 48, 48, 48: withheld | 397 MiB |
| 24 | 536 MiB | 700 MiB | 49, 49, 49 | 536 MiB |
| 24 | 536 MiB | 1,000 MiB | 64, 64, 64 | 490 MiB |
| 24, with a plan that reserves only the share and never cancels | 536 MiB | 400 MiB | 48, 48, 48: paused | 192 MiB |

## Results

`go test ./internal/cluster/placement -run AnyHistory -histories 300` applies 8 random changes to each cluster: added machines, drains, outages of a zone or machine, returns, and changes of leader during moves.
It has 1 to 5 zones, 1 to 3 nodes per machine and 7 to 100 partitions. The figures cover its 2,375 settled states. The least number of moves is the sum of the load that nodes have gained.

| | Greedy rule | Goal |
|---|--:|--:|
| Histories with an unbalanced zone or a narrow spread | 100 of 300 | 0 |
| Sets per host, mean and worst | 1.74, 5.43 | 0.58, 1.00 |
| Most sets of one node, mean and worst | 7.9, 53 | 3.2, 18 |
| Moves against the least number | 1.12 | 1.23 |

The worst node was the only machine of its zone, which must share a set with each host of the others. The tests assert no more sets than hosts, and for one node at most 12 more than the ratio of the highest load to the lowest.
Those two bounds are measured, not proved. Growing from 3 to 12 nodes still takes the least number of moves, 144.

With the first estimate of sizes, four real nodes held about 640 MiB each, and one was killed (one run each). Every append succeeded, before and after its return.

| Free space | Replicas of the three others | Free space after the repair |
|--:|---|--:|
| 250 MiB | 48, 48, 48: withheld | 246 MiB |
| 430 MiB | 51, 50, 51 | 384 MiB |
| 700 MiB | 64, 64, 64 | 491 MiB |

A review runs on the leader's commit path after each change of the map, and every 2 s. With a new plan after a zone's death, `BenchmarkReviewLayout` took 1.4 ms for 48 nodes, 5.5 ms for 3,000, and 47 ms for 3,000 with 1,024 partitions.

## What failed, and other options

- **Free space in the quotas.** The first version capped each quota by the node's room, and added hosts until all fitted. Moves change the room, which changed the hosts, which reversed the moves: 3 of 300 histories with small disks never converged.
  Space now only admits or refuses a move, so the goal stays fixed and the moves end. The price is that a small disk keeps less than its quota, and others more.
- **Counting the storage machines of the current map.** A layout between two goals has the machines of both, so a zone whose nodes returned one by one raised the count: 12 sets instead of 4 on 24 machines. The count now comes from the previous goal.
  A new leader has none, so an election during moves can still leave a few more storage machines.
- **Trying every node for a repair** took 2.7 s per review with 3,000 full disks and 1,024 partitions. The 32 nodes with the most room take 37 ms.
- **Intervals on a line,** sorted by zone and cut into three rows, need no search and give few sets. By calculation, replacing one of 16 hosts of a zone can then move all 64 of its replicas instead of 4. Not built.
- **Other orders of the sets** gave 1.23 to 1.26 times the least number of moves, so the simplest stayed.

## Limits

- The goal counts partitions, not bytes, and never moves a replica off a disk that appends are filling.
- A node that returns after its repair counts its old records as data until its sweep has removed them, which delays moves back to it.
- A learner logs a record again even if another partition of its node has it. The sweep judges a record by its tags, so it keeps both copies, also after a cancellation. Reclaiming one needs a test of its address against the indexes.
- The bound ignores the log's compression, so a repair of compressible records can be withheld although it would fit.

# Deterministic simulation

## Problem

Leaderless storage and voter recovery are our own protocols. Each package tests them against scripted peers, so
no test saw a replica move, a wiped disk and a full disk together. Real processes can, but cannot replay a failure.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| Disk | Pebble's `MemFS`: its crash draws random numbers in map order, and each sync copies the file. | A small file system that can undo each unsynced sector and directory change. |
| Background work | One atomic call: no crash could fall between a write and its fsync. | Coroutines, suspended at file operations. Bug 7 needed two jobs to interleave. |
| Internal invariants | Hooks in the product. | An observer of the messages and of the synced bytes. |
| Replay | `testing/cryptotest`: it is global, so seeds could not run in parallel. | The gateway's generated keys now come from the environment. |
| Fault mix | Only subsets of all faults. | Also three groups of faults that interact. Their gain was not measured. |

A seed costs 0.09 to 0.13 CPU-seconds on a shared machine. A quarter is allocation, and 5% is the search of the disks.

## Bugs found

| | Seen in | Bug | Fix |
|---|---|---|---|
| 1 | 4 of 2,000 seeds | A node with a full disk stopped when it was assigned a partition. | The first flush creates the index directory. |
| 2 | 1 of 3,000 | Entries overwritten before their write corrupted the Raft log. `tagstore verify` found it first. | Drop them from the pending record. |
| 3 | 1 of 3,000 | A rolled-back follower and its leader exchanged one append without pause. Duplication made it exponential. | Ignore rejections at or below the match index. |
| 4 | 2 of 15,000 | A dead learner blocked the drain of a voter for ever. | It is no longer a desired voter. |
| 5 | 1 of 15,000 | **Data loss.** A wiped outgoing replica was ready at once, so the next wipe destroyed the last copy. | Readiness includes outgoing replicas. |
| 6 | 2 seeds | A crash during `init` left the voters in a cluster whose map nobody had, and `init` was then refused. | Announce the roster after the first snapshot is durable. |
| 7 | 1 seed | **Lost durability.** A compaction only logged its failed directory fsync, which had discarded the name of a new segment. | Every failed fsync stops the node. Writers open the directory before they change it. |
| 8 | 17 of 300 | **Wrong answers**, minutes after an optimization: a pooled parser kept a fingerprint of another cluster in the same process. | The cache is keyed by the hasher. |
| 9 | 1 of 5,000 | A repeated registration undid a drain, and the absent node became a voter. | Reject registrations that predate a removal. |
| 10 | 1 of 5,000 | An `init` kept inviting its first voter after its own node had joined another cluster. | It ends then. |
| 11 | 7 of 110,000 | A replica without a link to the leader got fences from followers, but not the map that they named. It kept its in-doubt records until the link returned. | Fences wait at most 1 s for their map. |
| 12 | 1 of 110,000 | **Permanent outage.** After a change from two voters to one, a crash lost the commit index of the removal. Raft needed the vote of a member that the roster no longer listed. | The only voter commits through the roster's version. Members of the applied map stay addressable. |
| 13 | 1 of 100,000 | Of two concurrent `init` calls, the loser's `Bootstrap` was delayed by 5 s and claimed a voter that had just been wiped. | `Bootstrap` must repeat a nonce of the voter's current process start. |
| 14 | 1 of 40,000 | **No cluster formed.** A voter crashed before it stored the first map, and an overlapping `init` claimed it. The second voter abandoned the first cluster. The third had won an election and so left recovery, where alone that decision was made. A scenario for the next step showed that an agent that had received the first map stayed bound to it. | A leaderless voter also yields on the reply to a fence query, as it would after a restart. An agent discards the first map when the leader falls silent. Never yielding after a vote was rejected: the candidate may yield before that vote arrives. |
| 15 | 5 of 20,000, all with overlapping `init` calls and 1 s of faults | **No cluster formed.** Voters abandoned their cluster for one whose only voter had not synced its map. That voter crashed and then joined the abandoned cluster. | Voters yield only to a durable map. |
| 16 | 58 of 4,000 with overlapping `init` calls and one disk lost within 2 s | **No cluster formed.** Voters adopted the first roster without the map, which only the lost disk held. Or a voter kept refusing the cluster that it had abandoned for one that then vanished. | An empty voter fetches and stores the first map before it adopts that roster. An abandoned cluster is refused for three election timeouts. 6 of 12,000 runs still fail. In the three examined, a second voter had not joined yet when a leader was elected, which is the state of two empty voters. |

## Where the test was wrong

- The checker rejected a chain member whose dependency reported a duplicate. After a lease expires, the gateway
  finds a call's own commit by its key. The duplicate now counts if no other call sent those events.
- The audit expected every dead voter to leave. Five voters on five machines keep a dead one by design.
- The 5 s for in-doubt records started while heartbeats delayed by 6 s still renewed a dead gateway's lease.
- The simulated disk reported a failed fsync to one descriptor. Linux reports it to all that are open.
- After bug 10 the simulator added no node during `init`, until [membership-and-placement.md](membership-and-placement.md#bootstrap) solved the remaining case.

## Results

After fix 10, 55,000 fresh seeds (163 simulated hours) passed: 5,000 on each of 11 commits.
A later campaign of 110,000 seeds found bugs 11 and 12.

All 55 mutants fail a test. The simulation package alone detects 45 within 299 seeds, and 10 of those escape the
tests of their own package. At first four mutants survived everything. Three got a test or a new check of
acknowledgments. The fourth, that fences wait for a current map, left the list: a node that does not know a
partition has acknowledged nothing for it, so that rule only saves a fetch. A fifth was detected by about one
seed in 150 and survived a later run, so it got a scenario.

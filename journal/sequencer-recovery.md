# Recovering a voter whose disk may be old

## Problem

Raft assumes that a voter keeps what it acknowledged. A voter restarted on an empty directory, an old
copy or a damaged log breaks that in three ways: it can help elect a leader that lacks a committed
entry, vote twice in one term, or acknowledge a deposed leader. It cannot detect an old copy by itself.

## Options

| Option | Result |
|---|---|
| Trust the disk | Loses commits. With the check removed, `TestVoterWithOldDiskWaitsForHolderOfCommits` elects a leader without them. |
| Classify the disk, and rejoin a stale voter as a learner under a new member ID | The first design; not built. After a total power loss no leader exists to say what a voter acknowledged, so torn tails look like old disks and every voter becomes a learner. A delayed invitation can also reach a wiped node. |
| Keep the member ID, and bound elections by a floor | **Chosen.** No classification: intact, old, damaged and empty disks, initial voters and new learners take one path. |

## The floor

A starting member asks the other voters for their term and last entry, until the answers intersect
every majority (2 of 2, 3 of 4). It joins in the highest term with that term's vote spent. Until its
log reaches the highest reported entry, it supports only candidates that have reached it. After a total
power loss the voter with the longest log satisfies every floor, so an election succeeds.

Details that turned out to matter:

- A report includes unsynced entries, because a follower can acknowledge an entry before the leader
  has synced it. The reporter can then lose that tail, and a fixed floor would block elections for
  good. So the member keeps asking and uses each voter's lowest report.
- etcd raft never lowers a follower's match index within a term. Its heartbeat would make a rolled-back
  follower panic, or commit an overwritten entry. Heartbeats therefore carry the term of their commit
  index. On a mismatch the follower makes the leader campaign at once, which resets the match index.
  A restart on an intact disk causes no election.
- `Bootstrap` only installs the first snapshot. Recovery follows as usual, so a delayed `Bootstrap` cannot make
  a wiped voter vote.
- Two empty voters do not count each other's reports, unless no voter has ever stored an entry.

## The silent voter

With five voters one may stay silent. The first version waited three election timeouts, by which a
running leader or candidate has discarded the acknowledgment or vote that the member forgot. A suspended
one has not. `peer_fences_test.go` scripts both cases; on that version one lost an acknowledged commit,
and the other elected two leaders in one term.

| Option | Result |
|---|---|
| Wait for all voters | One dead voter would block every restart. |
| Start numbers of all voters in every Raft message | They must be ordered and survive a reporter's restart, but a counter on disk repeats after a rollback. |
| The silent voter must step down | A restarted reporter has forgotten whom it fenced, so every restart would cause an election. |
| Reporters withhold votes and acknowledgments until the silent voter counts nothing older | **Chosen** (`peer_fences.go`). A leader shows that by committing its log of that moment through other voters, so an ordinary restart causes no election. |

A request names the voters that the member awaits, not the silent ones, so learners and removed voters
are fenced too. The review found two more gaps, on paper only:

- A candidate sent its vote requests before its term was durable, so after a crash its report could
  omit a term in which the member had voted. They now wait for the fsync.
- A leader can commit an entry that it has not synced, crash, and then report a log without it. A member
  is therefore ready only once it holds the log that a leader reported, not as soon as it reaches the floor.

## The single voter

The log file cannot show whether an unreadable last frame was torn or was damaged after its fsync.
Refusing both needs an operator after a power loss. A marker frame in the same file shares a sector with
the frame that it vouches for. So a single voter syncs its last entry's ID to a separate file before it
acknowledges, which also reveals truncation. The price is a second fsync per group of commits.

## Named phases

The state of a recovery was three flags (`forced`, `hasEpoch`, `syncing`) and the absence of a Raft member: 16
combinations, tested in four files. `Sequencer` had 116 methods, and any of them could set a flag.

| Option | Result |
|---|---|
| One enumeration that includes the forced recovery | An operator can force it in any phase, and the member's epoch depends on which. That needs eight values, or a join inside `ForceRecovery`, which would change the order of messages |
| Four phases, and the basis as a second field | Chosen. The only step back is `abandonClaim` |

The rounds, the survey and the problems became methods of `recovery`. It shares only `localNode` with the other parts, and
`Sequencer` has 56 methods. A simulation's digest covers the time and the bytes of every message: 600 seeds gave the same
digests before and after.

## Limits

- A second disk lost before the first voter is ready again is outside the fault model.
- A single voter cannot detect an old copy of its whole directory. It stops if a replica has applied a
  position beyond its head.

## Evidence

`TestRandomFaultsLoseNoCommit` runs 3 and 5 voters through power loss, isolation, stalled disks,
rollbacks, wipes, message loss and reordering, with 60 fault steps per seed. 2,500 seeds passed, and
1,200 with voter changes added. Twelve guards were then removed one at a time: nine removals failed a
test at once, and three (adopting the term, spending the vote, discarding the leader after a dropped
proposal) were caught only after a test was added or sharpened.

On three idle processes of a shared machine, the leader was killed six times. The next append was
answered after 0.33 to 0.42 s. The node was ready again within 0.35 s, also the three times that its
data directory (about 100 events) was deleted.

With the fences, 500 seeds passed again, and 500 with suspensions and one-way link failures added. Neither
found a bug that `tagstore verify` then did: entries overwritten between two writes share a frame with
their replacements, and replay took the frame as consecutive.

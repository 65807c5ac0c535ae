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
| Keep the member ID, and bound elections by a floor | **Chosen.** No classification: intact, old, damaged and empty disks, founding voters and new learners take one path. |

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
- `Found` only installs the first snapshot. Recovery follows as usual, so a delayed `Found` cannot make
  a wiped voter vote.
- Two empty voters do not count each other's reports, unless no voter has ever stored an entry.

## Limits

- A second disk lost before the first voter is ready again is outside the fault model.
- A single voter has nobody to ask. It refuses to serve from a damaged log, and stops if a replica has
  applied a position beyond its head. It cannot tell a damaged last frame from a torn one.
- With more than three voters, one may stay silent. The member then waits three election timeouts, by
  which a running leader or candidate has discarded the acknowledgment or vote that the member forgot.
  If the silent voter is that leader or candidate and its process is suspended for longer, in the same
  moment as the disk rollback, it can still count it. Closing this needs start numbers of all voters in
  every Raft message; it is not built. Three voters always hear from both others.

## Evidence

`TestRandomFaultsLoseNoCommit` runs 3 and 5 voters through power loss, isolation, stalled disks,
rollbacks, wipes, message loss and reordering, with 60 fault steps per seed. 2,500 seeds passed, and
1,200 with voter changes added. Twelve guards were then removed one at a time: nine removals failed a
test at once, and three (adopting the term, spending the vote, discarding the leader after a dropped
proposal) were caught only after a test was added or sharpened.

On three idle processes of a shared machine, the leader was killed six times. The next append was
answered after 0.33 to 0.42 s. The node was ready again within 0.35 s, also the three times that its
data directory (about 100 events) was deleted.

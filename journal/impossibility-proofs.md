# What the fault model excludes, and why

Five cases end in a wrong answer that tagstore neither prevents nor refuses. Each is one line of the [fault model](../docs/concepts.md#fault-model).
Each proof gives two executions that the deciding nodes cannot tell apart. Progress is required in one, and that same progress is wrong in the other.
A design can escape only by dropping an assumption or the requirement, so each section names those designs, and why none was built.

## Common assumptions

- **Local inputs.** A process acts only on its data directory, its settings with the DNS records of their names, its messages, its random numbers and its clocks.
  There is no storage that cannot be rolled back, and no registry outside the cluster.
- **Asynchrony.** Messages may be delayed for any finite time, and nodes may be down for any time. A timeout or a refused connection therefore proves nothing about a node's data.
- **Progress is finite.** If a node must act, it does so after finitely many steps. An execution that gives it the same inputs until then gets the same action.

In each pair, the clocks and random numbers of the deciding nodes are equal. Where one execution contains more history, the other is idle for that long.

## 1. The first node returns with its old disk and its old settings

**Requirements.** (a) A one-node cluster whose settings name no other node serves again after a restart, without an operator. (b) A one-node cluster
can grow, and keep its cluster ID and its clients.

| Execution | Steps |
|---|---|
| Right | A runs alone with the settings S, and stops with the disk D. It starts with D and S. |
| Wrong | The same until the stop, at which D is copied. A grows into A, B and C by any procedure, and they acknowledge an append. A starts with the copy of D and with S, and the messages of B and C are delayed. A client that knows only A's address reads. |

A has the same inputs in both. By (a) it answers in the first, so it answers in the second, without the acknowledged append. ∎

The proof needs S, and fails if the growth forces other settings on A. That part is [refused](bug-old-roster-leads-alone.md#growth-needs-a-seed), so an old disk under a current `join` is tolerated. For a name with many addresses, see the [review](#review).
What remains is a rollback of both, as from an image of the whole machine, or of the DNS record of a name in `join`.
An earlier release let a cluster grow under S. A then refuses to start on its current disk until S has changed. If its very first start under this release is on the copy, the proof applies as it stands.

**Other designs.** One that never grows a one-node cluster drops (b): users would restore a backup into a new cluster. One that asks an operator at each start drops (a).

**Test.** `sequencer.TestOldDiskLeadsOnlyWithItsOldSeeds`.

## 2. A former voter has lost its data while another voter's disk is old

**Requirements.** (a) Of three voters, any two can replace the third, without a change of any node's settings. (b) After all nodes have stopped, the three voters
resume without an operator once they are connected, also if one of them has an empty disk. They do not need a node that is no voter.

| Execution | Steps |
|---|---|
| Right | A, B and C are the voters. All nodes stop at time t. C loses its disk. The three start, and every other node stays down. |
| Wrong | The same until t, when B stops and A's disk is copied. A and C replace B with a new node D. C loses its disk, and A and D replace it with a new node E. An append is acknowledged, and all nodes stop. A starts on the copy, B on its own disk, and C on an empty one. Every other node stays down. |

A, B and C have the same inputs in both. By (b) they serve in the first, so they serve in the second, without the acknowledged append. ∎

If C starts on a copy from t instead, the right execution has no disk fault at all. So the proof holds even for a design that never counts an empty disk.

**One disk is not enough.** The first change after an old copy was committed by a majority of that copy's voters. A restarted voter needs reports from enough others to
intersect every majority, so one reporter has logged the change, unless it has lost data too. It names the next voters, to which the same applies. A former voter that has
lost its data knows the current voters again once it is ready, because it stores them first. So the wrong execution needs two unrepaired disks, of which one may belong to a node that has left the cluster.

**Other designs.** One that refuses to count an empty disk would stop the variant in the table, but not the one with two old copies. It would need `recover-sequencer`, and so a new cluster ID, after one lost disk and a power loss.
One that replaces a voter only after an operator has named the successor in the others' settings drops (a): a dead voter would stay until somebody restarts the two that remain.
tagstore uses such settings where they exist: beside an empty disk the voters [await their seeds](bug-former-voters-without-roster-file.md).

**Test.** `sequencer.TestFormerVotersThatKnowNoSuccessorTolerateOneOldDisk`, and `TestRandomRosterChangesAndOldDisksLoseNoCommit` for one disk at a time.

## 3. An earlier release has assigned positions twice

The voters have lost acknowledged commits before the upgrade, so the promises were already broken. The question is only whether a later release can always stop a replica that holds them.

**Assumption.** Under data formats 1 to 4, no disk records which leader made a commit, and the voters drop a commit once a majority of its partition has applied it. Those releases cannot be changed.

**Requirement.** After the upgrade, a partition serves while a majority of its replicas is connected, if none of them has lost data.

A partition has the replicas X, Y and Z. Z is down from before position p until after the upgrade, and Y is down from the upgrade on.

| Execution | Steps under the earlier release |
|---|---|
| Right | X and Y store the records r and s. r commits at p with the timestamp t, and s never commits. A later commit in another partition follows. X and Y report both positions as applied, and the voters drop the commit of r. |
| Wrong | X and Y store r and s. r commits at p with the timestamp t, but only X applies it before a pause. The voters return on old copies without that commit, and s commits at p, also with the timestamp t. Y applies it. The same later commit follows. X resumes at p, which no check of that release contradicts. X and Y report both positions as applied, and the voters drop the commit of s. |

Let the voters restart in the first execution too, before they commit r, so that their terms agree. Once they have compacted their logs, only Y's disk differs. X must serve r at p
in the first execution, so it does in the second, where s was acknowledged at p. ∎

The same holds if X resumes under data format 5, which compares no records either.

**Other designs.** An upgrade that awaits every replica and compares all their records finds the disagreement. It drops the requirement: one absent replica blocks it. That [has since been built](bug-majority-outvotes-the-only-copy.md), so this proof now covers only clusters that have run the fifth or sixth release.

The proof needs X to resume under an earlier release. A replica that first returns under this one [is checked](bug-old-copy-of-only-voter.md#the-comparison).

From data format 5 on, each commit has its leader's random ID, and the check is exact.

**Test.** `sequencer.TestPositionsThatAnEarlierReleaseReusedAreCheckedByTime`.

## 4. Two groups that do not name each other each run `init`

**Requirement.** `init` creates a cluster from connected nodes whose settings name no node outside that group.

| Execution | Steps |
|---|---|
| Right | The groups G and H belong to two installations. Each runs `init`. |
| Wrong | The same nodes, settings and commands, from an operator who meant one cluster. |

The executions differ in no input of any node, so both end with two clusters. ∎

Each of them keeps every promise, under its own cluster ID. They refuse each other's nodes and cursors. Groups with a `join` list in common [form one cluster](bug-overlapping-init.md).

**Other designs.** A cluster name or a list of all nodes in the settings does not help, since the operator can give each group its own. A registry outside the cluster drops the first common assumption, and each group can be given its own too.

**Test.** `membership.TestGroupsCreateTwoClustersOnlyWithDisjointSeeds`.

## 5. The start of a call is not observable

**Requirements.** (a) A call that began before a refusal of its key never commits. (b) Without faults, a call that begins after the refusal can commit, also in a process that has not heard of the refusal.

P is such a process. The call of another process is refused, and the reason for that then ends, as after a refund.

| Execution | With a stopped clock | Without a `fenceToken` |
|---|---|---|
| Right | The refusal happens. P then begins its call. | The refusal happens. P then sends its request, which arrives at time t. |
| Wrong | P begins its call, and its machine is suspended with all its clocks before the first message. The refusal happens. P resumes, with the clock readings of the right execution. | P sends its request, and the network delays it. The refusal happens. The request arrives at t. |

In the first column, P and all nodes have the same inputs in both executions, at any number of round trips. In the second, the request has no value that depends on when it was sent, so all
nodes have, and P does nothing but wait for the answer. By (b) the right execution commits, so the wrong one does, against (a). ∎

In both wrong executions the two calls overlap, so the commit is linearizable: its condition and limits hold at its position, and the key commits once. The four promises of durability, conditions, order and idempotency
do not depend on (a).

**Other designs.** Refusing a refused key for ever drops (b), and stores a record for every buyer of a sold-out show. Failing each call that cannot prove that it is later drops (b) too; that was [tried](bug-limits-of-final-refusals.md).
Requiring a token in every keyed append would refuse the second column, so that one is impossible only for a single request without a prior exchange. It was not built, because it ends
the plain HTTP append with an idempotency key, for which every caller would need the [token protocol](../docs/api.md#final-refusals). A caller who needs (a) has that protocol, and both clients use it.
A clock that counts suspensions would make the first column rarer, but a hypervisor can stop that one too.

**Test.** `sequencer.TestCallIsFencedOnlyIfItsClockDatesItBeforeTheRefusal`. `gateway.TestEveryAppendWithACallersKeyHasAToken` covers the start of a call without a token, and `TestKnownBugDelayedSendWithoutAFenceTokenCommitsAfterARefusal` its effect.

## 6. A refusal without a log entry cannot stop a copy of its request

**Requirements.** (a) A gateway that reaches no other node may still tell a caller that its request has no effect, as `unavailable` and `overloaded` do. (b) A valid append commits if it arrives at a gateway that reaches all majorities, whichever other gateway is cut off.

G is cut off from all other nodes, and H is not. R is one request.

| Execution | Steps |
|---|---|
| Right | The caller sends R to a proxy, which passes it to H, and nothing to G. |
| Wrong | The caller sends R to a proxy, which passes it to G. G refuses it by (a). The proxy passes a copy to H, and then gives the caller G's answer, or loses H's answer and gives it one of its own kind. |

H and all nodes that it reaches have the same inputs in both executions. By (b) R commits in the first, so it does in the second, whose caller has been refused. ∎

The fault model's network cannot do this, because a copy of a packet belongs to the same TCP connection, which delivers it once. Only a program that ends the caller's connection and opens another can.
With an idempotency key the append still commits at most once, and its condition holds. A refusal that fences the key has a log entry, and stops a copy that has a `fenceToken`.

**Other designs.** Without (a), every call through a cut-off or overloaded gateway would end as `outcome_unknown`, or would need a log entry when the cluster can least afford one.
A request could name the one gateway that may accept it, which drops (b) for every caller behind a load balancer.

**Test.** `TestKnownBugDefiniteErrorHidesACommitBehindAProxyThatResends`.

## Review

By a model that wrote neither the proofs nor the code. It asked whether the executions are indistinguishable, whether the product needs the requirement, and whether the fault model excludes more than is proved.

| Proof | Verdict |
|---|---|
| 1 | **Holds.** It extends to any settings that name only nodes which missed the growth. But the reviewed code did not tolerate all that remains inside the model; see below. |
| 2 | **Holds.** Requirement (a) is a choice, but dropping it gains nothing against two bad disks: with fixed voters, A and C can commit alone and then both lose their data. The line said "old directory", which could include B's own disk and so exclude a single old copy. It now does not. On real processes, A's old copy waited beside B and C, both with C's own disk and with one that had been emptied and was ready again. |
| 3 | **Holds for its execution, and not for the whole line.** See below. Checked on paper only. |
| 4 | **Holds.** The line said "disjoint lists", which includes two nodes that name each other. The proof does not, and five such arrangements each formed one cluster on real processes, with concurrent and with successive calls. The line now follows the proof. |
| 5 | **Holds** for a stopped caller and for one request without a token. Requirement (b) is needed, or a refused buyer could never retry the key. The line named only the caller's clock, but the leader's measures the age of a refusal: when it gained 2 s in the sequencer's test cluster, an earlier call continued. That dependency is proved only if all nodes' clocks gain together, so [two voters now measure the age](bug-leader-clock-dates-refusal.md). |
| 6 | **Holds,** by another model, and on paper only. The right execution must pass R through the same proxy, or H sees another connection. The copy may also reach H first, as after a proxy's timeout. Requirement (a) is a choice: an append without a quorum may also time out. The remark on final refusals was too wide, and now names its conditions: a copy without a `fenceToken` is a later call by [proof 5](#5-the-start-of-a-call-is-not-observable), and the conflict of an append without a key, or with `isNewKey`, fences nothing. |
| [Bare positions](histories.md#what-no-system-can-detect) | **Holds,** given dense positions from 1 and programs that send no ID. Both are earlier promises of this product, not necessities: a random first position per history would avoid it. The line omitted two kinds of cluster that accept bare positions, those restored with `--complete` and those restored under data formats 1 to 3. It now covers them. |

None of the lines weakens durability, conditions, order or idempotency for crashes and restarts, and one old disk at a time remains inside the model.

**A name in `join` is not enough.** The growth accepts any one node of a name as the second voter, but a restarted only voter awaits just a majority of the name's addresses, itself included.
With five addresses, the two later voters paused and two nodes that had missed the growth, an old disk sold a seat twice on real processes. Its settings and the DNS records were current, so this is a bug, not a limit.
The only voter now awaits every address of a name, as it does every listed seed. The growth and the survey must agree on the nodes of a seed, which ruled out three more cases.
A load balancer may show the second voter to the growth and another node to the survey, so a node counts only at an address of its own ID. A seed that is a node's ID counts for that node alone.
And the address family is fixed beforehand: "all addresses of either family" would let a pause choose the family without the later voter, and "all of both" would block a node that has `localhost` in `join` and listens on `127.0.0.1`.

**A replica that first returns after the upgrade can be checked.** Proof 3 needs X to have resumed under the earlier release. If it has not, the voters dropped the commit at p on the word of Y and Z,
so every majority with X contains a replica that has applied it. X can compare its records through the dropped position with that peer, and the rest with the feed, before it serves. That keeps the requirement.
That check [has since been built](bug-old-copy-of-only-voter.md#the-comparison), and the line now names only a node that has run under an earlier release.

### A reused attempt ID

By a second model, which wrote neither proof 3 nor the comparison. A replica X that first returns after the upgrade can still serve a lost record r, if its replacement s has the same position, timestamp and attempt ID.
X was down when s was prepared, so both Y and Z acknowledged s. There are two cases.

**Y stores s, and has not applied it: not a limit.** Every majority with X then holds the evidence. Y abstained if it had applied nothing of the range, and when it first needed an older record from X, X accepted r.
Y now answers for the feed's commits from its prepared records (`replica.TestPeerThatOnlyPreparedTheReplacementContradictsTheLostCommit`).

**Y stores r under that attempt ID: impossible.** The assumption and the requirement are those of [proof 3](#3-an-earlier-release-has-assigned-positions-twice). In addition, an earlier release acknowledges a prepare whose attempt ID
it already stores without comparing the bytes, and its voters keep no event data. Let r and s have no key, and differ only in their data. Z is down from the upgrade on.

| Execution | Steps under the earlier release |
|---|---|
| Right | X and Y store r as the attempt a, and Y is cut off. r commits at p with the timestamp t. X applies it, and stops until after the upgrade. The voters restart. Y is connected again, receives a resend of a, and applies r. |
| Wrong | The same until X stops. The voters return on copies from before a's lease, and grant that lease ID again. s gets the attempt ID a. Z stores it, and Y acknowledges it as a resend. s commits at p with the timestamp t. Y applies r. |

Once the voters have compacted their logs, only Z's disk has a trace of s. X and Y must serve r at p in the first execution, so they do in the second, where s was acknowledged at p. ∎

So a lost record can remain on a node that never ran again under an earlier release, if a peer that did holds it too. When Z returns, it differs from both others and stops, although it has the only copy of s.
Its directory stays intact, but the node that stops is the minority, not necessarily the one with the lost history. Both cases were run in the replica's test cluster, not with an earlier release's processes.

**Review of that proof,** by a third model, which wrote neither it nor proof 3, but then closed the first case. **It holds, with three additions.**

- The assumption is true: `replica/prepare.go` stores a record only if its attempt's slot is empty, and acknowledges it either way.
- The right execution must match the voters' state too. Their next lease IDs and Raft indexes can be made equal with idle entries. The lease of a must also have ended in both, since its holder and watermark may differ. Both take finite time.
- Y's disk is equal in both, because a resend writes nothing. Z's progress reports name only positions, so Z can make the same ones in the right execution by applying r.

It needs a peer that stores r and has run under an earlier release since the loss, and a replacement with the same position, timestamp and attempt ID. The fault model's line now names exactly those.
It does not prove that Z must stop: Z, X and Y cannot tell this execution from one in which Z alone holds the lost record, so stopping the minority is a choice. The alternative stops the partition whenever one replica has a lost commit.
That alternative [is now the choice](bug-majority-outvotes-the-only-copy.md).

# Each change of leader adds an entry to the voters' state

**Found by** the developers (models). It is open.

**How it shows.** The voters keep the first position and a random nonce of each leader that has committed an event. An entry takes 32 bytes of memory.
A million of them, one a minute for two years, took 18 MB in a snapshot and 64 ms to encode.

**Cause.** With that list the voters [stop a storage node that has applied lost commits](bug-old-copy-of-only-voter.md#a-replica-that-returns-late), however late it returns.

**Attempts.** Both truncate the list, and differ in the answer to a node whose position precedes it.

| Answer | Result |
|---|---|
| Accept it, unless the timestamps contradict it | The earlier design, with 1,024 entries. A late node served lost events |
| Refuse it | With 2 entries, 18 of 100 simulation seeds stopped an intact node as divergent. A larger bound makes that rarer, but stops any node whose disk or copy is old enough, and that node may have the only copy of an append |

**No bounded state is exact.** The requirements are: (a) a node that has followed the true history is accepted, at any age of its disk; (b) a node that has applied a lost commit is refused; (c) the voters decide, from their state and the node's request.

1. After each restart of the voters, they cannot know whether their disks are old copies from which another leader has already continued. So each such leader can start in at least two ways, of which either may be the lost one.
2. After n of them there are 2^n histories with the same head. If the voters' state has fewer than n bits, two histories H and H' share one.
3. Let a node follow H just beyond the first leader at which they differ, and stop. Its request is the same whether H is true, or is then lost and replaced by H'.
4. By (a) the voters accept it in H, so they accept it in H', against (b). ∎

A hash of the truncated entries does not help, since the node would need all later entries to extend its own hash, and it was absent.

**Which premises are choices.** (b) goes beyond the fault model, in which no commit is lost. It stays because the alternative is a wrong answer. (c) is a choice too: the node could compare its records with other replicas.
That was not built. A peer's absence would then block a node that is intact, and two replicas with the same lost commit would confirm each other.
A leader could also keep the previous nonce if no voter has restarted since. That leaves one entry per restart, so it is no bound, and it would make the detection depend on the epochs of processes.

**Test.** `TestTermStartsAreBounded` is the expected failure.

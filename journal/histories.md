# The list of histories, and positions that name theirs

## The problem

A restore, an import with positions and a forced recovery assign positions again. A number from the lost history then names other events, and a condition with it misses some.
Five releases had patched this four times: a header with the cluster ID, one shared position per cluster, a table of received positions in each client, and a mark for calls whose positions the table lacked.
Four cases still committed a wrong append, each with an expected-failure test:

| Case | Why it passed |
|---|---|
| The client had since received the same number for the same tags | The table guessed a position's origin from its value |
| A library of the third release | It sent the header by itself, with the ID of whichever cluster it had reached |
| An empty cluster replaced the lost one | The libraries had no way to carry an ID with one position |
| An earlier, shorter restore of the same backup | Its positions lay below the new cluster's shared position |

The old rule also refused too much. Every cursor of the source got `cluster_changed`, although a cursor at or before the fork had lost nothing. With a standby, that would be the ordinary case.

## The design

- The cluster map lists the earlier histories: an ID and a fork each (`dcb.Histories`). The list is in the sequencer's log and snapshot, in status and in backups.
- A condition, limit, read, count and lock request has a cluster ID beside its positions. Each mark of a cursor already had one.
- `cursor.Bound.Check` is the only rule. A position is valid if its ID is the current one, or is listed and the position does not exceed that fork.
  A bare position above 0 is valid only if the list is empty, or the operator has declared each entry complete.

**Why that is exact.** An entry (H, f) states that the first f events of H are the first f events of this cluster. A restore copies or compares them, and a recovery keeps its log through the head.
The cluster then only appends, so the statement stays true until the next recovery, which lowers every fork to its head and changes the ID.
A caller that holds (H, p) with p ≤ f has therefore seen a prefix of this cluster's log. Any other pair is refused.

Since a valid pair stays valid, the API checks it once, against the node's map. Only a bare position can become ambiguous while its call runs, when a restore ends, so the lanes check that again.
A node whose map predates a whole restore may refuse a valid pair with `cluster_changed`, as it would have before that restore. It accepts no invalid one.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the ID travels | In the header, as before | The libraries of three releases send it by themselves, so it proves nothing. It now only selects the cluster. The price: an HTTP or gRPC program that used it correctly on a restored cluster gets an error, and must add the field |
| | One ID per request | A decider's append has its own condition and the application's limits, whose histories may differ |
| | A position type with the ID inside | Every program would stop compiling, also on a cluster that was never restored |
| | A range of numbers per history | Positions are documented as dense, and only the lost cluster knew its head |
| | A field beside each position | Chosen. It adds 18 bytes to a condition. The fast decoder does not allocate for it |
| Bare positions in a restored cluster | Accept them through the lowest fork | My first plan, and the old rule. It is wrong for a sibling, which no list has. It also gains little: a program without IDs fails at its first append beyond the fork anyway |
| | Record each restore in the backup | A backup may be read-only, or one of several copies |
| | Refuse all above 0 | Chosen. The shared position, its two headers and its rules of inheritance are gone. A stored number stays usable with the source's ID, which status shows |
| A running client whose cluster is replaced | Let it continue if its positions are valid | It would silently lose acknowledged appends, and its fence tokens and call scopes belong to the old sequencer. It still gets `cluster_changed` |
| The list of a restore | The server merges | A refused restore must undo its change. The command sends the whole list, and the server lowers the forks to the head when the restore ends, which also covers a cancellation |

## Data of earlier formats

| Format | What it stores | List |
|---|---|---|
| 1 to 3 | No record of a restore or recovery | Empty, as these releases treated it |
| 4 and 5, restored | One fork, without the source's ID | One entry with an empty ID. It refuses bare positions, and matches no cursor |
| 4 and 5, recovered | The recoveries' IDs, and the first fork | From log entries, each ended history. From a snapshot, only the first: several recoveries can start one history, so the later IDs and forks do not follow from it |

So two voters can list different numbers of such histories. Both lists are true, but events take their ID from them, so [the leader's replaces the others](bug-history-ids-differ-between-voters.md).

## What no system can detect

**Claim.** A cluster that accepts bare positions cannot refuse those of a history of which it has no record.

Let cluster C be initialized empty, and receive n appends. In execution 1, a program reads C at position p ≤ n, and later sends a condition with the bare number p.
In execution 2, that program has read p from another cluster, and sends the same bytes at the same time, while another program makes the read of execution 1.
C has exchanged no message with the other cluster, so its disks, settings and messages are equal in both executions, and it gives the same answer.
Execution 1 is the read and append of every program that sends no ID, and must commit. So the append of execution 2 commits too.

A client library does not help: a number that a new process passes to it has no origin either.
The only escapes are to refuse every bare position in every cluster, which fails execution 1, or to make the number identify its history, which dense positions exclude.
The same proof covers the source of a restore, which has no record of its copies. After `restore --complete` the operator has stated that no such position exists.

Both escapes [have been tried](bug-bare-position-on-replaced-cluster.md). A position with its ID is refused in all of these cases (`TestLostPositionIsRefusedByAnEmptyReplacement`).

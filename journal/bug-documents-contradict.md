# The documents contradicted each other

**Found by** a model that listed the promises of `0b4a788c`, independently of their authors. Another (a model) then compared each with the merged manual, the help texts, the comments and the code.

**Cause.** Most facts stood on several pages, and a change rewrote one of them. The merge into fewer pages had removed one side of some.

"Ran" means real processes. The other rows follow from the code or from the named test.

| Subject | The two statements | The product | Outcome |
|---|---|---|---|
| Which refusals are final | Any refused append; only one that is neither provisional nor in a chain | The second | The merge left one list, which the guarantee links to |
| A partition without a quorum | It stops only its own operations; others wait 3.5 s | Others succeed, but late | The promise stays, with a known issue |
| The loss of two machines | Only shared partitions stop; that size may have 3 voters | Two of 3 voters stop everything | The table of sizes requires 5 voters for that |
| A full disk | Reads and restarts work; reads can stop, and a start can fail | A start on a full copy-on-write file system needs `O_DIRECT` | The fault model names that. The stopped reads are a known issue |
| Bare positions after an import | Valid without an earlier history; refused if the source did | Ran: it lists a history without an ID, and refuses them | The help of `restore` says so |
| Bare positions after `restore --complete` | Valid; only if the source took them; also after a promotion | Ran: refused if the source did | The API has the one rule, by `isComplete` |
| `historyId` and position | Unique; old copies of the voters reuse positions | They keep the ID. That is [outside the fault model](bug-old-copy-of-only-voter.md) | That row says so |
| The binary of `backup` | Of the cluster's release; any that supports its version | Ran: this one backs up the sixth release, which refuses version 7 | Both say the second |
| Neighbouring releases | They run together; none ran beside another | Ran: an upgrade from `0b4a788c`, a rollback and the raise answered all 35,212 calls | True since there is a second release |
| `/readyz` | No fault; a gateway without storage passes | Ran: it passed | [Fixed](bug-cut-gateway-passes-readiness.md) |
| When votes move | After `dead-timeout`; after 3 s; within 5 s | After 3 s if a restart would wait, and the move then takes its time | The setting says so. The gap is a known issue |
| Machines that store | Growth never lowers them; all of 11, but 6 of 12 | A grown cluster keeps its number (`TestGrowthBeyond12MachinesMovesNoReplica`) | Both pages say that the figures are for a new cluster |
| When erased bytes go | Within a minute; longer after a long load; derived keys never | The first erasure reads all that was logged since the last quiet time, so no constant bounds it | The table names the exception. Both are known issues |
| Timestamps in the future | Inherited after an import; 0.2% more after a restore; always from a clock | Ran: an import that was 50 minutes ahead gave 6 s more | The help of `import` and the guarantees say so |
| Reads of 1,024 items | Up to 30% slower; up to 75% more processor time | | Both compared past releases, and are removed |
| The 96 machines | Of 2 cores; five had 8 | The second | The README says so |
| Empty values | Two flags of every command; four more settings | Ran: `serve` takes those | The API's rule is for the other commands |
| The wait for a lock | At most 4 s; tens of seconds; the deadline | Refused after 4 s without `TrustsPeers`, apart from outages and long histories | The package's comment separates the cases. Longer waits are a known issue |
| A refusal through a worker | No earlier call commits; except one that had not started | A request without a token begins when the worker's gateway reads it | The schema says so. It is a [limit of the fault model](bug-limits-of-final-refusals.md) |
| Times in a command | Put them there; a retry with a new one is `idempotency_key_reused` | Both: it is another command | The rule adds that a repetition keeps them |
| `fenced` | After an expected refusal; only after a known one | After any known fence | The schema says so |
| Requests per purchase | One; more after a wrong estimate | Usually one | The package's comment now says so too |
| An item that is not selected | Later commands conflict; until the deadline | The second | The page says so, beside the known issue |
| Plain writers beside a lock | In order, within 1 s; one can wait longer | The second, if others have short timeouts | The bound stays, with a known issue |
| Stored events | They never change; they can be erased | The second | The page was merged, and the comments of Go and TypeScript now name the erasure |
| The speed of workers | That of Go; a lower figure from another commit | | Both are removed |
| Python | Only Go and TypeScript mark a call's start and shorten joined cursors | It sends a fence token. Ran: it sent joined cursors whole, and was refused | [Fixed](bug-joined-cursors-too-long.md) |
| `ErrResultUnavailable` | Do not repeat; its code means "repeat" | `Committed` tells them apart. Another code would change released programs | The table of answers has that condition |

## Promises that the merge had dropped

These still hold, and are stated again: a rolling upgrade and the chart's changes fail no call; a node stays within `memory`, apart from the known issues; backups of every release restore;
missing and truncated files are repaired; a key lookup reports every erasure; clients cannot append the type of tombstones; a secret has 16 characters; timestamps fall back to the voters' median;
a leader with a stalled disk hands over.

All flags, metrics and exported names of `0b4a788c` still exist. That compared the help of both binaries, the metrics of two running clusters, `go doc`, and the exports of TypeScript and Python.

**Tests.** Those of the two fixes. `TestDocumentedCommandsWork` runs the manual's commands, but no test compares two statements.

# Without `TrustsPeers`, an outage is reported as an overloaded item

**Open.** Found by an independent tester (a model), with four processes, 200 commands/s on one folded show, and restarts of all nodes.

**How it showed.** 2 to 4% of the commands got `overloaded`, with the advice to compare a total. The item serves 800 a second.

**Cause.** The bound on waits exempts only commands that pause before a retry. Those that wait for a lock or for admission count as late after 0.5 s of the outage.

**Attempts.** Using the executor's detector of outages, as the other bounds do, failed none of the tester's 9,412 commands. But a saturated store then sheds its load later.
`TestIsolatedSaleOnASaturatedStoreRecoversFromAnOutage` requires a goodput of 75% from 6 to 10 s after an outage, so each variant failed it, and the change was undone.

| A wait does not count | Goodput in percent, by seed |
|---|---|
| Unchanged | 76, 75, 75 |
| During the outage, and for as long afterwards | 72, 70 |
| The same, but a route that is already late refuses | 71, 73 |
| The same, until the executor's first refusal | 72, 74, 73 |
| The same, below 1,024 commands | 74, 74, 75 |
| The same, until a later lock request is late | 74, 77, 74, 74 |
| Only during the outage | 73, 74 |

By the counts of requests, the recovery has the same course, and starts later. A fix needs cheaper turns, or a measure of the item's capacity from before the outage.

**Test.** `TestKnownBugWaitDuringAnOutageRefusesCommands`.

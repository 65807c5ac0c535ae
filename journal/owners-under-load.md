# Owners under continuing load: outages, slow machines and moves

## Problem

At ead39c6 a command ran where it arrived after 2 s without an owner. After an outage every process therefore read and locked every hot show,
and the sale stayed below 3% of its rate. A hot show stayed on a slow machine. The simulator could see neither, since its load ended with the faults.

Cluster figures are single runs on 48 servers of 2 cores and 16 clients of 4, with TLS. Some client machines run at half the speed of others. The executor, the locks
and the servers changed between the runs, so a figure shows what one change gains alone only where that is stated. No run had a wrong answer.
The causes come from the stage timers, logged twice a second in each process.

## Outage

All servers are killed for 3 s. They serve again about 2 s after their start.

| Design | Arrivals/s | After the servers' start |
|---|--:|---|
| Commands wait unless 20 probes of the store succeed without an owner | 150,000 | The hot show is steady after 11 s |
| The same | 200,000 | The hot show sells nothing for 14 s. The table has 30 new versions |
| Also the three changes below | 200,000 | 90% of the rate from 7 s, and of the hot show from 8 s. The table has 5 new versions |

With the last design at 200,000/s, an outage of 30 s has its first commits 5 s after the start, and the hot show is back after 11 s. A paused leader stops the hot show for 2 s,
and 72,000 commands get no verdict. In each case the hot owner keeps its item or has already got it, but runs few decisions for some seconds. The cause is not known.

Waiting creates a backlog, of 70,000 commands per process in the second run. It showed three costs that grew with a queue:

- Each session that joined routed all waiting commands again, and each tick checked all calls for their end (14% of a loop).
- The window of an owner was 32 MiB, or 110,000 commands. It is now also 32,768 commands.
- An iteration of the loop took all inputs, but ran 256 decisions. A flooded owner refused 100,000 commands/s, ran 400, and lost its sessions.

Most of the backlog is still refused as overloaded: an owner's own commands have been queued for over 1 s when the others' arrive.

The test for progress found one more cause. A restarted gateway dropped reports until it had a cluster map, and members send their table only once.
So an outage could assign all slots anew, without snapshots. With that fix, and with the streams' heartbeats added to the simulator, recovery there took 4 s instead of 7.

## Moving a hot item

| Option | Result at 310,000/s |
|---|---|
| The new owner waits up to 1 s for the previous one's backlog | Not run at this rate. In the simulator both then appended, and cut each other's chains |
| It waits while the previous owner makes progress (61720a2) | A few commands waited for locks and finished at 10 to 80/s, which held the show for 4 s |
| The previous owner returns all commands without an append in flight, and sends its final state (chosen) | The successor started within one 0.5 s sample, and read no history |

Members skip table versions, so none knows who last ran a slot. Waiting only for the owner in the previous table let two members overlap in the broker's tests. A new owner
now waits for all. Returning late commands replaced the 20 ms delay before a release.

## Choosing the owner

| Option | Result |
|---|---|
| Any queue delay counts | Simulated: after a burst the item moved again and again, and goodput stayed below 50% for 11 s. An owner that is catching up now reports none |
| The successor has the least queue delay | That was a process without items on a slow machine: 264,000/s, with 15,000/s on the hot show |
| The successor has the least intake delay (chosen) | It is 0.3 to 0.5 ms on fast machines and 1.4 ms on slow ones, also without items. The next run had 288,000/s and 36,000/s, but its first owner needed no exchange, so this rule has only a unit test |
| The first exchange is part of the first rebalancing (f63efc4) | It moved the show off a fast machine that still had its other slots. The successor had conflicts on narrow items, and 34,000 commands got no verdict; a run without a move answered all. Removed, without another run |
| Dismissing a saturated owner, as for a slow network | Rejected by argument: if the item is too much for every member, all are dismissed in turn |

In the simulator, an owner that becomes three times slower holds goodput near 42%. With the exchange it is back above 90% after 2 to 3 s.

Linked items first got one owner whenever lock waits were frequent. Baskets that needed a whole simulated core then fell to 0%, so members also report their processor time.
Slots were not spread again afterwards, because an imbalance had to exceed 1,000 commands/s. A command now counts with its cost.

## To the owner and back

The mean is 16 to 18 ms up to 200,000/s and 21 to 25 ms at 310,000/s, against a budget of 12. Two round trips to a relay take 6 to 12 ms of that.
Sending at once on a session with fewer than two messages per epoch cannot help at these rates, and was not timed at low ones. Halving the relay's epoch would save about 2.5 ms, but nearly
double the frames of a machine that has 1.2 busy cores, so it was not built. The first second took 70 to 95 ms, because relays were added with a time constant of 1 s and
started on gateways that also took appends. It took 27 ms in the last run.

## Other rules in an equal executable

Equal items do not show that a flag changes the events. Checking every decision at its origin before the append would be exact, but ties a chain to its slowest origin.
Both ends now decide some commands on the initial states and compare hashes. That misses a threshold, and rules that refuse everything on those states. Workers compare only items.
Trying every command until 8 replies had arrived took 9% of a flooded owner's loop over a whole run. A link delivers in order, so its first 32 commands suffice.

## Idle deciders

600 idle deciders and their node, in one process, took 1.14 cores above the node's own. With heartbeats 2 s apart they take 0.12. That compares ead39c6 with the whole release.

## Size

| | ead39c6 | Now |
|---|--:|--:|
| Lines of the router | 1,582 | 2,004 |
| Lines of the driver, with its monitor | 586 | 885 |
| Lines of the broker and its service | 1,383 | 1,601 |
| Methods of `Router` | 54 | 79 |
| Timeouts of the router, with the count of probes | 6 | 7 |

The router grew. It lost the wait for an owner and the delay of a release, and gained the count of probes, the bound on a link's queue delay and the time to become idle.
The adaptive backlog limit and the simulator's copy of the driver's loop are gone.

## Open

[relays.md](relays.md) and [configurations.md](configurations.md) have the later changes.

- A deploy with baskets does not recover within 10 s for 2 of 10 simulator seeds. Their states have no exact copy, so each cut folds a history again, on saturated processes.
- The hot owner also serves its own 19,000 callers a second. Its loop is 50% busy at 55,000 decisions/s, and up to 95% in other half seconds, probably during garbage collection.
- A command that was merely in flight to two lost owners fails like the one that crashed them.

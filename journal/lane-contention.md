# Contention, retries and chains on the columnar lane

**Problem.** [The lane](columnar-lane.md) had none of the gateway's handling of contention: plain writers starved beside chains, a storm wrote every attempt, and checks
over 3 s failed. Chain members and events with metadata took the route with an object and a callback each. All of that had to move without a cost for uncontended rows.

## Design

| Question | Choice | Rejected |
|---|---|---|
| State of a contended row | An object only for a row whose condition item has conflicted within a second | |
| A sure loser with a key | A commit request without a write, whose one guard fails | The gateway's head request and key lookup. That is a second mechanism, and its head usually costs a log entry too |
| A guard without tags, or a long one | A query beside the epoch. The row parks, and gives up its attempt after 1 s | Writing it again every 3 s, as the gateway did |
| A lock that drains for a member with a new attempt | `LockMoveAttempt` renames the attempt at the leader | Failing the handoff, which cuts the chains behind it at each restart of a replica |
| Large rows | Their own epochs, in the same frames | |
| Windows of items | One in each contended item; none for limits, whose refused rows write nothing | 251 shared by hash |

## Wrong guesses

- **A second write for each retry is cheap, because retries are rare.** They are while the conflict window is long. With the simulator's window of 64 events nearly each
  member was retried: a burst took 1.1 s instead of 0.6 s, and commands were overtaken in 4 of 24 runs. Outdated checks are now repeated for the stored attempt, and 24 of 24 runs pass.
- **The lane makes an overloaded sale slower.** 14 of 40 seeds had a rate of 750 instead of 880/s, against 6 of 40 with the gateway. Those were the seeds that draw mutable
  states. With such states in every seed, both missed the test's bound of 2 s in 3 of 28. The cause was in `internal/decide`.
- **A request without events is a check.** That of a chain is an append, and succeeded although its key had committed. The simulator found it in its first hundred seeds.

## Forwarded epochs are not ported

They let a gateway pass its frames to another one, because a chain enters at a single gateway. The question was whether one with two threads carries 100,000 members a second beside 24 storage nodes.

    scripts/measure.py --gateway-nodes 4 --extra-storage-nodes 21 separate-roles onsale --style decide --trust-peers --hot-share 1 --processes 8 --rate RATE --duration 10s

The table has the owner's gateway during 3 s of each run, from its processor time and its stage histogram. Other work kept the load at 50 to 65 on 32 threads, which lengthens
these times, and held the owner's process below the offered rate. So no run met the latency limits.

| | Offered/s | Members/s | Cores | µs each |
|---|--:|--:|--:|--:|
| A call object for each member | 100,000 | 57,900 | 1.12 | 19.4 |
| Members in batches (edacdaff) | 100,000 | 56,100 | 0.79 | 14.1 |
| | 100,000 | 94,500 | 1.20 | 12.7 |
| | 110,000 | 101,400 | 1.22 | 12.0 |

That leaves slack, so forwarding is gone with its two messages and its choice of forwarders. The lane's own goroutine takes a third of that time. A single gateway, which also relays all commands and serves
the follower, took 16.4 and 17.6 µs, against 21.9 µs before. Packets between real machines cost more than those on loopback, and were not measured. Events with metadata were not timed.

## A hot item on a saturated machine: not solved

With three servers confined to one or three threads, the routed hot show got 11 to 56% of its arrivals through, and the other shows 35 to 93%. The guess was the equal credit of each connection, since
the owner's carries the commands of all processes. So a stream whose members mostly depend on each other got half of its token's share. Each figure is the hot show's fraction, divided by that of the others, in alternating runs:

| Servers | Equal shares | Half for the chain |
|---|---|---|
| Three threads, 150,000/s | 0.33, 0.32 | 0.22, 0.46 |
| One thread, 42,000/s | 0.63, 0.34 | 0.47, 0.39 |

That shows no gain, so it was not kept. The machine's load of 50 to 75 also starved the owner's process, which may hide one.

The executor's window is a second equal share, since its base is 1,024 members for most processes. With that base at eight times its share of the arrivals, and half of the credit too,
the figure was 0.44 and 0.41 against 0.17 and 0.21. But unchanged runs range from 0.17 to 0.63, and attempts per purchase rose to as much as 1.11. It was not kept either, and needs a quiet machine.

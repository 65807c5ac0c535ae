# Assigning clients to gateways, and slow machines

## Problem

On 48 machines of 2 cores, a gateway carries about 30,000 appends/s and a client process sends 19,000. Clients chose by hash, or all took
their first endpoint, so two often shared a gateway while others were idle. The benchmark hid that by rotating the endpoints. `should_move`
(last in 88f0c91) acted only beside a stream of 30,000 calls/s, once a minute, and sent the client to a random gateway.
A delay of 100 ms on a gateway or on the leader broke the latency limits for as long as it lasted.

## Design

| Question | Options | Choice and reason |
|---|---|---|
| Who plans | Each gateway from a shared table, or the leader | The leader. Gateways hold tables of different ages, and would choose the same target. |
| Transport | Membership heartbeats, or probes | Probes. Heartbeats take 400 ms, are not aligned, and pass relays in a large cluster, so they measure no round trip to the leader. Probes cost the leader 190 frames/s with 19 gateways. |
| Load | Calls/s, or processor time | Processor time of the process, divided among streams by their calls. It includes subscriptions, relayed commands and other roles. |
| Idle clients | One score for load and count, or two rules | Two rules. With one score, a gateway with four idle clients is no target for a saturated one. |
| Where probes are answered | In the lanes and the sequencer, or in the membership loop | The membership loop. A queue that the work causes would follow the work to the next node. |
| A faster voter for a busy leader | | Not built. Voters differ in speed by up to 1.5 times, but only the leader does the work that would show it, and a trial handover costs about 200 ms of commits. |
| Light load on fewer gateways | | Not built. It contradicts an even spread before an on-sale starts, and epochs already bound the frame rate. |

## What failed

| Version | Failure | Change |
|---|---|---|
| One percentile of the last 8 round trips for both sides of a comparison | In the simulation, 100 ms added to all links at once caused a handover: the followers' reports are one round older. | The judged node's low end against the others' high end |
| A node is slow if 6 of 8 rounds are late | A gateway beside 12 busy loops was found after 3.6 s. | 4 of 8 for a process below 50% utilization, 6 below 85%, and 8 above. Found after 1.7 to 1.9 s. |
| Round trips from the time of sending | A leader that was stopped for 100 of every 130 ms never handed over: it sent and received within one time slice. | From the time at which the probe was due |
| A slow gateway is always avoided for 30 s | On 48 machines, one gateway was marked at 33 ms without an injected fault. With three spare gateways, a few such marks would overload the rest. | A prompt gateway returns early if a client has no other target. |
| Gateways repeat their own slow mark to a new leader | The new leader's first table came before the slow gateway's report. | Voters receive the table, and the new leader starts from it. |

## Measurements

One shared 32-core machine at a load average of 40 to 67; 7 nodes with all roles and `GOMAXPROCS=2`; 5 clients of 3,000 conditional appends/s.
Single runs. p99 is per 500 ms of arrivals, and was 12 to 120 ms without a fault. No call failed.

| Fault | Detected after | p99 back to its former level after |
|---|--:|--:|
| Leader 100 ms slower | 0.7 s | 2 s |
| Gateway 100 ms slower | 0.7 s | 1.5 s |
| Leader stopped for 100 of every 130 ms | 1.3 s | 2 s |
| Gateway stopped for 100 of every 130 ms | 0.9 s | 1.5 s |
| Gateway on one core with 12 busy loops | 1.8 s | 2.5 s; calls already queued there took up to 5.4 s |
| Leader on one core with 12 busy loops | never | never: p99 stayed at 50 to 210 ms |
| Leader frozen | commits paused for 376 ms | 0.5 s |
| Gateway frozen | | 0.5 s |

Eight benchmark processes with equal endpoints on 9 nodes, at 30,000/s in the `limit` style: eight gateways committed 36,563 to 37,305 appends each.

## Needless elections

- **Shared stalls.** A voter that resumed after a stall of its own saw 300 ms without a heartbeat, before it had read its sockets. If a majority
  stalled together, as voters on one host or with the same start-up work can, they deposed a healthy leader: in the simulation, 8 to 10 terms in 6 stalls
  of 600 ms. A voter now counts at most one heartbeat interval per flush, and the same script causes none.
- **Backlog.** The followers' answers queued behind commit batches, so a burst of more than 400 ms of work could fail the leader's quorum check.
  A new leader receives such a burst from the resends. Raft messages now overtake the queue. This follows from the code, and was not reproduced with processes.
- **The leader's disk.** Both changes of leader in one overloaded run on 48 machines were transfers by the rule that a write may take 300 ms.
  That time includes the wait of the completion in the loop's queue and the writing of a snapshot; which of them was long is not known.
  The rule applies only while the followers commit anyway, so it now allows 900 ms, and 3 s during a snapshot.
- The first election after `init` sometimes ends in term 3 instead of 2. No leader precedes it, so it only delays the start.

# Journal

Each file records one design decision: the problem, the options with their figures, and the reason for the choice.
A file describes the code of its time, and a later one may replace its design. The [architecture](../docs/architecture.md) describes the present.

The files `bug-*.md` are not listed. Each has one bug's symptom, cause, fix and test.

## The job and its limits

- [The main job and its target](main-job.md)
- [Roofline of one purchase](roofline.md)
- [The baseline](baseline.md)
- [Comparing with other systems](peer-comparison.md)
- [What the fault model excludes, and why](impossibility-proofs.md)
- [Inventory of mechanisms](mechanisms.md)

## Appends

- [The commit protocol](commit-protocol.md)
- [Columnar epochs: the first slice](columnar-epochs.md)
- [The columnar lane](columnar-lane.md)
- [Epochs: capacity on many small machines](epochs.md)
- [The waits in series](waits-in-series.md)
- [The gateway's cost per append](gateway.md)
- [Group commit across lanes](group-commit.md)
- [The latency of an append at the peak](append-latency.md)
- [The check stage and the tail at the peak](check-stage.md)
- [Pages and updates that end between appends](append-boundaries.md)
- [Checks and provisional appends](checks-and-provisional-appends.md)
- [Key entries](key-entries.md)
- [Repeated keys, fences and foreign states](keys.md)
- [Fences that outlast a client's resends](lasting-fences.md)
- [Contention, retries and chains on the columnar lane](lane-contention.md)
- [The storm](storm.md)
- [One chain on several gateways](chain-gateways.md)
- [Hedging lookups](hedging.md)
- [Long lookups and large reads](long-lookups.md)
- [Bounded lookups](bounded-lookups.md)

## Sequencer and voters

- [The conflict window](conflict-window.md)
- [The sequencer's ceiling](sequencer-throughput.md)
- [Less work per commit request, and why the window has no shards](sequencer-shapes-and-shards.md)
- [Runs: the leader commits most requests without decoding them](sequencer-runs.md)
- [Chain rows: the leader's cost of the plain condition](sequencer-chain-rows.md)
- [A change of leader under load](leader-change.md)
- [Recovering a voter whose disk may be old](sequencer-recovery.md)
- [Voters and zones](voters-and-zones.md)
- [The list of histories, and positions that name theirs](histories.md)

## Storage

- [Record log](record-log.md)
- [Replica](replica.md)
- [Index: sorted runs instead of Pebble](index.md)
- [The entry index: routing tables over rarely merged runs](entry-index.md)
- [Payloads in the log, or compressed segments in position order](compressed-segments.md)
- [Smaller blocks](block-bytes.md)
- [Storage performance](storage-performance.md)
- [Partitions that come, go and stall in a columnar log](partition-groups.md)
- [Catching up under load](catch-up.md)
- [Replicas that fall behind](hot-replicas.md)
- [What a node may believe about its disk](disk-faults.md)
- [Damage, repair and reclaiming in the block store](block-store-repair.md)
- [Damage that no peer can repair](damage-without-peers.md)
- [Extreme legal inputs and full disks](extreme-inputs.md)
- [Converting the data of the first five releases](data-conversion.md)
- [Erasure](erasure.md)

## Reads and subscriptions

- [Queries on the columnar path](columnar-reads.md)
- [Reads of groups, and reads after moves](group-reads.md)
- [Read memory, decoding limits and the breadth table](breadth.md)
- [Following and replaying the whole log](follower.md)
- [Cursors, heartbeats and event streams](cursors.md)
- [Subscriber groups](subscriber-groups.md)
- [Subscriptions during a change of gateway](subscriptions-during-moves.md)
- [Reads by time range](time-ranges.md)

## Cluster and network

- [Membership and placement](membership-and-placement.md)
- [Replica placement: one goal, and one rule for reaching it](replica-placement.md)
- [Assigning clients to gateways, and slow machines](balancing.md)
- [Fewer balancing rules](fewer-balancing-rules.md)
- [Gateways measure their own stalls](gateway-stalls.md)
- [Machines whose host takes their time](stolen-time.md)
- [The cost of a handover, and of one lost machine](planned-handover.md)
- [The restart of all servers under load](restart.md)
- [The slow first second](first-second.md)
- [A client process that falls behind](client-backlog.md)
- [Large clusters](large-clusters.md)
- [Scaling out, and what limits the design next](scale-out.md)
- [Bounded fan-out](bounded-fan-out.md)
- [A zone lost at peak](zone-outage.md)
- [Peer transport and event loop](transport.md)
- [The wire codec](wire-codec.md)
- [Rolling upgrades](rolling-upgrades.md)

## Overload

- [Twice the capacity](overload.md)
- [One credit controller, and deadlines](credit.md)
- [Admission at the caller](admission-at-the-caller.md)
- [Charging requests before they are read](request-memory.md)
- [One owner of the memory setting](memory-plan.md)
- [Connection limits](connection-limits.md)

## Decisions on totals

- [Compared totals in the Go client](compared-totals.md)
- [Compared totals in the TypeScript client](typescript-totals.md)
- [Totals in three clients: profiles, and a sell-out with refunds](totals-in-three-clients.md)
- [A refusal in one request](refusal-in-one-request.md)
- [Decisions on totals beside a writer that folds the same show](totals-beside-locks.md)

## Decisions on folds

- [Decide: chains, forwarding and turns](decide.md)
- [The decision engine as a state machine](decision-engine.md)
- [Refusals, the window and the serial time of the executor](executor.md)
- [The tail of Decide, and what made cuts expensive](decision-tail.md)
- [The hot chain on separate machines](hot-chain.md)
- [One lock queue for all writers](lock-queue.md)
- [Lock sets](lock-sets.md)
- [A bound on the wait for turns](bounded-waits.md)
- [Ownership: who runs a contended command, and how it gets there](ownership.md)
- [Owners under continuing load: outages, slow machines and moves](owners-under-load.md)
- [Owners on starved machines](stalled-owners.md)
- [To the owner and back](relays.md)
- [The latency of routed decisions with round trips](decide-latency-with-round-trips.md)
- [Relays are chosen by their delays too](relay-delays.md)
- [Hot tags from TypeScript: batches and workers](workers.md)

## Values and states of rules

- [Commands and results are values](commands-are-values.md)
- [Go values that keep their meaning](exact-values.md)
- [Folds that modify their state in place](in-place-states.md)
- [States of Go folds: copies instead of scans](go-states.md)
- [States of TypeScript deciders](typescript-states.md)
- [TypeScript states: exact by construction](typescript-fold-contract.md)
- [Equal code, different rules](configurations.md)

## API and clients

- [Public API, client and subscriptions](public-api.md)
- [CPU time of a purchase in the client](client-cpu.md)
- [Console data sources and the TypeScript transport](console-and-typescript-client.md)
- [The Python client](python-client.md)
- [Clients behind an HTTP/2 proxy](proxies.md)
- [Scoped tokens](scoped-tokens.md)

## Operations

- [Backup and restore](backup.md)
- [Backups and exports carry the list of histories](backup-histories.md)
- [What an incremental backup reads](backup-rereads.md)
- [Derived keys that survive an erasure](import-keys.md)
- [A standby in another region](standby.md)
- [Health reports](health.md)
- [Showing a stalled decider](decider-status.md)
- [Traces and the log of slow requests](tracing.md)
- [Flags, settings and token files](settings.md)
- [Renewal of certificates and tokens](credentials.md)
- [Graceful shutdown](graceful-shutdown.md)
- [The Helm chart](helm-chart.md)

## Testing

- [Deterministic simulation](simulation.md)
- [The simulator on the columnar path](simulating-blocks.md)
- [Applications in the simulator](simulated-applications.md)
- [Checking histories of a real cluster](history-checker.md)
- [Past fault campaigns](fault-campaigns.md)
- [Checks of the seventh release](checks-of-the-seventh-release.md)
- [Audit of edited tests](test-audit.md)
- [The load generator's cost, and checking long runs](load-generator.md)
- [The benchmark's client is an ordinary application](ordinary-client.md)

## Past measurements

- [Past runs on one machine](runs-one-machine.md)
- [Past runs on separate machines](runs-separate-machines.md)
- [The last figures of the record write path](runs-record-path.md)
- [The columnar write path on 48 machines](columnar-on-48-machines.md)
- [Where the time goes](time-breakdown.md)
- [What the fixes since the sixth release cost](cost-of-the-fixes.md)
- [Audit of fields that a copy or comparison omits](audit-omitted-fields.md)

# The commit protocol

## Problem

A condition spans partitions and must hold on all of them at one instant. Reads need one global
order. A coordinator can crash at any step, and one tag receives 50,000 conflicting appends/s.

## Variants

These were compared on paper; only the last was built.

| Variant | Reason against |
|---|---|
| A single writer and log | One machine handles every payload byte and index update. |
| Two-phase commit over a Raft group per partition | A hot tag is locked for two replication rounds, about 100 commits/s at 5 ms each, and for a timeout after a coordinator crash. Global order needs another service. |
| Order first, then exchange votes between partitions | Each dependent append waits for a vote exchange, and a dead partition stalls the appends ordered behind it. |
| Independent conflict resolvers | One resolver remembers writes that another refused, which gives false conflicts. Old read positions must be rejected. |
| Store first, then check and order in one Raft entry | Chosen. It costs two replication rounds and one group that every operation needs. |

## Changes to the first design

**One check for conditions, chains and limits.** The first design had three. Checking a chain member
by skipping its own chain's events means walking every event in flight on the tag: 1,000 per
member at 50,000/s and 20 ms. Counting is equivalent. If the n events that the writer saw all
committed, and at most n matching events exist, then no other event does. Limits already need
totals in O(log n), so all three became a bounded total, the guard.

**Checks go to one replica.** The first design had every replica check during prepare. Committed
history is the same on each replica, and a result names the position that it covers, so one answer
is as safe as three. This removes two thirds of the index lookups, lets a prepare be acknowledged once
per batch, and makes "recheck without rewriting" the ordinary path. The price is a hedge delay,
30 ms at least, when the chosen replica goes silent. A partition that only a condition refers to
still needs a majority to answer an empty prepare, because the guarantee says that an append
that needs a partition without a quorum is refused.

**Acknowledgments are validated by map version.** Listing the counted incarnations takes at least six
numbers per request. Instead each partition records the map version of its last restart or swap, and
a batch names the version under which its quorums were counted. This is conservative: the restart of
an uncounted replica also causes a retry. That retry keeps the valid acknowledgments and costs one
sequencer round.

**The key's partition is the home, and partitions store whole records.** The same bytes then go from the gateway to
every log, and any holder can repair any other. With more than three nodes this costs space: a
purchase with 2.1 tags lies on 3.1 partitions, not 2.1. An append with many differently tagged events
is stored whole on each of their partitions.

**Leases are taken on demand.** A lane that has appended nothing for 30 s stops renewing its lease, so
idle gateways send the leader nothing. Its next append pays one more Raft round.

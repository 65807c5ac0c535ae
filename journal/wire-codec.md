# The wire codec

## Problem

Every append sends the sequencer leader one `CommitRequest`, so its size sets the leader's inbound
bandwidth. A purchase (one event, two tags, two guards with two types each) names 11 fingerprints:
176 bytes before any other field. The budget was 100 bytes.

## Options

| Option | Assessment |
|---|---|
| Protocol Buffers | Not built. It cannot refer back to a fingerprint, and allocates per nested message. |
| Separate encoders and decoders | Not built. Each field order would be written twice. |
| One visitor method per type | Chosen. |

Fingerprints go through a 255-slot direct-mapped cache that both sides update identically: a hit
takes 1 byte, a miss 17. It needs no hash map. Keys bypass it, since they never repeat. Positions,
IDs and timestamps are deltas, and a guard omits bounds that have their usual value.

## Numbers

`go test ./internal/cluster/protocol -run '^$' -bench CommitBatch`, on a shared 32-core AMD EPYC. Batches of
128 purchases in which no show or customer repeats, the worst case for size:

| | Per request | Allocations per batch |
|---|--:|--:|
| Size | 91 bytes | |
| Encode | 0.19 to 0.20 µs | 0 |
| Decode | 0.67 to 1.03 µs | 16 |

Decoding expands a request to about 660 bytes of structs. Reusing that memory is the next step if it
matters; it conflicts with the rule that a receiver may retain a message.

## Costs

Fields have no tags, so changing a message needs a new `WireVersion`. A `Code` method can omit a
field silently, so the round-trip test fills every registered message by reflection.

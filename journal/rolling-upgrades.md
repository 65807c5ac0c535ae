# Rolling upgrades

## The problem

Each of five releases needed a full stop: the handshake compared one wire version, and a node marked its directory with the newest
data format when it started. A rollback needed a backup.

## One number

Wire version and data format became one replicated cluster version, which continues the data formats at 6. Separate numbers had no
use: the sequencer's log shares codecs with peer messages, and a block is both a message and a file.

## Which version a message has

| Option | Result |
|---|---|
| The highest that both ends of a connection support | Rejected on paper. New fields would travel between two new nodes and vanish at an old relay, before the operator had agreed to anything. A raise would also not show on a connection that is already open. |
| Each machine encodes by its own map, and the frame names nothing | Rejected. Maps arrive at different times, so the receiver cannot know the encoding. |
| Each frame names its version | Chosen. It costs 2 bytes per frame. |

## When the directory is marked

My first plan was to raise the format in `identity.json` when a view shows the new version. That is too late: a follower stores the
leader's entries before it applies the raise, and a store receives blocks from a gateway with a newer map. After a crash there, the earlier
binary would open the directory and might take the new data for damage.

So the version travels with the data. A frame names the highest version that its sender has learned, and the receiver marks its directory
before it delivers the frame. By induction this holds for relays and copies too. The marker is an empty file, because
`identity.json` belongs to the membership loop, needs free blocks, and is written in the background.

That rule first had a flaw. An empty node that met one cluster in discovery and then joined another would have carried the higher version into it,
irreversibly. A node without a cluster therefore ignores the version of the agents' messages, of which it stores nothing.

## One log entry, or two phases

I expected to need two phases: announce the version, let every node mark its directory and confirm, and then switch. That gives nothing more.
In both designs a rollback either registers first, and the raise is refused, or comes second and is refused itself. Two phases would add an abort,
and a state to resume. With one entry, a crash leaves either version, and the command is repeated.

A raise names the map that its sender checked, and is void under any other. Otherwise a delayed copy of a refused request could end
the possibility of a rollback later, when the blocking node had been upgraded again.

What remains in both designs: if an operator rolls back a majority of the voters during the raise, they exit, and the cluster is down until they run the new release.

## Protobuf for infrequent messages: not done

The aim was less code, and releases that mix. The positional codecs of the health and balancing messages take 115 lines for 17 types. Those
of membership take 209, and the map's part of them must stay for the log and snapshots of five releases. The 39 lines of `monitoring.proto` generate 988, without the service.
The generated types would also need conversions, or would replace values that the machines compare and copy. Mixing needs the cluster version in any case,
because an old node that skips an unknown field still acts without it. So a new field costs one `if` instead.

## The golden test

A hash of random messages would change with every new struct field, gated or not. The golden file instead lists the fields that survive a round trip at
its version, and one example with its bytes. I tried three changes: two swapped fields and an ungated flag fail it, and a gated field passes.

## Cost

The check is a few atomic loads per frame and per message. `BenchmarkLink`, with messages of 300 bytes, five alternating runs on a machine with a load of 32:

| In flight | Before, median (range) | After |
|---|---|---|
| 1 | 22.7 µs (19.6 to 25.2) | 24.0 µs (22.2 to 24.2) |
| 1,024 | 702 ns (638 to 721) | 663 ns (657 to 684) |

Both differences are within the noise. One message carries a whole epoch of appends.

## Not covered

The second build of the test changes two messages and the sequencer's entry, but no block. The simulator runs one version.

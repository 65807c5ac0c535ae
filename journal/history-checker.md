# Checking histories of a real cluster

## Problem

Every answer of a fault run must be checked, for tens of millions of operations with arbitrary queries.

## Options

| Option | Result |
|---|---|
| Search for a linearization (Porcupine) | Exponential in the worst case, and a condition spans any tags, so a history cannot be split by key. Kept as a cross-check for 30 operations. |
| Take the order from the final log | **Chosen.** Each answer becomes a range of heads, and one sort checks real time. 4.5 µs per operation at 2 million and 5.1 µs at 20 million, on a busy machine. Memory is the limit: about 1 KB per operation. |

Caching the matches of each query item fails with random queries, because most items occur once. The checker's
index is a trie over sorted tags whose nodes are split on first use.

Porcupine first disagreed on 4 of 2,000 histories. Its model reported a conflict before a limit, and the API
fixes no order. With either allowed, all verdicts agree.

## Bugs found

| Bug | How it showed |
|---|---|
| A backward read of several pages returned the last page's bound as its position. Used as `after`, it conflicts with events that the caller has read. | 10 `read_position` violations in the first 108 faults |
| When a new leader overwrote entries between two writes, one Raft log frame held both versions, and replay shifted the indexes. | A voter could not start again, 3 times in about 350 faults |
| The sequencer's files had no scrub. | Bits flipped in a running voter's snapshot went unnoticed. Three faults later, a crash of all nodes with one lost disk left no electable majority. `bit-flip` now waits for the repair. |

Two more stalls were the harness's own: it had drained every seed before it added a node.

## Can the run fail?

Three guards were removed, one per build, and each build ran up to 6 faults (`kill`, `wipe-with-lag`).

| Removed guard | Result |
|---|---|
| A read shares no earlier head request | 8 `real_time_order` violations |
| A restarted voter compares its log before it votes | A `density` violation at the second fault |
| A guard's check must reach the window | A stall at the second fault, so no history was checked |

## Not covered

Real power loss, full disks, and delayed or reordered packets; faults at peak throughput. Link cuts affect only
peer traffic. `dependency_failed` is checked only for not committing and for the precedence of the key, since a
gateway may fail a dependency that it has not seen.

## Speed

It checked 2 million operations in 9 s, and 20 million in 102 s with 19 GiB of memory, on a busy 32-core machine
(`go test ./internal/testing/history -run '^$' -bench Check -benchtime 20000000x`).

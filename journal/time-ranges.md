# Reads by time range

## Problem

To get the events of a day, a user had to read the log and filter it.

## Options

| Option | Verdict |
|---|---|
| An index from time to position | Not built. It is new stored state, with its own repair, transfer and conversion |
| Filter the postings of the query by their timestamps | Not built. It needs no further partition, but changes the peer protocol and each kind of lookup, and gives no positions for a count or a subscription |
| Times in each page's request | Not built. Every page would search again, and the Go client could not split a long read into ranges |
| A binary search over single events in the gateway, once per read | Chosen. Positions are dense and timestamps never decrease. Its price is that it needs every partition |

The range must end at the head of the search even without `until`. If `since` is still ahead, a later read would otherwise return events from before it.

The first tests found two faults: `ReadPageAtAnyGateway` ignored the times, because it validated nothing, and scoped tokens were refused.
A scoped token now learns the time of any position. The bounds of a read would reveal that anyway.

## Measurement

`POST /v1/range` with two random bounds, 40 calls on three idle local nodes of a shared machine. Each answer was compared with the events beside its bounds.

| Events | Median | Maximum |
|--:|--:|--:|
| 20,000 | 7.5 ms | 9.2 ms |
| 219,000 | 11.6 ms | 17.9 ms |
| 2,019,000 | 10.5 ms | 14.2 ms |

# Status counted a decider's process once per gateway

**Found by** an independent tester (a model), clients.

**How it showed.** While partitions lacked a quorum, clients kept changing their gateway. Status showed 6 members and 5,761 pending calls for 2 processes with about 2,100.

**Cause.** A member reports to its current gateway, the previous one kept it for three intervals, and status adds up all gateways.

**Fix.** Before its first report to another gateway, a member tells the previous one that it has left. A gateway that it cannot reach still forgets it after those intervals.

**Test.** `TestMemberIsListedOnlyAtItsLatestGateway` in `internal/decide/driver`.

**Cost.** One more request per change of gateway, which delays a report by at most 200 ms.

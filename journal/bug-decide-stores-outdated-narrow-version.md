# Decide stored an outdated state of a narrow item

**Found by** a model that read the code. A developer (a model) reproduced it in a unit test. An independent tester (a model) then showed it on real processes,
with a sequencer paused for 4 s, a canceled caller, delaying proxies and events of 900 KB: a command with a limit of 2 committed a third event in 2 of 2 runs before the fix, and in 0 of 3 after it.

**How it showed.** A member with two events was cut by its predecessor's unknown outcome, and committed with a late reply. Meanwhile the executor folded another writer's event for the same
customer into the route, and then a page of the narrow item that ended inside the member's append. After the reply, the next command saw 1 of the customer's 2 events, at a position
after both. Its condition would have held, so it could exceed a limit per customer.

**Cause.** The version table refuses a version if the route has folded an event with its tag after a given stamp. `tagFilter.storeVersion` passed the version's ID. That is normally the member's stamp,
but here it was the later stamp of the page's fold.

**Fix.** It passes the member's stamp. Every event that follows the member in the log is folded after that.

**Ruled out nearby.** A cut member's tags are always in the filter: tracking starts only before a route's first load, and so before its first member.

**Test.** `decide.TestLateCommitOfACutMemberStoresNoOutdatedNarrowVersion`.

**Cost.** One read in that case.

# Idle subscriber groups delayed other subscribers

**Found by:** independent tester (a model), subscriptions.

**How it showed.** Beside 2,000 idle members of different groups and 10,000 events/s, deliveries took 5 s.

**Cause.** The shared tail hashed every event for every group, before it looked at any query.

**Fix.** The index lists the groups under each tag and type, so an event is hashed only for groups with a query item under one of its own.

**Test.** `TestGroupsOfOtherTagsDoNotSlowMatching`. The first case now takes 9 ms, against 7 ms without groups.

**Cost.** An event that reaches one group through several of its tags is hashed once for each.

# A cursor was refused after a change of the query that skips no event

**Found by** an independent tester (a model), in the review of query signatures.

**Symptom.** `invalid_argument` after each of these changes, which the fourth release accepted: an item whose events another item had delivered; a third tag in an item;
a new type beside 41 others; a type whose events all precede a start with `fromNow`.

**Cause.** A hash of an item's tags and type could be compared with another item, but not with an event. And the cursor did not say where the subscriber had started.

**Fix.** The signature has a hash per type and tag, so the gateway evaluates the earlier query on each candidate event. It also has the position of the first start.
The check may now read many events, so it sends heartbeats, with the unchanged cursor.

**Test.** `TestCursorIsAcceptedIfAChangedQuerySkipsNoEvent`, `TestLongCheckOfAChangedQuerySendsHeartbeats`. `TestChangingQueriesAndGroupsSkipNoEvent` compares the verdict with the delivered events.

**Cost.** A signature has up to 1,024 bytes instead of 256. A new item whose events were all delivered is read in full, once. Not measured.
A subscriber that started after a read is not checked for the events before that read's position.

## Open: two needless refusals

| Case | Test |
|---|---|
| Any change of a query with more than 128 types and tags | `TestKnownBugCursorOfALargeQueryIsRefusedAfterAnyChange` |
| A type is removed, and added again before its next event | `TestKnownBugCursorIsRefusedAfterATypeIsRemovedAndAddedAgain` |

The store keeps no state about subscribers, so the cursor is all that the check has. An exact answer needs every name of every query that the subscriber has had:
up to 1 MiB per query, in the `id` of each event. A bounded cursor must err in one direction, and this one refuses instead of skipping. The error names the remedy.

# A cursor resumed with a wider query skipped the earlier events that now match

**Found by** the developers.

**Symptom.** A subscriber added an event type to its query and resumed. It got no error, and no event of that type from before its cursor.

**Cause.** The cursor did not name the query.

**Fix.** A cursor has a signature: a hash of 46 bits for each type and tag of each item. If the query has changed, the gateway reads the events before the cursor
that may be new to it, evaluates the signed query on each, and refuses the cursor at the first that does not match.

| Option | Verdict |
|---|---|
| One hash of the query, and a refusal on any change | Refuses the usual deploy, which adds a type without events. Kept for queries of more than 128 types and tags |
| The whole query in the cursor | Up to 1 MiB in the `id` of every event |
| Deliver the skipped events | They would arrive out of order |

The first form had three bugs of its own: [bug-harmless-query-change-refused.md](bug-harmless-query-change-refused.md), [bug-cluster-id-from-cursor.md](bug-cluster-id-from-cursor.md)
and [bug-resized-member-signs-foreign-marks.md](bug-resized-member-signs-foreign-marks.md). The fix stays, since what remains of them is a refusal with a remedy, and this bug was silent.

A cursor without a signature, written by hand or by an earlier release, states that it holds for the query, and is not checked. A projection documents that a changed query applies to later events, and passes such a cursor.

**Test.** `TestCursorIsRefusedIfAChangedQueryWouldSkipAnEvent`, `TestResizedGroupChecksItsChangedQuery`. `TestServerSentEventsResumeFromLastEventID` now expects the signature.

**Cost.** A cursor, and so each `id` of a stream, grows by 8 bytes per type and tag, up to 1,024, and by two positions. Its limit rose to 512 KiB. A changed query costs reads at the start. Not measured.

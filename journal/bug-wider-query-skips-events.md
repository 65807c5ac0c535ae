# A cursor resumed with a wider query skipped the earlier events that now match

**Found by** the developers.

**Symptom.** A subscriber added an event type to its query and resumed. It got no error, and no event of that type from before its cursor.

**Cause.** The cursor did not name the query.

**Fix.** A cursor has a signature: a hash of 48 bits for each *term* of its query, which is an item's tags with one of its types. If the query has changed, the gateway reads
for the first event before the cursor that matches a new term, and refuses the cursor if there is one.

| Option | Verdict |
|---|---|
| One hash of the query, and a refusal on any change | Refuses the usual deploy, which adds a type without events. Kept for queries of more than 32 terms |
| The whole query in the cursor | Up to 1 MiB in the `id` of every event |
| Deliver the skipped events | They would arrive out of order |

The refusal errs on the safe side: the event may have been delivered through another tag, or precede the subscriber's first start.
A cursor without a signature, written by hand or by an earlier release, states that it holds for the query, and is not checked. A projection documents that a changed query applies to later events, and passes such a cursor.

**Test.** `TestCursorIsRefusedIfAChangedQueryWouldSkipAnEvent`, `TestResizedGroupChecksItsChangedQuery`. `TestServerSentEventsResumeFromLastEventID` now expects the signature.

**Cost.** A cursor, and so each `id` of a stream, grows by 8 bytes per term, up to 257. Its limit rose to 256 KiB. A changed query costs one read at the start. Not measured.
A program that takes the cluster ID from a cursor must stop at `~`.

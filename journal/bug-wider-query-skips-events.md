# Open: a cursor resumed with a wider query skips the earlier events that now match

**Found by** the developers.

**Symptom.** A subscriber adds an event type to its query and resumes. It gets no error, and no event of that type from before its cursor. Test: `TestKnownBugWiderQuerySkipsEarlierEvents`.

**Cause.** The cursor does not name the query.

**Why it is not fixed.** The released manual defines a cursor without a group as `POSITION@CLUSTER_ID`, and lets programs write and edit it. A subscriber that always had
the wider query therefore sends the same bytes, and must get neither a refusal nor an event twice. A fix needs another cursor format. With a hash of the query in it,
every deploy that adds a new event type would be refused, although it skips nothing; to accept those, the cursor would have to hold the whole query. This is an argument; neither was built.

**What avoids it.** Start from 0 with a query that also matches earlier events.

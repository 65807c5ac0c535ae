# A heartbeat repeated the line end of a cursor, and yielded a false event

**Found by** an independent tester (a model), in the review of query signatures. No release had this bug.

**Symptom.** A subscriber resumed with a changed query and a cursor that ended in a line feed. When the check of that query took over 2 s, HTTP and TypeScript subscribers received an event without a type.

**Cause.** The heartbeat of that check repeated the request's text. In a server-sent event the line feed ended the message early, so its data became an unnamed message.

**Fix.** The heartbeat formats the parsed marks.

**Test.** `TestLongCheckOfAChangedQuerySendsHeartbeats`.

**Cost.** One more formatting of the cursor per subscription.

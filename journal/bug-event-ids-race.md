# Server-sent events could carry the cursor of another event

**Found by** the developers, with the race detector in `TestHTTPInterface`. No release had this bug; it came with the signatures of cursors.

**Symptom.** In a long update, the `id` of an event could name the position of another one. A subscriber that resumed from it would skip or repeat events.

**Cause.** The parts of an update are encoded in parallel, and each wrote its position into the stream's one mark.

**Fix.** Each event has a copy of the mark.

**Test.** `TestEventsThatAreEncodedInParallelHaveTheirOwnIDs`.

**Cost.** None measured.

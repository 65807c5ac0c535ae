# Concatenated exports with a gap imported as complete

**Found by** an independent tester (a model), operator's tools.

**Symptom.** Of three consecutive exports, the first and third imported without an error. In another order, the events were stored in that order.

**Cause.** Each export's range was checked alone.

**Fix.** An export must start within the positions that the earlier exports of its cluster cover. Those of earlier releases name no cluster, and cannot be told from the merged exports of several.

**Test.** `TestConcatenatedExportsMustNotSkipOrReorderEvents`.

**Cost.** A map lookup per line.

# A tag with 1,000 types cannot be read

**Found by** an independent tester, a model, with 500,000 events on an idle cluster.

**Symptom.** Every read and subscription of the tag failed after 3 s, and took 19 s of processor time.

**Cause.** A run stores the postings of each type of a tag apart. A scan sorted all its matches, up to 16,384, again after each type. With
several tags, each type also had the whole budget of postings.

**Fix.** A scan sorts, and narrows its range, only when it has twice the matches that it needs, so n matches among k types cost about n × ln(k).
It samples the positions that it visits, and narrows the range by those in the same way, which bounds a scan with few matches. The read now takes
1.6 s of processor time for all 500,000 events.

**Test.** `TestScanOfATagWithManyTypesFollowsItsMatches`, which counts the work.

**Rejected.** A merge with one cursor per type holds a block of 2 KiB for each. A budget per type that shrinks with their number lets one dense
type reduce each step to a few postings.

**Cost.** None measured. A page still costs one search per type and run.

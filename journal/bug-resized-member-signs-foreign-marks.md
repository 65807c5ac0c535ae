# After a resize, a member signed the marks of other members with its own query

**Found by** an independent tester (a model), in the review of query signatures.

**Symptom.** A group was resized and its query widened. One new member was rightly refused. With the cursor of another new member it was accepted, and skipped an event.

**Cause.** A member repeats the marks that it has not passed, and gave them its own signature. It had checked only its own part of their events.

**Fix.** A repeated mark keeps its signature. A mark below another one of the same slot is kept too, since it may hold for a wider query.

**Test.** `TestResizedMemberKeepsTheSignaturesOfOtherMarks`, `TestChangingQueriesAndGroupsSkipNoEvent`.

**Cost.** Until a member has passed those marks, each reconnection repeats their check.

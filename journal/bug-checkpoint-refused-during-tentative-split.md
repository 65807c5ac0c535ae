# `GetCheckpoint` refused a projection that still ran without a group

**Found by** the developers (models).

**How it showed.** A group with a changed query was deployed beside a projection without a group. While the store checked that query, `GetCheckpoint` gave `invalid_argument`,
"the projection now runs as a group", even if the query was then refused and the projection continued as before.

**Cause.** It took the tentative split for the current division.

**Fix.** Until the split is confirmed, it answers for the division that the split replaces. No member commits before that, so the position is that of the last checkpoint.

**Test.** `TestGetCheckpointAnswersUntilATentativeSplitIsConfirmed`.

**Cost.** None.

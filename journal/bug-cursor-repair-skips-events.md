# The documented repair of a cursor skipped events after two restores

**Found by** an independent tester (a model), operator's tools.

**How it showed.** A subscriber had position 4 of cluster A. B was restored at 2 and grew to 6, and C was restored from B at 6. As docs/api.md advised, the cursor got C's ID, and the subscriber missed B's events 3 and 4.

**Cause.** The advice compared the cursor with the restored head, which is the right bound only for a cursor of the direct source.

**Fix.** It names the shared position, here 2. The code is unchanged, so there is no test and no cost.

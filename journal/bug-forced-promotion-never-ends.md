# A forced promotion did not end while the lag grew

**Found by** an independent tester (a model).

**How it showed.** The source answered, but the link carried less than its load. `promote --accept-data-loss` printed its progress for ever, although the manual gives it 5 s.

**Cause.** The command first tries without loss, and that waited until the standby was within 2 s of the source. Only an error or a stopped head led to the forced step.

**Fix.** With the flag, all waits for a writable source share 5 s. The forced step follows, and the command then makes the source read-only. A source that is already read-only has a fixed head, and is awaited as before.

**Test.** `TestForcedPromotionEndsWhileTheStandbyStaysBehind`.

**Cost.** A standby that needs more than 5 s to catch up now loses events with the flag. Without the flag the command waits as long as it takes.

# An unreadable patch file of the active segment caused one rebuild after another

**Found by** an independent tester (a model), review of the fixes of bad sectors.

**How it showed.** The node rebuilt every partition about every 150 s, and did not become ready.

**Cause.** An unreadable patch file fails each read of its segment from the device, and each repair. The rebuild appended its copies to that same segment.

**Fix.** After a repair in the active segment ends with a device error, the next append starts a new segment.

**Test.** `TestUnreadablePatchFileOfTheActiveSegmentCausesOneRebuild`.

**Cost.** One segment ends early.

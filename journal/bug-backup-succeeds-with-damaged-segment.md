# A backup succeeded although it could not be restored

**Found by** an independent tester (a model), as a limit that had been documented instead of fixed.

**Symptom.** After a device had damaged an earlier segment, runs succeeded for up to 7 days.

**Cause.** The [cheaper verification](backup-rereads.md) had become the default.

**Fix.** A run reads every segment from the device, including those that it has just written. `--reread-after 168h` selects the cheaper verification of the earlier ones.

**Test.** `TestBackupFindsSilentDamageAtOnceByDefault`, `TestBackupReadsTheSegmentsThatItHasWritten`.

**Cost.** Each run reads the whole backup. That entry has the figures: 0.34 s instead of 0.10 s for 352 MB.

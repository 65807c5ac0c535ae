# One stored event stood for two lines of an import

**Found by:** an independent tester (a model), who attacked the fix of `--equal-events skip`.

**Symptom.** The store had the event 1. After skipping imports of `[1, 2]` and of its edit `[2, 2]`, it had `[1, 2]`, and both exited 0.

**Cause.** The edit adopted the derived keys of the first file. Its first line matched the stored event by content, and its second line found the same event under its key.

**Fix.** A line whose own intact event has been matched already shows that the keys are another file's. The import then plans with the next keys.

**Test.** `TestSkipMatchesAStoredEventWithOnlyOneLine`.

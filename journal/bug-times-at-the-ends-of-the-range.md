# Valid times at the ends of the range were refused

**Found by** an independent tester, a model.

**Symptom.** `read --until 9999-12-31T23:59:59-05:00` failed.

**Cause.** The Go client formatted the time in UTC, as the year 10000. The test found a second cause, on every interface: an absent `since` counted as the year 1, and so followed an `until` in the year 0.

**Fix.** The client sends an equivalent bound with an offset, and an absent bound is not compared.

**Test.** `TestReadAcceptsTimesWhoseYearInUTCIsOutOfRange`.

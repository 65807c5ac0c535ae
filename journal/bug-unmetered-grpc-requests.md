# Reflection and backup requests were outside the memory budget

**Found by:** independent tester (a model), requests.

**How it showed.** 32 unfinished reflection requests of 23 MiB, with a `monitor` token, took a node of 256 MiB to 789. So did `Backup/ReadAppends` with a `backup` token.

**Cause.** Reflection was registered directly with gRPC, and the whole `Backup` service was exempt because a restore needs that.

**Fix.** Both are metered like other calls. Only `WriteAppends`, which needs the `admin` right, is exempt. A reflection request has at most 4 KiB, because its response repeats it. A method path without its leading slash now needs the right of its method, not that of its service.

**Test.** `TestReflectionAnswersOnlySmallRequests` and `TestLargeBackupRequestNeedsCredit`. The first case now peaks at 43 MiB.

**Cost.** None measured.

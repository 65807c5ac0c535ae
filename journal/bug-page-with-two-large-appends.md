# gRPC messages exceeded 16 MiB

**Found by** an independent tester, a model.

**Symptom.** A read of several 8 MiB appends returned a message of 17 MiB.

**Cause.** Read-ahead holds back an append that a range has cut, and put it in front of the next range's full page, which may end with another large append.

**Fix.** A held append above the target size of a page becomes a page of its own.

**Test.** `TestPageHasAtMostOneLargeAppend`.

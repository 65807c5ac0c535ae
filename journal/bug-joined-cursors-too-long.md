# A second resize was refused, because the joined cursor was too long

**Found by** an independent tester (a model).

**Symptom.** 64 members changed their tag prefix, and were resized again before they had passed their predecessors. Their joined cursors exceeded 128 KiB.

**Cause.** Each member's cursor repeats the marks of all previous members, so the joined text grows with the square of the group.

**Fix.** The limit counts distinct marks only, and both clients omit the repeated ones before they send.

**Test.** `TestJoinedCursorsOfASecondResizeAreAccepted`, and `joined_cursors.test.ts`. The oversized cursor of `TestMalformedCursorsAreRefused` now has distinct marks.

**Cost.** A set of marks per parsed cursor with several marks. Not measured.

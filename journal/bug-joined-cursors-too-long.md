# A second resize was refused, because the joined cursor was too long

**Found by** an independent tester (a model).

**Symptom.** 64 members changed their tag prefix, and were resized again before they had passed their predecessors. Their joined cursors exceeded 128 KiB.

**Cause.** Each member's cursor repeats the marks of all previous members, so the joined text grows with the square of the group.

**Fix.** The limit counts distinct marks only, and both clients omit the repeated ones before they send.

The Python client came later and sent the whole text, which `/v1/subscribe` refuses above 1 MiB. A comparison of the documents, by a model, found that, and it now omits them too
(`test_joined_cursors_may_repeat_their_marks_beyond_the_size_limit_of_a_request`).

**Test.** `TestJoinedCursorsOfASecondResizeAreAccepted`, and `joined_cursors.test.ts`. The oversized cursor of `TestMalformedCursorsAreRefused` now has distinct marks.

**Cost.** A set of marks per parsed cursor with several marks. Not measured.

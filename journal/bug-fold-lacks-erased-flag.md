# A Go fold never received `Event.Erased`

**Found by:** an independent tester (a model), which compared recorded calls with the manual's promises.

**Symptom.** A fold that tests `event.Erased` before it decodes got an event without data and without the flag. It decided wrongly, or panicked at each attempt.

**Cause.** Both copies of an event in `client/decide/events.go` list the fields, and neither got the new one. The only test of erased events in a fold read the empty data as 0.

**Fix.** Both copy the flag. A rule that returns an event with the flag now gets the error of a plain append. Workers, TypeScript and Python already passed it on.

**Test.** `TestFoldsReceiveTheErasedFlag`. `TestCopiesOfAnEventHaveEveryField` also fails for any later field.

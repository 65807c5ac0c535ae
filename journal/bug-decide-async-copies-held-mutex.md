# DecideAsync copied a held mutex

**Found by** an independent tester (a model), in a review of the Go decider. It also wrote the fix and the test.

**How it showed.** A command was a pointer to a struct whose mutex was held during the call, and which a rule took. Neither that command nor any later one of the decider got an answer.

**Cause.** `DecideAsync` copied the struct with its locked mutex, and nothing unlocked the copy.

**Fix.** The copy's mutexes are free. Such a pointer in an interface is not copied, as in the previous release.

**Test.** `TestAsyncCommandHasNoCopyOfAHeldMutex` in `client/decide`.

**Cost.** A caller must not reuse such a command in an interface until its callback runs.

# A repeated event failed on a constant that a later event had frozen

**Found by** an independent tester (a model), in a review of the last fixes. It also wrote the fix and the test.

**How it showed.** One event wrote an object of `initialState` without changing it, such as `holds.length = 0`, and a later event of its batch froze that object through Immer.
The command got `decider_failed`, for 5 of 640 random histories. No answer was wrong.

**Cause.** The events of a resident state are applied to its twin too, by when the object was frozen. Since `c7ae023`, only a failure of the first pass searched for the frozen objects that need copies.

**Fix.** A failure of a repeated event searches for them too.

**Test.** "evolve can clear an empty array that a later event freezes …".

**Cost.** None measured.

# TypeScript: a large state that takes and changes a module-level object is refused (open)

- **Found by:** an independent tester (a model), with generated programs.
- **Symptom:** a state that has had over 64 keys and values takes a module-level object, and a later event changes it in place. The command gets `decider_failed`, although a small state would get a copy. 139 of the tester's 376 minimized programs show it on three nodes.
- **Cause:** that of bug-typescript-unseen-layout-change.md: a large state is not scanned after each event, so there is no earlier snapshot to copy. In 120 programs, the client notices a change outside the state. In 19, the rules have frozen the object, and the write throws. Another 160 get wrong answers.
- **Fix:** none. An attempt scanned states of every size after each event. All 299 programs were then right, without a cluster. It was dropped because it is quadratic: 5,000 events that each add a key took over 25 s instead of 0.3 s on three nodes (one run on a busy host).
- **Workaround:** copy the object when taking it.
- **Test:** "the first batch of a state of 300 values can take and change a layout" and "a state of 300 values can change a layout that another item has frozen" are expected failures.

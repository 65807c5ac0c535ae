# Folds received sample events in orders that no log has

**Found by** an independent tester (a model), TypeScript client. The developers found the same in Go.

**How it showed.** A fold spread each sale over the sections with room, and never ended for a sale before the show's opening. The gateway sent it one, and all workers hung.
Another fold changed its state in place only for open shows. Samples made it change its module-level states, and two equal workers then reported different rules for a commit.

**Cause.** Before a process took another's state, both folded one event of each class: alone, in pairs and twice in a row. A fold need only be valid on the prefixes of its item's log.

**Fix.** The samples are deleted, with package `evidence` and the `isCanonical` step of workers. They could not prove two folds equal anyway. By default [no state passes between processes](bug-decide-foreign-settings.md).

Go's check for memory that states share had the same mistake: it folded any event into the initial state. It now repeats only a step that the log has.

**Tests.** `TestFoldOfTrustingProcessesSeesOnlyTheOrderOfTheLog` and `TestCheckOfSharedMemoryFoldsOnlyInTheOrderOfTheLog` in `client/decide`, and the counterpart of the first in `settings.test.ts`.

**Cost.** With `TrustsPeers`, a fold that reads another setting is no longer noticed. Notes are smaller; speed was not measured.

`TestFoldOfTrustingProcessesSeesOnlyTheOrderOfTheLog` failed now and then on a slow machine. Its rule sold on any state, so a run on an outdated empty one folded its own sale before it conflicted.
The rule now keeps the order itself, and the test also requires that every command commits.

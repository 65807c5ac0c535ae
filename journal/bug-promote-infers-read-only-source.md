# `promote` reported a read-only source without asking it

**Found by** an independent tester (a model).

**How it showed.** After a forced promotion the operator added the source's last events with `restore --complete`. The source returned, and the repeated `promote --source-endpoints` printed
"the source is read-only". Both clusters then sold the same seat.

**Cause.** The command took `IsComplete` of the source's entry in the list of histories for proof of a lossless promotion. A restore sets it too.
Even a lossless promotion proves nothing about the present: `cancel-promotion --standby-is-lost` makes the source writable again.

**Fix.** Every statement about the source comes from an answer that the source has given to the same command. With endpoints, a repetition always asks it. Without, it says that it has not.
`cancel-promotion` had the same mistake twice: it printed "The source accepts appends" during a restore, and succeeded beside a promoted standby. `start` no longer claims that the nodes reach the source.

**Test.** `TestRepeatedPromotionAsksTheSourceAfterACompleteRestore`, `TestRepeatedPromotionRetiresASourceThatWasMadeWritableAgain` and `TestCancellationFailsUnlessOnlyTheSourceAcceptsAppends`.

**Wrong guess.** A flag for "promoted without loss" in the map. It needs a new cluster version, and is still an inference.

**Cost.** A repetition with `--source-endpoints` fails while the source is down, also after a lossless promotion. `cancel-promotion` must reach the standby even if the source is writable.

**The other commands.** `recover-sequencer` announced that the cluster resumes under a new ID, although it knows only that one voter has stopped waiting; it now refers to the status.
The status of a standby said "the source has reported position 0" before any answer. `drain` and `raise-version` report a committed map, `erase` its own commits, and `restore` and `cancel-restore` the state that the sequencer has returned.

# Backups and exports carry the list of histories

**Problem.** A copy stated its cluster ID and one shared position, which named no history. Whether two files continue each other was inferred by four rules: equal IDs, hashes of the first
and of the preceding event, the presence of a shared position, and "unrelated" for the rest. Each review found a file that fell into the last one; see
[bug-concatenated-exports-skip-events.md](bug-concatenated-exports-skip-events.md). A tester (a model) then joined two histories with three runs of `import --keep-positions`:
the store began with the output of `read`, its first key was derived, its hash differed, and so it counted as unrelated to everything.

**Design.** A copy's list is that of its source, and the source itself through the copy's last position. Two lists prove equal events up to the highest position at which both have one named history.
A part may follow the earlier parts, or the store, only with that proof. The default changed from "accept unless known to differ" to "refuse unless known to agree".

| Option | Verdict |
|---|---|
| Hash position and timestamp without the key | Ends the reported case, but two histories can share both, and "unrelated" remains |
| Accept a file whose first line equals the store's last | The same guess. Only an overlap from position 1 is a proof |
| Keep the hashes for the fifth release's exports | A second mechanism for one release. Those exports need `--allow-partial` across a restore instead |
| Accept unrelated exports in one file | A list of an earlier release omits ancestors, so no two sources are known to be unrelated. Separate imports merge clusters |
| Let the list replace the comparison of a backup directory with a new source | Rejected. An edited export still names its source ([bug-backup-continues-edited-history.md](bug-backup-continues-edited-history.md)) |

**Two false claims that a plain merge of lists would make.** A fork is now a statement that events are equal, so it must never be too high.

- A client can append between the comparison and the start of the exclusive write. The write therefore begins with the source's list lowered to the compared head, and records the whole list in a second change.
  Test: `TestCanceledWriteDoesNotClaimAnAppendThatPrecededIt`.
- An interrupted restore has recorded the position that it set out to reach. A backup of a sibling may continue it, so each merge first lowers the store's forks to its head.
  Test: `TestInterruptedRestoreClaimsOnlyTheEventsThatItHasWritten`.

**Cost.** One more entry in the sequencer's log per restore or import. An export no longer reads two appends for its hashes, and an import keeps no hash per append.
A file with both the discarded events and their successors, which was accepted, now needs `--allow-partial`. So does each further file after an unchecked join, until one starts at position 1.

**Tests.** `TestImportsWithPositionsMustContinueOneHistory`, `TestOutputsOfReadContinueByTheirHistoryID`, `TestHistoriesAreInheritedByEveryCopy`.

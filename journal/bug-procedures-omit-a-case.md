# Two documented procedures omitted a newer feature

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After the documented rotation of the authority, a standby stopped at its next connection | It keeps the authority that `standby start` has stored, and no step replaced that | The steps in `tagstore certs --help` repeat `standby start`, and so does the renewal in the manual |
| After an erasure, the documented downgrade of a backup failed in the fifth release | The manifest then has format version 4, which the steps did not list. That release cannot open a segment with a revision in its name | `tagstore backup --help` lists version 4, and says that those releases cannot restore it |

Only the texts have changed, so there is no test and no cost. A way back from version 4 would have to give the fifth release erased events, which it cannot mark.

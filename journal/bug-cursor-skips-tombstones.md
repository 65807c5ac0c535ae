# A cursor skipped tombstones after a change of its query

**Found by** an independent tester (a model).

**Symptom.** A subscriber that added `includesErasures`, or removed its items, resumed without an error behind tombstones that it had never received. Its read model kept the erased data.

**Cause.** The signature omitted `IncludesErasures`. The check also read added items without their tombstones, and took a tombstone with a matching tag for delivered.

**Fix.** The signature records the field, and the check matches tombstones as a query does.

**The encoding.** A released cursor does not tell whether its query had the field. It must stay usable with it, so an unmarked cursor counts as including erasures, and the new mark is on the others.

| Option | Result |
|---|---|
| A further hash in the signature | A released node refuses 129 hashes, and takes the changed hash of a larger query for another query. That breaks subscribers during a rolling upgrade |
| A new separator or field | Released nodes and Go clients refuse the cursor |
| A leading zero in the origin | Chosen. Released parsers read the same number. If one writes the cursor again, only the mark is lost |

**What remains.** A released cursor of a query without the field is trusted if its first use after the upgrade adds the field. The information was never stored. One resumption with the old query marks it.

**Tests.** `TestCursorRecordsWhetherItHasPassedTombstones`, and `TestChangingQueriesAndGroupsSkipNoEvent`, which now draws tombstones and the field. `TestSignatureHasEveryFieldOfAQuery` fails when a query gets a new field.

**Cost.** One byte per mark. Adding the field makes the first resumption read the query's events since the subscriber's start.

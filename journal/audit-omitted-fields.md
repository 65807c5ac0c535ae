# Audit: fields that one copy, codec, signature or comparison omits

Four bugs were of this kind: `Erased` in Go's folds, the erased command hash, `includesErasures` in a cursor, and `erased` in a lookup.
A model listed the paths below. Backup, export and import have their own entries. `internal/testing/fieldcheck` changes each field of a value by reflection, so a new field fails the tests that use it.

| Path | Result | Test |
|---|---|---|
| gRPC: append, check, read, count, subscribe, key, erase and lock requests, their results, errors, and the bulk encoder of events | Right. The test lists the fields that are local by design | `TestMessagesHaveEveryField` |
| gRPC: the gateway's own decoder of appends | Right | `TestSmallAppendDecoderKeepsEveryField` |
| JSON: events of reads, conflicts and workers' folds, queries, lookups and checks | Right | `TestJSONHasEveryField` |
| The cursor's signature, and the check of a changed query | [Fixed](bug-cursor-skips-tombstones.md) | `TestSignatureHasEveryFieldOfAQuery` |
| The receipt of a lookup or a check | [Fixed](bug-lookup-omits-erased.md) | `TestLookupReportsErasureOfAppendWithoutReceipt` |
| Go: tentative, scratch and cached copies of an event | Fixed earlier | `TestCopiesOfAnEventHaveEveryField`, `TestFoldsReceiveTheErasedFlag` |
| Go: copies of read and subscribe requests | Right by reading: they copy the struct, and then replace its slices | `TestSignatureHasEveryFieldOfAQuery` fails for a new field of an item |
| Go and workers: reads, read-aheads, backfills, locks and conditions of folds | Right: all include erasures | `TestNoDecisionCommitsOnErasedData` |
| All deciders: the comparison of a command with a receipt | [Fixed](bug-erased-key-acknowledges-other-command.md) | `TestRepeatedKeyAfterErasure`, `erasure.test.ts`, `test_erasure.py` |
| TypeScript: copies of requests | Right: the compiler requires every field | |
| TypeScript: the events of a fold, in the caller and in a worker | Right | `erasure.test.ts` compares them with a read |
| TypeScript: reads, subscriptions and the plain loop | Right: they spread the event | `erasure.test.ts` |
| Python: encoders of events, items, limits, conditions and groups; decoders of events and receipts | Right | `test_fields.py` |
| The examples and the recipes | [Three misread an erased event](bug-example-sells-seat-twice.md) | Listed there |

An `idempotency_key_reused` of a decider has no `result` if that is erased, and no flag that says why. A lookup of the key has the flag.

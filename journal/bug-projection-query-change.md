# A projection with a changed query missed earlier events

**Found by** an independent tester, a model.

**Symptom.** A projection whose query gained a type continued from its checkpoint, and never handled the earlier events of that type. A subscription is refused in that case.

**Cause.** The checkpoint had only a position, so the subscription got a cursor without a signature.

**Fix.** Each checkpoint and each split records the query's signature. If one differs from the current query, the projection subscribes with all its signed marks, and the store makes its usual check. `SkipsEarlierEvents` takes the place of removing a cursor's signature. The store's heartbeats during that check cause no checkpoint, since it would carry the new signature.

**Cost.** A checkpoint grows by 12 bytes, and 8 per name. The space that an append reserves for it grows from 512 to 1,600 bytes. Earlier releases ignore the field.

**Limits.** A checkpoint of an earlier release holds for any query. So does that of a query without items, even if `IncludesErasures` is added.

**Test.** `TestChangedQueryIsRefusedIfItMatchesAPassedEvent`.

# Go reads used the caller's query after they had returned

**Found by:** independent tester (a model), Go client.

**How it showed.** A long `Read` ended at its timeout, the caller reused its tags for the next one, and a goroutine of the client panicked in the encoder.

**Cause.** Ranges that are read ahead, and hedges, outlive the call, and they encoded the caller's slices. A caller that changed its query between two pages or updates also got events of the other query.

**Fix.** `ReadPages`, `Read`, `ReadPageAtAnyGateway` and `Subscribe` copy the query, the item positions and the group when they are called. A fast subscription also no longer delivers ranges that it had read before `Close`.

**Test.** `TestPagesAndUpdatesDoNotUseTheCallersQuery`.

**Cost.** One copy of the query per read; not measured.

# A result from its receipt lost the location of its times

**Found by** an independent tester (a model), decision engine; for repeated keys, by the developers.

**How it showed.** A result had a time in `Europe/Berlin`. A forwarded call, a resent one and a repeated key returned it with a fixed offset, so that `AddDate` was an hour off.

**Cause.** The check of the stored JSON took a time as its instant, and every answer from a receipt used that JSON.

**Fix.** If the JSON loses a location, a second JSON value after it names the locations (`client/decide/stored_locations.go`). Earlier releases read only the first.
Times with the same second and offset are told apart by their order. A call whose own append was resent returns that run's result, with its addresses.

**A first fix failed.** It marked each result with such a time or with a pointer, and replayed the command for a repeated key, which also kept the identity of pointers.
An independent tester (a model) found that each repetition then read its item's whole history: 297 of 300 reached their deadline of 10 s on a show with 200,000 events. It also could not help after a deploy.

**What remains.** A stored result has content and no addresses, so its pointers and locations are new objects. A receipt of an earlier release has no locations.

**Tests.** `TestRepeatedKeyKeepsLocationsWithoutAReplay`, `TestKeyLookupOverHTTPShowsAResultWithLocationsAsJSON`, `TestResentCommandKeepsLocationOfResult` and `TestForwardedCommandKeepsLocationOfResult` in `client/decide`.

**Cost.** Such a result is decoded up to twice when it is stored; not measured. Its receipt is longer, and through gRPC is no single JSON value. The HTTP API and exports show the JSON as `result`, as before, and the rest as `resultLocations`.
A process without that location in its time zone database gets `ErrResultUnavailable`.

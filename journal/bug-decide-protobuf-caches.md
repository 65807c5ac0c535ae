# The caches of protobuf messages counted as their content

**Found by** an independent tester (a model), clients.

**How it showed.** A command that `proto.Unmarshal` had filled got `idempotency_key_reused` when its key was repeated after a deploy. Equal processes took each other's results for different rules.

**Cause.** The hash of a value covers unexported fields. Package `proto` fills two of them on first use: a size, and a pointer that leads to functions, which made the hash random.

**Fix.** Hashes and scans skip those fields. The hash of a message that `proto` has not touched is unchanged.
Hashing the output of a custom codec was the alternative, but protobuf encodes maps in a random order, and it would change the hashes in existing receipts.

**Test.** `TestHashOfAMessageIgnoresTheCachesOfProtobuf` in `client/decide`.

**Cost.** None measured. A cache field of the application's own type still counts, so such a repetition is compared by its events.

# HTTP took an empty idempotency key for none

**Found by:** independent tester (a model), requests.

**How it showed.** Two sends of an append with `"idempotencyKey": ""` stored its events twice.

**Cause.** The field was decoded into a string, so an empty one equalled an absent one.

**Fix.** An empty key is `invalid_argument`: in an append, in a batch, in `append --file`, and in a command to `/v1/deciders`. `null` still means none. In gRPC and Go an empty string is the only way to say none.

**Test.** `TestEmptyIdempotencyKeyIsRefused`.

**Cost.** A program that sent an empty key must omit the field.

# One deep event or long integer stopped Python readers

**Found by** independent testers, models.

**Symptom.** An event with 1,100 levels of nesting, or an integer of 4,301 digits, failed every read, subscription and fold that matched it, and the other calls of its batch.

**Cause.** The store accepts more than `json.loads`, whose limits are settings of the whole process.

**Fix.** After such a failure, the client finds the payloads with a scanner without recursion, and delivers those that Python cannot decode as `bytes`. Other responses cost the same as before.

**Rejected.** Raising the limits would change the application. A deep value from a parser of our own would fail in `==`, `repr` and `json.dumps` instead.

**Test.** `test_undecodable_payload_arrives_as_bytes`.

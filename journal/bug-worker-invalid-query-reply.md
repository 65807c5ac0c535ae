# An invalid query reply was reported as the caller's mistake

- **Found by:** a lead of an earlier review, reproduced by a developer (a model).
- **Symptom:** `POST /v1/deciders/NAME` gave `invalid_argument` if the worker's query returned no item, an unregistered fold or an invalid tag. docs/workers.md promises `decider_failed` for an invalid line.
- **Cause:** the items were validated only by the code that also takes them from a worker's own request, where they are an argument.
- **Fix:** `resolveItems` validates the reply. A key that has committed still gets its stored result.
- **Test:** `TestInvalidQueryReplyIsAFailureOfTheDecider`.
- **Cost:** the items of such a command are validated twice. Not measured.

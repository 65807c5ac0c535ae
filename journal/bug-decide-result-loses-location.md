# A result from its receipt lost the location of its times

**Found by** an independent tester (a model), decision engine; for repeated keys, by the developers.

**How it showed.** A result had a time in `Europe/Berlin`. A forwarded call, a resent one and a repeated key returned it with a fixed offset, so that `AddDate` was an hour off.
Pointers lost their identity in the same way, and `omitempty` turned an empty slice into nil.

**Cause.** The check of the stored JSON compared content only, and every answer from a receipt used that JSON.

**Fix.** The JSON is still stored, since only that survives a deploy. The receipt of a result that it does not reproduce has another command hash (`internal/decide/receipt.go`).
The executor then replays the command, and returns the computed value if that encodes to the stored bytes. A call whose own append was resent uses that run's result, so the loss of a gateway replays nothing.

Storing the names of the locations was the alternative. It needs an envelope around the JSON that earlier releases cannot read, and does not help pointers.

**What remains.** Once the rules give another result, the original value no longer exists, and the answer is the decoded JSON. So it is for a receipt of an earlier release.

**Tests.** `TestRepeatedKeyReturnsWhatJSONOmits`, `TestResentCommandKeepsLocationOfResult` and `TestForwardedCommandKeepsLocationOfResult` in `client/decide`.

**Cost.** Repeating the key of such a result reads its items from the last checkpoint, or from the start. An earlier release treats the new hash as another command's, and compares the events. Not measured.

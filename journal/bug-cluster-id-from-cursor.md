# A cluster ID taken from a cursor was refused

**Found by** an independent tester (a model), in the review of query signatures.

**Symptom.** The fourth release documents a cursor as `POSITION@CLUSTER_ID`. A program that sent the text after `@` as its cluster ID got `cluster_changed`.

**Cause.** That text now ends in the signature.

**Fix.** Gateways and both clients ignore a signature after a cluster ID. A gateway reports the ID as the request has written it, since the released clients compare the whole text.
The signature also repeats the position. Behind another position it is void, so a cursor that a program builds from the taken ID is accepted with any query.
At the same position it is that cursor, and is checked as such. A second review showed that with `after: "now"` in TypeScript, whose option is now cut at `~`.

No other place for the signature avoids this: before `@` it breaks the position, and the released Go client's parser.

**Test.** `TestClusterIDMayBeTakenFromACursor`; "an ID that was taken from a cursor ..." in `cluster_id.test.ts`.

**Cost.** A program that compares the text after `@` with another ID must cut it at `~`, and a stored cursor needs a wider column.
The fourth release's Go client takes the marks of a resized group for those of different clusters. It then stays on one stream until it has passed them, and that release's `subscribe` command fails,
as an independent tester (a model) confirmed. Upgrade both before a resize. That parser has no room for a text per mark, and signing only on request would let plain gRPC programs skip events silently.
In its fast mode that client voids the signature, so its cursor is not checked, as before.

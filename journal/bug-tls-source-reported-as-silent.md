# A source with TLS was reported as silent

**Found by** an independent tester (a model).

**How it showed.** After a forced promotion, the output advised repeating the command with `--source-endpoints`. That failed with "the source has not answered" while the source accepted appends, so both clusters stayed writable.

**Cause.** A promotion deletes the link with its TLS settings, and the advice omitted them. To gRPC, a server that closes a plaintext connection looks like one that has stopped.

**Fix.** The advice lists the endpoints and the TLS flag that the standby had. If a call of any standby command has no answer after half of its timeout, the command tries a TLS handshake,
and the error names what that has shown: TLS is required, the certificate is not trusted, or the endpoint has no TLS.

**Test.** `TestSourceWithOtherTLSSettingsIsNotReportedAsSilent` and `TestAdviceAfterAForcedPromotionHasTheFlagsOfTheSource`.

**Rejected.** Refusing `--accept-data-loss` after a TLS error. After the loss of a region, any proxy with another certificate may answer at the source's address.

**Cost.** One more connection per endpoint, only for a call that takes seconds.

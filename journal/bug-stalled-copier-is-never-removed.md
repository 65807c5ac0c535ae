# A standby waited for ever for a copier that could not remove itself

**Found by:** an independent tester (a model), who attacked the fix for slow links.

**Symptom.** The copy stopped when a copier restarted without the gateway role, or when one of the previous release lost its link.

**Cause.** Since that fix a copier removes itself, and others do so only after 60 s without a received byte. The source's keepalive ping arrives every 30 s.

**Fix.** A node without the gateway role is removed at once, like one that is down. A read of no more than a few control frames is no progress.
A copier of the previous release that loses its link still holds up the copy for 60 s.

**Tests.** `TestCopierWithoutTheGatewayRoleIsRemovedAtOnce`, `TestKeepalivePingIsNoPartOfAPage`.

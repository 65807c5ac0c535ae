# A repaired bad sector stopped every later start

**Found by** an independent tester (a model), core.

**How it showed.** One 4 KiB block of the active segment gave `EIO`, on each of three nodes in turn. Each node patched its records and became healthy. After a restart all three exited, at every attempt.
A bad sector in `identity.json` or `sequencer/peers` did the same.

**Cause.** A patch leaves the sector in the file. A start copied and scanned the whole last segment, and stopped at the first failed read. No scrub read the two small files.

**Fix.**

| Reader | Now |
|---|---|
| The copy of the last segment | After a device error the file is kept, and only blocks that differ from the device are rewritten. A block whose read fails is not cached, so it cannot be unsynced |
| The scan for frames | [Passes over the block](bug-bad-sector-hides-segment.md) |
| The replay, its patch files and the checkpoint | Repeat the read for 60 s, as a running node does, and then treat it like a failed checksum |
| `identity.json` | The intact copy replaces an unreadable one. Without an intact one the start stops |
| `sequencer/peers` | The sequencer's scrub reads it, and rewrites it from memory |

Rejected without a prototype: a copy of the segment with zeros for the block. It would destroy the last copy of a record if the failure is an outage of the device.

**Tests.** `TestPatchedUnreadableBlockLosesNothingAtAStart`, `TestReplaySkipsNoBlockWhoseFailureIsUnconfirmed`, `TestStartWithAnUnreadableBlockMakesTheOtherBlocksDurable`,
`TestStartOutlastsADeviceErrorThatEndsBeforeTheTimeout`, `TestStartTreatsAPermanentDeviceErrorAsDamage`, `TestOnlyCopySurvivesAStartThatCouldNotReadIt`,
`TestUnreadablePatchFileDoesNotPreventAStart`, `TestUnreadableIdentityIsReplacedOnlyFromAnIntactCopy`, `TestUnreadablePeersFileIsReplacedFromMemory`. The tester's three cases pass on ext4.
The first version waited twice on a real node, once more for the frame that ends in the block.

**Cost.** A start that needs an unrepaired block waits for 60 s. It waits again for each further block, and for each applied batch that needs an unreadable record from before the replay's start.
The scan first gave up after 1 MiB of unreadable blocks, which still stopped each start (`TestStartSkipsMoreThanOneMebibyteOfUnreadableBlocks`). It now has no such bound, so a start takes as long as the device needs to fail those reads.
A later read of such a range tries one of its blocks, in rotation. Trying all would be quadratic.
After a restart, the status does not name a block that nothing needs. A sequencer file that becomes unreadable while its node is down also stops the start, and counts as the loss of that disk.

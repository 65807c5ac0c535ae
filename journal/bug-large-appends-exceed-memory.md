# Large appends exceeded the memory setting

**Found by** an independent tester (a model).

**Symptom.** Twelve HTTP clients sent valid appends to three nodes of 512 MiB. With 262,144 tags each, the nodes peaked at up to 648 MiB. With a mix of those, 8 MB of data and a million metadata entries, they peaked at up to 599.

**Wrong guess.** Preallocation and huge pages were suspected, but the excess remained without them. Heap profiles at the peak showed up to 572 MiB of live objects.

| Live at the peak | MiB | Cause | Fix |
|---|--:|---|---|
| Commit batches at the leader | 128 to 157 | A lane resent a batch of 5 MB every 200 ms while the leader was busy, and an inbox takes 128 MiB | Such a batch is resent only after the leader has answered something. The sequencer's inbox drops large messages beyond half of the plan's overhead, and no longer keeps those that it has run |
| The lane's fingerprints | 43 | Summaries kept each outgrown array alive | The column is sized first |
| The leader's decoded shape | 29 to 36 | The same | It doubles |
| Metadata maps | 111 to 144 | A message was decoded under the credit of its encoding, a tenth of that, so two were decoded at once | The entries are counted first, and take credit until the call is answered |
| Tags of prepared blocks | 64 | Only rows were counted, and a replica lagged | Beyond a quarter of the store's memory, a replica takes one block of 1 MiB or more from each gateway |

Refusing all large blocks could stall a standby, whose stored stripes wait for another gateway's.

The mix then had at most 400 MiB live, but still peaked at 518. The runtime's limit and the executable added up to exactly the setting, and the runtime maps a large allocation before it releases other pages.
The limit now leaves half of the garbage's share for that. This is a margin: Go has no hard limit.

**Tests.** `TestLargeCommitBatchIsNotResentToASilentLeader`, `TestBacklogOfLargeMessagesDropsOnlyLargeOnes`, `TestDecodedMetadataHoldsCreditUntilItIsAnswered`, `TestCountMetadataEntries`, `TestPreparedTagsBoundTheLargeBlocksOfEachGateway`.
The two columns and the margin have no test of their own.

| Highest peak of three nodes on 4 shared cores, MiB | Before | After |
|---|---|---|
| Tags | 638, 649 | 487, 489, 496 |
| Mix | 599 | 492, 516, 491, 494, 496, 492 |
| Data | 531 | 504 |

**Open.** One run of the mix exceeded the setting by 4 MiB. Four further runs with a profiler did not, so its cause is unknown. The default setting was not measured again.

**Cost.** The runtime's limit and the preallocated heap are 5% smaller. A JSON body with 16,384 colons and metadata is scanned once more. The runs with tags committed 53 to 59 appends in 20 s, against 41 before.

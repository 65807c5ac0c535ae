# A backup exceeded the memory setting

**Found by** an independent tester (a model).

**Symptom.** A history alternated small events with appends of a million metadata entries. One backup took its gateway to 935 MiB of 512, and the command to 1,327 MiB.
Exports and the source of a standby use the same call.

**Cause.** `ReadAppends` took the credit of a typical page, 3 MiB, decoded up to 100 MiB without asking, and then charged only the encoding. The small events kept eight such calls in flight.
The command ignored the size that a page announces in its header, and so decoded all of them before its window counted any.

**Options.** Encoding the response straight from the stored events would avoid the maps, but is a second encoder of events, and helps no receiver. Reads already had a reservation that grows, so pages of appends now use it.

**Fix.** The lane asks for each reply, for the decompressed items and for each append before it decodes that. A refusal ends the page, or the call waits for the measured amount and is repeated.
A page also ends at 8 MiB of decoded events. The command receives pages with the standby's code, which reserves the announced size first.

**Tests.** `TestPageOfAppendsIsReservedBeforeItIsDecoded`, `TestLargeBackupPagesAreDecodedOneAtATime`, `TestPageIsReservedBeforeItIsReceived`. In the reported case the nodes now peak at 467 MiB, nearly all preallocated, and the commands `backup` and `export` at up to 270.

**Cost.** Under pressure a large page is fetched twice, and the command may ask for it again.

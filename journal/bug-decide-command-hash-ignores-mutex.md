# The command hash read a map without its mutex

**Found by** an independent tester (a model), clients.

**How it showed.** A command with a key pointed to a thread-safe object with a map of counters. The process ended with "concurrent map iteration and map write".

**Cause.** The hash follows every pointer, and took no lock.

**Fix.** It takes the mutexes of a pointer's target, and hashes them as free, so the released hash of such a command is unchanged. It does not wait, since the caller may hold one.
A held mutex gives a random hash, as a function does. A random hash for every such command would be simpler, but its retries after a deploy with other events would get `idempotency_key_reused`.

**Tests.** `TestCommandHashDoesNotReadBehindAHeldMutex` and `TestConcurrentCommandsWithAFreeMutexKeepTheReleasedHash` in `client/decide`.

**Cost.** A process hashes such objects one at a time. A command that was hashed while its mutex was held is compared only by its events.
A mutex outside the object is not recognized, nor is a slice of mutexes beside the data.

**It first missed a mutex in an array, in the elements of a slice, or behind a pointer**, as in a sharded map. An independent tester (a model) named that as a lead, and the developers confirmed it.
Scans missed those in arrays, and `DecideAsync` copied held ones in arrays and slices. The tests are `TestCommandHashTakesMutexesInListsAndBehindPointers`, whose hashes are those of 76334a0,
`TestScanDoesNotReadBehindAHeldMutexInAnArray` and `TestAsyncCommandHasNoCopyOfAHeldMutexInAList`.

**The first version collided with the scans of states**, as an independent tester (a model) found in its review. If a command and a state pointed to one object, each reader found the mutex held by the other.
About a third of 2,000 repeated commands then got `idempotency_key_reused` after a deploy, and states were folded again. With the tester's fix, scans take the same process-wide mutex as hashes,
so a hash can wait for a scan (`TestScansAndHashesOfOneObjectDoNotInterfere`).

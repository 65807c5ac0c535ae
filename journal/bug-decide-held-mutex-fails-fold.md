# A mutex that another goroutine held failed a fold for good

**Found by** an independent tester (a model), clients. The previous release did not have it.

**How it showed.** A state pointed to an object with a `sync.RWMutex`, which a request handler held for some microseconds at a time. Over 900 of 1,000 commands failed with
`invalid_argument`, "modifies memory that the states of different items share", although nothing wrote to the object.

**Cause.** Scans had begun to read such objects under their mutexes, and omit one whose mutex is held. The check of shared memory compared the checksums of two scans that had read different memory.

**Fix.** That check omits every object with a `sync` field, as in the previous release. The scans around `Decide` still read them: a difference there only discards a state.

**Test.** `TestMutexThatAnotherGoroutineHoldsDoesNotFailAFold` in `client/decide`.

**Cost.** A fold that modifies a shared object with a mutex is not detected.

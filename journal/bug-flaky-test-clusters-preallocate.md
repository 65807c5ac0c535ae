# The TypeScript tests' clusters exhausted the machine's memory

**Found by** a model, which ran two copies of the TypeScript suite beside other tests, on a machine with 125 GiB.

**Symptom.** Whole test files failed with "tagstore dev exited". The kernel had killed seven nodes for lack of memory.

**Cause.** `tagstore dev` preallocates 2 GiB per node if enough memory is available at its start. The suite starts eight clusters of three nodes at once, and each counts the same available memory. In CI the race tests run beside them.

**Fix.** The clusters of the TypeScript and browser tests start with `--preallocate-memory=false`, as those of the Go and Python tests do. The TypeScript benchmark still preallocates.

**Test.** None of its own.

**Cost.** None. Those tests no longer run nodes with a preallocated heap.

# The output of an interrupted `read` imported as complete

**Found by** an independent tester (a model), in the review of the open bug of truncated files.

**Symptom.** `tagstore read` got SIGINT after 8,997 of 200,000 events. `import` took its output with status 0.

**Cause.** The output stated no end.

**Fix.** Each line but the last has `nextPosition`. `import` refuses a file in which that line does not follow.

| Option | Verdict |
|---|---|
| Print an invalid line on failure | Misses `kill -9` |
| End each write within a line | Changes no complete output. But a full disk or a kill can cut a write at any byte, also at a line end |
| A closing line | Every consumer would have to skip a line that is no event |
| A flag on each line but the last | Misses an interrupted output that another one follows |

**Test.** `TestOnlyTheCompleteOutputOfReadImports`.

**Cost.** A further field, which earlier releases refuse to import. Output that was filtered or sorted with that field in it needs `--allow-partial`, as an export does.

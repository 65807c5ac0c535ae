# The figures and the progress line hid bad results

**Found by** an independent tester (a model). A developer (a model) found the last two rows while checking the first two.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The page of figures lacked the ten-minute run, and every run with failed calls | An update had replaced the table with newer, shorter runs | `docs/performance.md` has the ten-minute runs and those with failed calls. The removed one, of a first version of the write path, is in [columnar-on-48-machines.md](columnar-on-48-machines.md) | None: documents |
| The progress line said "0 failed" while the generator dropped arrivals | Only the final report counted them | A dropped arrival is recorded at once, as unanswered | `TestDroppedArrivalsAreRecordedAsUnanswered`. With 200,000/s offered to 2 cores, the line counted 675,345 |
| In that overload the line said "p99 0.0 ms" | No arrival of that second had ended | It says "unknown". A number still covers only the arrivals that have ended | `TestProgressHasNoLatencyForASecondWithoutAnswers` |
| The README's row for 96 machines omitted 9,578 failed calls and five larger machines | It copied only the rate and the latency | It names both | None: documents |

**Cost.** None.

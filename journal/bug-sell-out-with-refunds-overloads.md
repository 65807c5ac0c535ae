# A sell-out with refunds overloaded its clients

**Found by** the benchmark `scripts/measuresellout`.

**Symptom.** With refunds, a process that answers a sold-out show in milliseconds queued for seconds, and refused buyers with `overloaded`.

**Cause.** A buyer of a sold-out show sends a check. While refunds are frequent some seat is nearly always free, so that check fails. The buyer then waited for the process's append that takes the seat, saw the show sold out again, and sent another check, which the next refund failed.
The number of requests per buyer thus grew with the latency, and the latency with the requests.

Three nodes on 2 cores and the load on 2 others, on a busy machine, with `-rate 60000 -seats 18000 -refund-share 0.2`. The variants alternated:

| A call waits for the appends of others | Buyers refused with `overloaded` | p99 of "sold out" in ms |
|---|---|---|
| Up to four times, as before | 16, 28, 15, 17, 19% | 3,126 to 6,753 |
| Once | 2, 23% | 1,776 and 4,044 |
| Until its second failed guard | 17, 20% | 3,317 and 3,800 |
| Never | 6% | 3,642 |
| Until its first failed guard (chosen) | None in six runs | 208, 139, 285, 3,022, 125, 741 |

One run without refunds had a p99 of 188 ms. At 90,000 buyers/s these cores are overloaded without refunds too.

**Fix.** A call whose guard has failed sends its append at once, in all three clients. That append commits, or its failure is the refusal. A new call still waits, because it can often end with one check.

**Test.** The vector "a buyer whose check has failed appends without waiting". The vectors of the wait now use a buyer that starts after the refund is known.

**Cost.** After a single refund, each check in flight is followed by an append instead of another check. The full size of 200,000 buyers/s was not measured again.

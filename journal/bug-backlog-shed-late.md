# Overload: late shedding in the Go client, and HTTP clients that collapse

**Found by** the developers, in [credit.md](credit.md) and [storm.md](storm.md). All runs here had three local nodes of two threads, on 32 cores with a load average of 40 to 360.

## The Go client

**How it showed.** With up to 500,000 appends/s offered, the first `overloaded` came after 3.3 to 3.8 s, in four runs. The documented rule is 2 s of growth.

**Cause.** The client counted 20 ticks. Each tick scans the backlog and then waits for 100 ms, so with 200,000 waiting calls a tick took 150 to 200 ms.

**Fix.** It adds up the duration of those ticks. One tick counts for at most 400 ms, so that a pause of the process is not taken for an overload. Ticks without a new peak still do not count,
since a fixed number of callers must never be refused. In four runs that alternated with those above, the first refusal came after 2.4 to 3.0 s.

**Test.** `TestLongTicksDoNotDelaySheddingAndAPauseDoesNotStartIt`.

**Cost.** None measured.

## HTTP: not a fault of the server

Go's HTTP client was asked for 50,000 appends/s, with a timeout of 2 s. One run each:

| Client | Server | Answers per second |
|---|---|---|
| Unbounded | tagstore | 760 to 3,900 successes, and up to 3,200 `overloaded` |
| 4,000 connections | tagstore | 12,500 successes until its own queue was 2 s long, then 16 to 2,200; no `overloaded` |
| Unbounded | One that answers 429 at once | At most 3,500; from the third second on, most calls time out |
| 4,000 connections | The same | 6,000 at first; from the fifth second on, most calls time out |

The client collapses even against a server that does nothing but refuse. Its calls expire in its own queue, and each timeout closes a connection, so no server can prevent it. tagstore refused the
calls that reached it beyond its window, and answered in 6 ms again three seconds after the overload. Such a client must bound its unanswered calls.

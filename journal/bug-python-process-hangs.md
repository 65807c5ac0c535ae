# Python hung or hid the cause of a failure

**Found by** independent testers, models.

| Symptom | Cause | Fix |
|---|---|---|
| After a fork, the parent's next call timed out | The child finalized its copy of the client, and removed the sockets from the shared epoll instance | The client's own loop uses `poll`, which has no shared state. Its cost grows with the open connections |
| `close` in a signal handler deadlocked, and after its fix any other call did, in 1 of 120 signals | The interrupted call held the client's lock | The first fix closed on another thread. A reentrant lock is not enough: the call may hold its future's lock, or that of `Thread.start`. A caller now holds no lock that another needs |
| A client that was created before gevent's patch deadlocked on two first calls | Its lock was native | The same. A new client has no lock |
| Under gevent, a second `Client` hung | Its event loop failed to start, unnoticed | The call raises an error that names gevent. A second client still does not work there |
| An `AsyncClient` in a second event loop reported an outage | Its connections belong to the first | It raises at once |
| A subscription retried a failed certificate check silently | | It logs the error once per outage. It keeps retrying, since a renewal can resolve it |
| In an outage, commands on one fold got `overloaded` | They timed out behind the fold's reader | They get `unavailable` if the client's latest send has reached no gateway |

**Tests.** `test_process.py` and `test_failover.py`. The tests for gevent imitate it. That for signals runs a handler before each line of a call.

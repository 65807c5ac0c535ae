# Graceful shutdown

Three nodes were restarted in turn with SIGTERM, one of them on an emptied directory, during
`bench onsale --rate 10000 --processes 4 --duration 15s`. No request failed and every answer was right, but
stopping the sequencer leader paused all commits for an election.

| Shutdown | Worst 10 s p99, hot / other | Maximum, hot / other |
|---|---|---|
| The leader just stops | 371 / 354 ms | 463 / 463 ms |
| The leader first transfers leadership (chosen) | 67 / 67 ms | 114 / 354 ms |

One run each, on a shared machine and on builds that also differed in other packages. The first run had two
leader changes under load, 4 s apart. The second had two, 0.4 s apart, and the cause of the later one was not found.

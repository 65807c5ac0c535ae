# Showing a stalled decider

A sale could stand still while `tagstore status` said "No problems", because it knew only the nodes.

| Question | Options | Choice |
|---|---|---|
| Transport | Extend the members' routing reports; a call of its own | Its own call, from its own goroutine. The loop sends the routing reports, so a member whose code blocks would lose its sessions and vanish from the status |
| Receiver | The group's coordinator; the member's gateway | The gateway. It needs no routing, each count arrives once, and the status survey reaches every node anyway |
| Queue delay | Latency of answers; age of the oldest call; one timed call at a time | The last. Answers say nothing during a stall, and the oldest call needs a list on the hot path. The sample costs two atomic loads per call, and stays on a stalled call |
| `health` | `degraded` for a stalled decider; unchanged | Unchanged. Scripts wait for `healthy` before they stop a node, and any token with the append right could hold them up |
| Failures | A rate; a share | A share over all gateways. Callers with a timeout below 2 s never show a long delay, so the delay alone is not enough |

Not covered: a member that reaches no gateway is forgotten, and its counts of that time are lost. A worker that refuses by throwing looks like one that fails.

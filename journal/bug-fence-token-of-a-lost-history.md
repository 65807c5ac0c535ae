# A fence token of a lost history passed a final refusal

A client took the token `20.1` from a cluster that was then lost. The restored cluster had the head 10 and refused the key to another call.
Once its head had passed 20, the delayed send committed. The sequencer checks only that it has reached a token, and the API did not treat a token as a position.

| Option | Verdict |
|---|---|
| Refuse a token whose position is above 0 where bare positions are refused | Not exact. `0.500` and, after a complete restore, `FORK.500` have a log index of the lost sequencer, which follows the new one's fences |
| Lower an unnamed token to `0.1` | Safe, but the token of `fenced` would be lowered too, so that a key stays fenced for ever |
| A field beside the token, as for positions | Exact, but 18 bytes in every append, and every existing client would fail on a restored cluster |
| The header `Tagstore-Cluster-Id` names the token's history | Chosen. Unlike a position, a token is never stored, and the client libraries learn all theirs from the cluster in their header |

Without the header, `P.1` is the bare position P, and a token with a log index is valid only in a cluster without earlier histories.
The first stream of a Go client opens before the ID is known, so its batches name the cluster instead.

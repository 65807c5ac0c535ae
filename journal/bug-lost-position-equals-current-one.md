# Open: a lost position passes where it looks like a current one

**Found by** the developers.

**Symptom.** A program uses a number from a lost history, without that history's ID, and the condition is evaluated in the new history. That happens in three cases.

| Case | A correct program that makes the same calls | Test |
|---|---|---|
| The client has since received that number for the same tags | One that uses the number that it received | `TestKnownBugLostPositionEqualsAReceivedOne` |
| A client library of the third release, which sends the ID of whichever cluster it has reached | A plain gRPC or HTTP program that sends the ID that came with its position | `TestKnownBugLostPositionFromAnEarlierClientLibrary` |
| An empty cluster replaces the lost one | Any program on a first cluster | `TestKnownBugLostPositionOnAnEmptyReplacement` |

**Cause.** A position is a dense integer, and names no history.

**Why it is not fixed.** In each case the library and the server see the same calls as from the correct program, which the released manual promises to serve. Whatever refuses one refuses the other.
Only positions that name their history would differ, and that changes the type of every `after`, and of every stored position. This is an argument; no such design was built.

**What avoids it.** Store the cluster ID with each position, and configure the client with it. For the third case, restore the backup of another empty store into the replacement: it then refuses every bare position above 0.

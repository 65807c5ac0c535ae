# Open: a lost span of an only replica hides the later events

**Found by** the developers (models); see [damage-without-peers.md](damage-without-peers.md).

**Symptom.** If a span that the replay needs is damaged, and the feed has trimmed its commits, the partition answers nothing until the file is put back (`TestSingleNodeWithADamagedSpanInItsReplayServesTheLaterEvents`).

**Attempt.** The replay logged a lost range for the gap, as the conversion does, and continued with the later spans. That test's reads of later events then succeeded.
But `TestSingleNodeFindsTheBlocksOfAGapThatItsReplayHasNotKept` failed: a replay cannot know whether the feed still lists the gap's commits. If it does, the node recovers by itself today, and with the attempt it lost them for good. It was undone.

**What a fix needs.** The running node must skip the gap only once the feed has shown it as trimmed, keep the gap's blocks from every purge, and refuse the earlier events if the gap may have a tombstone.
Appends with a key would still be refused, since the gap may have that key.

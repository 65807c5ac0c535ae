package main

import "slices"

// disableCondition and forceCondition keep the original expression in the
// mutant, so that none of its variables becomes unused.
func disableCondition(guard, file, condition string) mutation {
	return mutation{guard, file, condition, "(false && (" + condition + "))"}
}

func forceCondition(guard, file, condition string) mutation {
	return mutation{guard, file, condition, "(true || " + condition + ")"}
}

var mutations = slices.Concat(clusterMutations, laneMutations, storeMutations, applicationMutations, totalsMutations)

var clusterMutations = []mutation{
	disableCondition("dialer checks the peer's ID", "cluster/transport/handshake/handshake.go", "h.Node != string(expected)"),

	disableCondition("key check reaches the window", "cluster/sequencer/window/window.go", "request.KeyChecked < w.Start()"),
	disableCondition("guard check reaches the window", "cluster/sequencer/window/window.go", "!reachesWindow"),
	disableCondition("digest of a key", "cluster/sequencer/window/window.go", "uint64(original.value) != request.Digest"),
	disableCondition("chain dependencies", "cluster/sequencer/window/window.go", "!dependenciesCommitted"),
	{"recent events count", "cluster/sequencer/window/window.go", "guard.Base.Add(recent.total)", "guard.Base"},
	forceCondition("chain holds other fingerprints too", "cluster/sequencer/window/match.go", "entry.fingerprint == list"),
	{"short chain has at most the spare count", "cluster/sequencer/window/match.go", "guard.MaxCount-guard.Base.Count)", "guard.MaxCount-guard.Base.Count+1)"},
	{"history has at most the spare count", "cluster/sequencer/window/histories.go", "h.indexes[length-maxCount-1]", "h.indexes[0]"},
	forceCondition("history reaches the checked position", "cluster/sequencer/window/histories.go", "h.tail < lowest"),
	forceCondition("guard sees a recent tombstone", "cluster/sequencer/window/match.go", "guard.Checked >= w.tombstonePosition"),
	disableCondition("incomplete scan decides nothing", "cluster/sequencer/window/window.go", "w.scanCost > w.ScanLimit"),
	forceCondition("extended totals belong to their tag", "cluster/sequencer/window/caches.go", "slot.list == entry.fingerprint"),
	disableCondition("run: checks reach the window", "cluster/sequencer/window/runs.go", "run.MinChecked < w.Start()"),
	disableCondition("run: checks end before the head", "cluster/sequencer/window/runs.go", "run.MaxChecked > w.Head()"),
	disableCondition("run: key is unused", "cluster/sequencer/window/runs.go", "w.keys.hasEarlierPosting(inserted.firstKey+uint64(index))"),
	disableCondition("run: margin covers the chain", "cluster/sequencer/window/runs.go", "weight > margin"),
	forceCondition("run: margin covers the cached list", "cluster/sequencer/window/runs.go", "cache.all.sumEvents(checked.after).total.Count <= maxCount"),
	forceCondition("run: cache gets a posting once", "cluster/sequencer/window/caches.go", "index+uint64(offset) > slot.cache.head"),
	disableCondition("run: large quantities are not summed", "cluster/sequencer/window/runs.go", "run.MinChecked < w.unsummedPosition"),
	{"run: margin exceeds the recent weight", "cluster/sequencer/window/runs.go", "(inserted.weightCode+1)*lowBits", "(inserted.weightCode/4)*lowBits"},
	{"run: uncertain requests are removed", "cluster/sequencer/window/slots.go", "| slot(uint32(t.getPrevious(t.end-1)))", "| slot(uint32(t.end-1))"},
	disableCondition("run: attempt watermark", "cluster/sequencer/decider.go", "run.MinSequence < d.tracked.watermarks.sequence"),
	disableCondition("run: restart or move voids a quorum", "cluster/sequencer/decider.go", "p.ChangedVersion > batch.MapVersion"),
	disableCondition("run: fence stops earlier tokens", "cluster/sequencer/key_fence_index.go", "f.isFenced(keyHash, dcb.FenceToken{Position: position})"),
	{"run: lock sees the commit", "cluster/sequencer/decider.go", "d.locks.CountUnlocked(run, len(run.Summaries))", "len(run.Summaries)"},
	forceCondition("guard with an idle tag tests its base", "cluster/sequencer/window/match.go", "guard.Admits(guard.Base)"),
	{"follower's clock confirms the age of a fence", "cluster/sequencer/follower_clocks.go", "min(verdict.FenceAge, l.clocks.getAge(index))", "verdict.FenceAge + 0"},
	{"leader's clock confirms the age of a fence", "cluster/sequencer/follower_clocks.go", "min(verdict.FenceAge, l.clocks.getAge(index))", "l.clocks.getAge(index)"},
	disableCondition("restart changes a clock's origin", "cluster/sequencer/follower_clocks.go", "clock.nonce != reading.Nonce"),
	disableCondition("cached totals have no gap", "cluster/sequencer/window/caches.go", "tail > cache.head"),
	forceCondition("all tags on one event", "cluster/sequencer/window/match.go", "w.hasAllTags(index-entry.getTypeDistance(), item.Tags)"),

	disableCondition("attempt watermark", "cluster/sequencer/decider.go", "request.Sequence < tracked.watermarks.sequence"),
	disableCondition("batch watermark", "cluster/sequencer/decide.go", "batch.Number < tracked.watermarks.batch"),
	disableCondition("batch is decided once", "cluster/sequencer/decide.go", "isPending || l.resendVerdicts(from, batch)"),
	disableCondition("restart or move voids a quorum", "cluster/sequencer/decider.go", "placements[partition].ChangedVersion > mapVersion"),
	forceCondition("expiry is announced once applied", "cluster/sequencer/decide.go", "l.state.hasExpired(batch.Lease)"),
	forceCondition("verdict waits for its entry", "cluster/sequencer/leader.go", "l.replies[count].index <= l.state.applied.Index"),
	{"dropped proposal discards the leader", "cluster/sequencer/leader.go", "l.proposalDropped = true", ""},
	forceCondition("leader applies its first entry", "cluster/sequencer/sequencer.go", "s.state.applied == s.log.GetLastEntryID()"),
	{"head is confirmed by a quorum", "cluster/sequencer/leader.go", "l.heads.addRequest(from, message.ID)", "l.env.Send(from, &protocol.HeadReply{ID: message.ID, Head: l.state.head})"},
	{"Raft responses wait for fsync", "cluster/sequencer/member_ready.go", "m.log.AfterSync(func() { m.sendMessage(response) })", "m.sendMessage(response)"},
	{"heartbeat is compared with the log", "cluster/sequencer/member.go", "m.verifyHeartbeat(message)", ""},
	disableCondition("rejection below the match index", "cluster/sequencer/member.go", "message.GetIndex() <= m.getProgress(message.GetFrom()).Match"),
	{"bootstrap snapshot is durable before it is announced", "cluster/sequencer/bootstrap.go", "s.log.AfterSync(func() { s.adoptMap(clusterMap) })", "s.adoptMap(clusterMap)"},
	{"cluster that cannot form is abandoned", "cluster/sequencer/recovery_messages.go", "s.yieldToCluster(from.Node, reply)", ""},
	disableCondition("former leader abandons its cluster", "cluster/sequencer/bootstrap.go", "s.fences.isQueryReply(voter, reply)"),
	{"map of an abandoned cluster expires", "cluster/membership/agent.go", "a.expireInitialMap()", ""},
	forceCondition("only a durable cluster takes precedence", "cluster/sequencer/bootstrap.go", "reply.Roster.Version != 0"),
	{"timestamps never decrease", "cluster/sequencer/state.go", "max(s.timestamp, c.timestamp)", "c.timestamp"},
	{"voter compares its log before it votes", "cluster/sequencer/recovery_round.go", "case hasQuorum && len(r.selectReported(r.round.reporters)) == len(r.round.reporters):", "case true:"},
	forceCondition("vote floor", "cluster/sequencer/recovery.go", "last.Compare(s.recovery.getFloor()) >= 0"),
	{"restarted voter adopts the highest term", "cluster/sequencer/recovery.go", "s.recovery.highestTerm, ", ""},
	forceCondition("silent voter is fenced", "cluster/sequencer/peer_fences.go", "fence.firstReply != nil && message.GetTerm() > fence.firstReply.Term"),
	{"fsync of the Raft log", "cluster/sequencer/raftlog/directory.go", "return file.SyncData()", "return nil"},
	{"fsync of the Raft directory", "cluster/sequencer/raftlog/reserve.go", "err = r.parent.Sync()", ""},

	disableCondition("lock: handoff needs the same leader", "cluster/sequencer/decider.go", "request.Generation != 0 && request.Generation != d.generation"),
	forceCondition("lock: handoff of an earlier leader has committed", "cluster/sequencer/locks.go", "end.head >= position"),
	{"lock: each leader of a term has a generation", "cluster/sequencer/locks.go", "m.leaderCount++", ""},
	disableCondition("lock: grant waits for the last change", "cluster/contention/chains.go", "committedHead < c.chain.changedAt"),
	disableCondition("lock: grant waits for its note", "cluster/contention/chains.go", "committedHead < l.note.position"),
	{"lock: grant ends at the start of the hold", "cluster/contention/chains.go", "min(committedHead, c.chain.decidedHead)", "committedHead"},
	{"lock: other types void the last change", "cluster/contention/chains.go", "c.types, l.touchedAt", "c.types, l.changedAt"},
	{"lock: commit is a change", "cluster/contention/appends.go", "l.changedAt = l.touchedAt", ""},
	{"lock: new lock knows earlier events", "cluster/contention/table.go", "t.host.BoundLatestPosition(name)", "uint64(0)"},
	forceCondition("lock: note stays with its token", "cluster/contention/chains.go", "n.token == c.owner.writer.Token"),
	forceCondition("lock: note stays with its format", "cluster/contention/chains.go", "n.format == c.chain.noteFormat"),
	disableCondition("fence stops earlier tokens", "cluster/sequencer/key_fence_index.go", "found != nil"),
	{"new leader knows the fences", "cluster/sequencer/leader.go", "newFenceIndex(&s.keyFences)", "newFenceIndex(new(keyFences))"},
	{"failed guard fences its key", "cluster/sequencer/decider.go", "&& request.FencesRefusal", "&& false"},

	{"restart copies the last segment", "storage/recordlog/seal.go", "err = replaceWithCopy(fs, path, source);", "err = nil;"},
	{"restart on a full disk evicts the last segment", "storage/recordlog/seal.go", "durablefs.SyncAndEvict(file)", "durablefs.SyncFile(file)"},
	{"restart rewrites the Raft log", "cluster/sequencer/raftlog/log.go", "l.dirty || l.needsRewrite ||", "l.dirty ||"},
	{"record scrub reads the device", "storage/recordlog/device.go", "durablefs.DeviceFS{FS: s.fs}", "durablefs.DeviceFS{FS: s.fs}.FS"},
	{"Raft scrub reads the device", "cluster/sequencer/raftlog/scrub.go", "durablefs.DeviceFS{FS: d.fs}", "d.fs"},
	forceCondition("failed read of a record is not damage", "storage/recordlog/read.go", "durablefs.IsMissingData(err)"),
	disableCondition("failed read of a checkpoint is not damage", "storage/recordlog/checkpoint.go", "err != nil && !durablefs.IsMissingData(err)"),
	{"exhausted quota is a full disk", "storage/durablefs/errors.go", "syscall.ENOSPC, syscall.EDQUOT", "syscall.ENOSPC"},
	{"divergent voter stays stopped", "cluster/sequencer/raftlog/open.go", "l.checkDivergence, ", ""},
	disableCondition("feed refuses lost history", "cluster/sequencer/feed_polls.go", "s.contradicts(request)"),
	{"fsync of the record log", "storage/recordlog/write.go", "w.err = w.writer.syncFile()", ""},
	{"fsync of the record log directory", "storage/recordlog/write.go", "return durablefs.SyncFile(directory)", "_ = durablefs.SyncFile; return nil"},
	disableCondition("checksum of a log entry", "storage/recordlog/entry.go", "binary.LittleEndian.Uint32(data) != c.computeChecksum(address, data[:size])"),

	disableCondition("ready replica has reached the barrier", "cluster/health/report.go", "partition.Durable < report.Head"),
	disableCondition("ready voter has stored the barrier", "cluster/health/report.go", "s.Sequencer.DurableIndex < e.barrier.Index"),
	disableCondition("stalled replica is not writable", "cluster/health/report.go", "state.DurableLogEnd < e.logEnd"),
	disableCondition("node without a report is a problem", "cluster/health/problems.go", "len(unknown) > 0"),

	{"only voter adds a node that its seeds name", "cluster/sequencer/voters.go", "desired = l.restrictGrowth(desired, clusterMap)", ""},
	disableCondition("dead learner is not a desired voter", "cluster/placement/voters.go", "candidate.membership == membershipLearner && node.Dead"),
	forceCondition("delayed registration", "cluster/placement/apply.go", "node.Incarnation <= registration.MapVersion"),
	forceCondition("registration predates a removal", "cluster/placement/controller.go", "registration.MapVersion >= c.removalVersion"),
	disableCondition("initialization ends in another cluster", "cluster/membership/initialize.go", "call.initialMap.ClusterID != a.clusterID"),
	forceCondition("outgoing replica waits for its successor", "cluster/placement/moves.go", "p.canRelease(m, id)"),
}

package main

// disableCondition and forceCondition keep the original expression in the
// mutant, so that none of its variables becomes unused.
func disableCondition(guard, file, condition string) mutation {
	return mutation{guard, file, condition, "(false && (" + condition + "))"}
}

func forceCondition(guard, file, condition string) mutation {
	return mutation{guard, file, condition, "(true || " + condition + ")"}
}

var mutations = []mutation{
	disableCondition("dialer checks the peer's ID", "runtime/transport/handshake/handshake.go", "h.Node != string(expected)"),
	{"majority of acknowledgments", "cluster/gateway/quorum.go", "count > len(replicas)/2", "count > 0"},
	forceCondition("acknowledgment of the current incarnation", "cluster/gateway/quorum.go", "reply.Incarnation == p.incarnation"),
	forceCondition("acknowledgment of a ready partition", "cluster/gateway/quorum.go", "reply.Ready.Contains(a.participants[index])"),
	forceCondition("acknowledgment of the record itself", "cluster/gateway/quorum.go", "d.hasRecord"),
	{"unanswered commit request is unknown", "cluster/gateway/append.go", "a.commitBatch != nil || a.isUncertain", "a.isUncertain"},
	{"expired lease is unknown", "cluster/gateway/session.go", "a.isUncertain = true", ""},
	{"refusal checks the key at a fresh head", "cluster/gateway/refusal.go", "a.isKeyUnused() || a.refusalHead != 0 &&", "a.isKeyUnused() ||"},
	disableCondition("read shares no earlier head request", "cluster/gateway/head.go", "waiter.minimumID > reply.ID"),
	disableCondition("partition totals at one position", "cluster/gateway/check.go", "len(guard.Item.Tags) == 0"),

	disableCondition("key check reaches the window", "cluster/sequencer/window/window.go", "request.KeyChecked < w.Start()"),
	disableCondition("guard check reaches the window", "cluster/sequencer/window/window.go", "!reachesWindow"),
	disableCondition("digest of a key", "cluster/sequencer/window/window.go", "uint64(original.value) != request.Digest"),
	disableCondition("chain dependencies", "cluster/sequencer/window/window.go", "!dependenciesCommitted"),
	{"recent events count", "cluster/sequencer/window/window.go", "guard.Base.Add(recent.total)", "guard.Base"},
	forceCondition("chain holds other fingerprints too", "cluster/sequencer/window/match.go", "entry.fingerprint == list"),
	disableCondition("incomplete scan decides nothing", "cluster/sequencer/window/window.go", "w.scanCost > w.ScanLimit"),
	disableCondition("cached totals have no gap", "cluster/sequencer/window/caches.go", "tail > cache.head"),
	forceCondition("all tags on one event", "cluster/sequencer/window/match.go", "w.hasAllTags(index-uint64(entry.eventType), item.Tags)"),

	disableCondition("attempt watermark", "cluster/sequencer/decide.go", "request.Sequence < tracked.watermarks.sequence"),
	disableCondition("batch watermark", "cluster/sequencer/decide.go", "batch.Number < tracked.watermarks.batch"),
	disableCondition("batch is decided once", "cluster/sequencer/decide.go", "isPending || l.resendVerdicts(from, batch)"),
	disableCondition("restart or move voids a quorum", "cluster/sequencer/decide.go", "placements[partition].ChangedVersion > mapVersion"),
	forceCondition("expiry is announced once applied", "cluster/sequencer/decide.go", "l.state.hasExpired(batch.Lease)"),
	forceCondition("verdict waits for its entry", "cluster/sequencer/leader.go", "l.replies[count].index <= l.state.applied.Index"),
	{"dropped proposal discards the leader", "cluster/sequencer/leader.go", "l.proposalDropped = true", ""},
	forceCondition("leader applies its first entry", "cluster/sequencer/sequencer.go", "s.state.applied == s.log.GetLastEntryID()"),
	{"head is confirmed by a quorum", "cluster/sequencer/leader.go", "l.heads.addRequest(from, message.ID)", "l.env.Send(from, &protocol.HeadReply{ID: message.ID, Head: l.state.head})"},
	{"Raft responses wait for fsync", "cluster/sequencer/member_ready.go", "m.log.AfterSync(func() { m.sendMessage(response) })", "m.sendMessage(response)"},
	{"heartbeat is compared with the log", "cluster/sequencer/member.go", "m.verifyHeartbeat(message)", ""},
	disableCondition("rejection below the match index", "cluster/sequencer/member.go", "message.GetIndex() <= m.getProgress(message.GetFrom()).Match"),
	{"bootstrap snapshot is durable before it is announced", "cluster/sequencer/bootstrap.go", "s.log.AfterSync(func() { s.adoptMap(clusterMap) })", "s.adoptMap(clusterMap)"},
	{"cluster that cannot form is abandoned", "cluster/sequencer/recovery.go", "s.yieldToCluster(from.Node, reply)", ""},
	disableCondition("former leader abandons its cluster", "cluster/sequencer/bootstrap.go", "s.fences.isQueryReply(voter, reply)"),
	{"map of an abandoned cluster expires", "cluster/membership/agent.go", "a.expireInitialMap()", ""},
	forceCondition("only a durable cluster takes precedence", "cluster/sequencer/bootstrap.go", "reply.Roster.Version != 0"),
	{"timestamps never decrease", "cluster/sequencer/state.go", "max(s.timestamp, c.timestamp)", "c.timestamp"},
	{"voter compares its log before it votes", "cluster/sequencer/recovery.go", "case r.forced ||", "case true ||"},
	forceCondition("vote floor", "cluster/sequencer/recovery.go", "last.Compare(s.recovery.getFloor()) >= 0"),
	{"restarted voter adopts the highest term", "cluster/sequencer/recovery.go", "s.recovery.highestTerm, ", ""},
	forceCondition("silent voter is fenced", "cluster/sequencer/peer_fences.go", "fence.firstReply != nil && message.GetTerm() > fence.firstReply.Term"),
	{"fsync of the Raft log", "cluster/sequencer/raftlog/directory.go", "return file.SyncData()", "return nil"},
	{"fsync of the Raft directory", "cluster/sequencer/raftlog/directory.go", "err = parent.Sync()", ""},

	forceCondition("acknowledgment waits for fsync", "cluster/replica/prepare.go", "writes.prepares[count].logEnd <= durableEnd"),
	disableCondition("prepare after its fence", "cluster/replica/prepare.go", "record.Sequence < watermark"),
	{"outgoing replica catches up before it is ready", "cluster/replica/status.go", "r.view.Map.Partitions[p.id].Learner != r.env.Address().Node", "p.isReplica"},
	forceCondition("fence keeps committed records", "cluster/replica/prepare.go", "!record.isCommitted"),
	forceCondition("replica catches up before it serves", "cluster/replica/partition.go", "p.durable >= p.required"),
	{"trimmed feed forces a copy", "cluster/replica/partition.go", "max(update.from, update.trimmed)", "update.from"},
	{"lagging partition retains its prepares", "cluster/replica/partition.go", "r.retainCommits(p, update.commits)", ""},
	{"lookup waits for its position", "cluster/replica/lookup.go", "max(request.MinApplied, request.Through)", "0"},
	disableCondition("lookup waits for the commits that its task left", "cluster/replica/task.go", "lookup.position > w.applied"),
	{"new replica reaches the swap position", "cluster/replica/hosting.go", "max(p.required, placement.SwapPosition)", "p.required"},
	disableCondition("checkpoint lists unapplied records", "cluster/replica/checkpoint.go", "stored.address < replayFrom"),
	disableCondition("failed fsync of a compaction stops the node", "cluster/replica/compaction.go", "errors.Is(err, durablefs.ErrSyncFailed)"),
	disableCondition("replay stops at a gap", "cluster/replica/recovery.go", "applied.previous > p.index.GetLastPosition()"),
	forceCondition("rebuild waits for a complete peer", "cluster/replica/fetch_reply.go", "reply.Durable >= p.index.GetLastPosition()"),
	{"fsync of the record log", "storage/recordlog/write.go", "w.err = w.writer.syncFile()", ""},
	{"fsync of the record log directory", "storage/recordlog/write.go", "return durablefs.SyncFile(directory)", "_ = durablefs.SyncFile; return nil"},
	disableCondition("checksum of a log entry", "storage/recordlog/entry.go", "binary.LittleEndian.Uint32(data) != c.computeChecksum(address, data[:size])"),

	disableCondition("ready replica has reached the barrier", "cluster/health/report.go", "partition.Durable < report.Head"),
	disableCondition("ready voter has stored the barrier", "cluster/health/report.go", "s.Sequencer.DurableIndex < e.barrier.Index"),
	disableCondition("stalled replica is not writable", "cluster/health/report.go", "state.DurableLogEnd < e.logEnd"),
	disableCondition("node without a report is a problem", "cluster/health/problems.go", "len(unknown) > 0"),

	disableCondition("dead learner is not a desired voter", "cluster/placement/voters.go", "candidate.membership == membershipLearner && node.Dead"),
	forceCondition("delayed registration", "cluster/placement/apply.go", "node.Incarnation <= registration.MapVersion"),
	forceCondition("registration predates a removal", "cluster/placement/controller.go", "registration.MapVersion >= c.removalVersion"),
	disableCondition("initialization ends in another cluster", "cluster/membership/initialize.go", "call.initialMap.ClusterID != a.clusterID"),
	forceCondition("outgoing replica waits for its successor", "cluster/placement/moves.go", "p.canRelease(m, id)"),
}

package simulation

import (
	"errors"
	"slices"
	"strings"
	"syscall"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file holds the disk faults that destroy no durable data, and their checks.

// maxAuditedCommitCount is the number of a partition's latest commits that checkReportedDurability seeks on the device.
const maxAuditedCommitCount = 16

var (
	transientErrors = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN, syscall.EACCES, syscall.EIO}
	// damageProbes may be reached only on a disk with flipped bits.
	damageProbes = []string{
		"blockstore.checkpoint_damaged", "blockstore.index_damaged", "blockstore.segment_changed", "blockstore.segment_restored", "sequencer_log_damaged",
	}
	// repairProbes may also follow a brief EIO of a path that contains the value, because those repairs discard nothing.
	repairProbes = map[string]string{"blockstore.checkpoint_rewritten": "/checkpoint", "blockstore.log_repair_started": "/log/"}
)

// failNextSync often selects the record log, which takes a minority of the syncs of a voter.
func (c *cluster) failNextSync(p *process) {
	p.mount.FailsNextSync, p.mount.FailingSuffix = true, drawElement(c.random, "", "", ".frames")
}

// crashAtFileOperation may also lose the power, or fail the writeback of the
// dirty pages while no process is there to be told.
func (c *cluster) crashAtFileOperation(target *node) {
	c.counters["crash at a file operation"]++
	losesPower := c.drawOneIn(2)
	if c.restartNode(target, losesPower); !losesPower && c.drawOneIn(2) {
		target.disk.FailWriteback()
	}
}

func (c *cluster) evictPages(target *node) {
	target.disk.EvictPages(drawElement(c.random, 20, 100))
}

// failReadsAndOpens affects target or all nodes, as a leak of file descriptors would.
func (c *cluster) failReadsAndOpens(target *node) {
	injected, percent := drawElement(c.random, transientErrors...), drawElement(c.random, 2, 20, 100)
	for _, n := range drawElement(c.random, []*node{target}, c.listMembers()) {
		affected := n.disk
		affected.TransientError, affected.TransientErrorPercent = injected, percent
		c.scheduleFaultEnd(func() { affected.TransientError = 0 })
	}
}

// isInjectedDiskError reports whether err is a valid cause for p to stop: a failed sync, a
// transient error, or a start on a new disk without space.
func (p *process) isInjectedDiskError(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	return p.mount.HasFailedSync && errno == syscall.EIO || p.mount.HasTransientError && slices.Contains(transientErrors, errno) ||
		p.view == nil && p.node.isRecovering && (errno == syscall.ENOSPC || errno == syscall.EDQUOT)
}

// damageAuditor is the environment of a machine with files. It requires that nothing else is mistaken for damage.
type damageAuditor struct{ *environment }

func (a damageAuditor) Probe(name string) {
	a.environment.Probe(name)
	// A replica opens its files in the step of its first view. Torn writes leave gaps too.
	if a.view == nil && a.node.hasFlippedBits && (name == "blockstore.index_damaged" || name == "blockstore.replay_gap") {
		a.environment.Probe(name + " at the start of a damaged node")
	}
	// A jump of the clock can make a brief EIO look permanent.
	isExempt := a.hasEnded || a.node.hasFlippedBits || a.hasClockJumped && a.mount.HasTransientError
	pathPart, isRepair := repairProbes[name]
	isNeedlessRepair := isRepair && !slices.ContainsFunc(a.mount.DeviceErrorPaths, func(path string) bool { return strings.Contains(path, pathPart) })
	if !isExempt && (slices.Contains(damageProbes, name) || isNeedlessRepair) {
		a.cluster.reportViolation("%s reached %s, but its disk is intact", a.node.info.ID, name)
	}
}

// checkReportedDurability compares a replica's durable positions with the device,
// while its page cache holds more than that.
func (c *cluster) checkReportedDurability(n *node, report *protocol.ProgressReport) {
	if n.hasFlippedBits || !n.disk.HasFailedWriteback() {
		return
	}
	commits := c.observer.listCommits()
	for _, progress := range report.Partitions {
		durable := slices.DeleteFunc(slices.Clone(commits), func(a *attempt) bool {
			return a.position > progress.Durable || !slices.Contains(a.partitions, progress.Partition)
		})
		for _, committed := range durable[max(0, len(durable)-maxAuditedCommitCount):] {
			if !c.holdsDurably(n, committed, progress.Partition) {
				c.reportViolation("%s reports position %d of partition %d as durable, but its device lacks the record at position %d",
					n.info.ID, progress.Durable, progress.Partition, committed.position)
			}
		}
	}
}

package raftlog

import (
	"math"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// Two scrubs are scrubInterval apart, plus the time that reading the files
	// would take at scrubBytesPerSecond.
	scrubInterval       = 5 * time.Second
	scrubBytesPerSecond = 16 << 20
)

// scrubState schedules the verification of the files. Damage that stayed
// unnoticed until a restart would count as the loss of this voter's disk.
type scrubState struct {
	dueTime time.Duration
	running bool
	// syncedBytes is the length of the log file's durable frames, or 0 before the first write.
	syncedBytes int
	// fileReplaced voids the result of the running scrub.
	fileReplaced bool
	// isRosterDamaged is the result of the latest scrub, until StoreRoster succeeds.
	isRosterDamaged bool
}

// startScrubIfDue verifies the files in the background, and rewrites them from memory if one is damaged.
func (l *Log) startScrubIfDue() {
	scrub := &l.scrub
	if scrub.running || scrub.syncedBytes == 0 || l.env.Now() < scrub.dueTime || l.writing || l.writingSnapshot || l.needsSnapshot || l.writeError != nil {
		return
	}
	var singleFrameNames []string
	if l.snapshot.Index > 0 {
		singleFrameNames = append(singleFrameNames, snapshotFileName)
	}
	if l.endFile != nil {
		singleFrameNames = append(singleFrameNames, endFileName)
	}
	scrub.running, scrub.fileReplaced = true, false
	hasRosterFile := l.hasRosterFile
	syncedBytes, isDamaged, isRosterDamaged := scrub.syncedBytes, false, false
	l.env.RunInBackground(func() {
		isDamaged = l.directory.findDamage(singleFrameNames, syncedBytes)
		isRosterDamaged = hasRosterFile && l.directory.isDamagedOnDevice(rosterFileName, math.MaxInt, isSingleFrame)
		l.scrubPeers()
	}, func() {
		scrub.running, scrub.isRosterDamaged = false, isRosterDamaged
		scrub.dueTime = l.env.Now() + scrubInterval + time.Second/scrubBytesPerSecond*time.Duration(syncedBytes+len(l.snapshot.Data))
		if l.HasUnreadablePeers() {
			l.env.Logger().Warn("the peers file is unreadable or damaged; rewriting it from memory", "directory", l.directory.path)
		}
		if isRosterDamaged {
			l.env.Logger().Warn("the roster file is unreadable or damaged; rewriting it from memory", "directory", l.directory.path)
		}
		if isDamaged && !scrub.fileReplaced {
			l.env.Probe("sequencer_log_repaired")
			l.env.Logger().Warn("a sequencer file is damaged; rewriting the files from memory", "directory", l.directory.path)
			l.dirty, l.needsRewrite, l.needsSnapshot = true, true, l.snapshot.Index > 0
		}
	})
}

// findDamage verifies each of singleFrameNames, and the first logBytes of the log file.
func (d directory) findDamage(singleFrameNames []string, logBytes int) bool {
	for _, name := range singleFrameNames {
		if d.isDamagedOnDevice(name, math.MaxInt, isPaddedFrame) {
			return true
		}
	}
	return d.isDamagedOnDevice(logFileName, logBytes, func(data []byte) bool { return measureFrames(data) == logBytes })
}

// isDamagedOnDevice applies isIntact to the first maxBytes of the file called name. It
// counts an unreadable sector as damage, since a rewrite from memory loses nothing.
func (d directory) isDamagedOnDevice(name string, maxBytes int, isIntact func([]byte) bool) bool {
	data, err := durablefs.ReadFile(durablefs.DeviceFS{FS: d.fs}, d.fs.PathJoin(d.path, name), maxBytes)
	if err != nil {
		return durablefs.IsMissingData(err) || durablefs.IsDeviceError(err)
	}
	return !isIntact(data)
}

// measureFrames returns the size of the intact frames at the start of data.
func measureFrames(data []byte) (end int) {
	for size := measureFrame(data); size > 0; size = measureFrame(data[end:]) {
		end += size
	}
	return end
}

package raftlog

import "time"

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
}

// startScrubIfDue verifies the files in the background, and rewrites them from memory if one is damaged.
func (l *Log) startScrubIfDue() {
	scrub := &l.scrub
	if scrub.running || scrub.syncedBytes == 0 || l.env.Now() < scrub.dueTime || l.writing || l.writingSnapshot || l.needsSnapshot || l.diskFull {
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
	syncedBytes, isIntact := scrub.syncedBytes, false
	l.env.RunInBackground(func() { isIntact = l.directory.verifyFiles(singleFrameNames, syncedBytes) }, func() {
		scrub.running = false
		scrub.dueTime = l.env.Now() + scrubInterval + time.Second/scrubBytesPerSecond*time.Duration(syncedBytes+len(l.snapshot.Data))
		if !isIntact && !scrub.fileReplaced {
			l.env.Probe("sequencer_log_repaired")
			l.env.Logger().Warn("a sequencer file is damaged; rewriting the files from memory", "directory", l.directory.path)
			l.dirty, l.needsRewrite, l.needsSnapshot = true, true, l.snapshot.Index > 0
		}
	})
}

// verifyFiles reports whether each of singleFrameNames, and the first logBytes
// of the log file, are readable and intact.
func (d directory) verifyFiles(singleFrameNames []string, logBytes int) bool {
	for _, name := range singleFrameNames {
		if data, err := d.readFile(name); err != nil || !isSingleFrame(data) {
			return false
		}
	}
	data, err := d.readFile(logFileName)
	if err != nil || len(data) < logBytes {
		return false
	}
	for rest := data[:logBytes]; len(rest) > 0; {
		size := measureFrame(rest)
		if size == 0 {
			return false
		}
		rest = rest[size:]
	}
	return true
}

package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

// By default a run reads every earlier segment. With Store.MaxReadAge it reads those that it has not read since the file system last
// changed them. Damage that the file system does not notice needs a read too, so it also rereads those with the oldest reads, within a budget.

const (
	verificationsName = "verified.json"
	// The budget is rereadFactor times the bytes of the new and changed segments, and at least defaultMinRereadBytes.
	rereadFactor          = 4
	defaultMinRereadBytes = 64 << 20
	// minSegmentCost stands for the latency of opening a file.
	minSegmentCost = 256 << 10
)

// fileStamp changes with each write, truncation or replacement of a file. No program can set ChangeTime.
type fileStamp struct {
	Size  int64  `json:"size"`
	Inode uint64 `json:"inode"`
	// The times are in nanoseconds since the Unix epoch.
	ModificationTime int64 `json:"modificationTime"`
	ChangeTime       int64 `json:"changeTime"`
}

// readFileStamp returns zero after an error, which a read of the file then reports.
func readFileStamp(path string) fileStamp {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return fileStamp{}
	}
	return fileStamp{status.Size, status.Ino, status.Mtim.Nano(), status.Ctim.Nano()}
}

// verification states that a file with the stamp had its checksum at VerifiedAt.
type verification struct {
	fileStamp
	VerifiedAt time.Time `json:"verifiedAt"`
}

// verifyEarlierSegments requires that the lock file was just created or truncated.
func (d *directory) verifyEarlierSegments(ctx context.Context, maxReadAge time.Duration, minRereadBytes int64) error {
	if len(d.Segments) == 0 {
		return nil
	}
	// Both are keyed by checksum. Without a readable file, every segment is read.
	earlier, current := map[string]verification{}, map[string]verification{}
	path, now := filepath.Join(d.path, verificationsName), time.Now()
	if _, err := jsonfile.Read(path, &earlier); err != nil {
		clear(earlier)
	}
	var due, unchanged []segment
	var dueBytes int64
	for _, listed := range d.Segments {
		stamp, known := readFileStamp(d.getSegmentPath(listed)), earlier[listed.SHA256]
		if current[listed.SHA256] = (verification{stamp, known.VerifiedAt}); stamp == known.fileStamp && !known.VerifiedAt.After(now) {
			unchanged = append(unchanged, listed)
		} else {
			due, dueBytes = append(due, listed), dueBytes+stamp.Size
		}
	}
	slices.SortStableFunc(unchanged, func(a, b segment) int { return current[a.SHA256].VerifiedAt.Compare(current[b.SHA256].VerifiedAt) })
	budget := max(rereadFactor*dueBytes, minRereadBytes)
	for _, listed := range unchanged {
		if known := current[listed.SHA256]; budget > 0 || now.Sub(known.VerifiedAt) >= maxReadAge {
			due, budget = append(due, listed), budget-max(known.Size, minSegmentCost)
		}
	}
	lockTime := readFileStamp(filepath.Join(d.path, lockName)).ChangeTime
	err := d.verifySegments(ctx, due)
	for _, listed := range due {
		// A further write within the same tick of the file system's clock would not change the stamp.
		if stamp := current[listed.SHA256].fileStamp; err == nil && stamp.ChangeTime < lockTime {
			current[listed.SHA256] = verification{stamp, now}
		} else {
			delete(current, listed.SHA256)
		}
	}
	return errors.Join(err, jsonfile.Write(path, current))
}

// removeUnlistedVerifications forgets the checksums of replaced segments, which would confirm a guess of their erased data.
func (d *directory) removeUnlistedVerifications() error {
	var stored map[string]verification
	path := filepath.Join(d.path, verificationsName)
	if _, err := jsonfile.Read(path, &stored); err != nil {
		return os.Remove(path)
	}
	isListed, storedCount := map[string]bool{}, len(stored)
	for _, listed := range d.Segments {
		isListed[listed.SHA256] = true
	}
	if maps.DeleteFunc(stored, func(checksum string, _ verification) bool { return !isListed[checksum] }); len(stored) == storedCount {
		return nil
	}
	return jsonfile.Write(path, stored)
}

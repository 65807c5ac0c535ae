package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// encoderCount is the number of goroutines that encode one page.
const encoderCount = 8

// exportCheckpoint states that the first ByteCount bytes of the partial file
// are durable and hold the events in (After, Position].
type exportCheckpoint struct {
	ClusterID string `json:"clusterId"`
	After     uint64 `json:"after"`
	Position  uint64 `json:"position"`
	ByteCount int64  `json:"byteCount"`
	// ErasedThrough is a head through which no tombstone names an event whose data those bytes have. The sixth release omitted it.
	ErasedThrough uint64 `json:"erasedThrough"`
	// SHA256 is the checksum of those bytes.
	SHA256 string `json:"sha256"`
}

// ExportLines writes the events between after and the current head as JSON Lines.
func (s *Store) ExportLines(ctx context.Context, output io.Writer, after uint64) (Summary, error) {
	source, err := s.getSourceState(ctx)
	if err != nil {
		return Summary{}, err
	}
	return s.exportPages(ctx, source, after, after, func(lines []byte, _ uint64) error {
		_, err := output.Write(lines)
		return err
	})
}

// exportPages continues, from resumeAfter, the export of the events that follow after.
func (s *Store) exportPages(ctx context.Context, source *tagstorev1.RestoreState, after, resumeAfter uint64, write func(lines []byte, lastPosition uint64) error) (Summary, error) {
	head := source.Head
	if after > head {
		return Summary{}, fmt.Errorf("--after is %d, but the store ends at position %d", after, head)
	}
	// A count refuses a position that may come from a lost history, unless the client is configured with the cluster ID.
	err := s.retryOnGateways(ctx, func(ctx context.Context, _ tagstorev1.BackupClient, _ func()) error {
		_, err := s.Client.Count(ctx, dcb.CountRequest{After: after})
		return err
	})
	if err != nil {
		return Summary{}, err
	}
	if after == head {
		// A blank line distinguishes an export without events from one that failed at once.
		return Summary{Position: head}, write([]byte("\n"), head)
	}
	exported := exportRange{After: after, Through: head, Version: exportVersion, origin: newOrigin(source)}
	return Summary{EventCount: head - resumeAfter, Position: head}, s.readAppends(ctx, resumeAfter, head, func(page []*storedAppend) error {
		lines, err := encodePage(page, exported)
		if err != nil {
			return err
		}
		return write(lines, page[len(page)-1].GetLastPosition())
	})
}

func encodePage(page []*storedAppend, exported exportRange) ([]byte, error) {
	var group errgroup.Group
	var parts [encoderCount][]byte
	for index := range parts {
		group.Go(func() (err error) {
			for _, stored := range page[len(page)*index/encoderCount : len(page)*(index+1)/encoderCount] {
				if parts[index], err = appendLines(parts[index], stored, exported); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(parts[:]...), err
}

// ExportFile is ExportLines into a new file, which appears only when it is
// complete. It resumes an interrupted export to the same path.
func (s *Store) ExportFile(ctx context.Context, path string, after uint64) (Summary, error) {
	if _, err := os.Lstat(path); err == nil {
		return Summary{}, fmt.Errorf("%s already exists", path)
	}
	partialPath, checkpointPath, lockPath := path+".partial", path+".checkpoint", path+".lock"
	lock, err := vfs.Default.Lock(lockPath)
	if err != nil {
		return Summary{}, fmt.Errorf("cannot lock %s: %w", lockPath, err)
	}
	defer lock.Close()
	file, err := os.OpenFile(partialPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return Summary{}, err
	}
	summary, err := s.completeFile(ctx, file, checkpointPath, after)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return summary, err
	}
	if err := os.Rename(partialPath, path); err != nil {
		return summary, err
	}
	return summary, errors.Join(os.Remove(checkpointPath), os.Remove(lockPath), durablefs.SyncParentDirectory(vfs.Default, path))
}

func (s *Store) completeFile(ctx context.Context, file *os.File, checkpointPath string, after uint64) (Summary, error) {
	source, err := s.getSourceState(ctx)
	if err != nil {
		return Summary{}, err
	}
	checksum := sha256.New()
	checkpoint, err := s.restoreCheckpoint(ctx, source, file, checksum, checkpointPath, after)
	if err != nil {
		return Summary{}, err
	}
	skippedCount, byteCount := checkpoint.Position-after, checkpoint.ByteCount
	summary, err := s.exportPages(ctx, source, after, checkpoint.Position, func(lines []byte, lastPosition uint64) error {
		byteCount += int64(len(lines))
		if _, err := io.MultiWriter(file, checksum).Write(lines); err != nil || byteCount-checkpoint.ByteCount < s.getCheckpointBytes() {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		checkpoint.Position, checkpoint.ByteCount, checkpoint.SHA256 = lastPosition, byteCount, hex.EncodeToString(checksum.Sum(nil))
		return jsonfile.Write(checkpointPath, checkpoint)
	})
	summary.SkippedCount = skippedCount
	return summary, err
}

// restoreCheckpoint truncates file to its checkpoint, or to 0 bytes if the checkpoint is missing, belongs to another export,
// does not match the file, or covers an event that has been erased since. It writes the bytes that remain to checksum.
func (s *Store) restoreCheckpoint(
	ctx context.Context, source *tagstorev1.RestoreState, file *os.File, checksum hash.Hash, path string, after uint64,
) (checkpoint exportCheckpoint, err error) {
	_, readError := jsonfile.Read(path, &checkpoint)
	_, copyError := io.Copy(checksum, io.NewSectionReader(file, 0, checkpoint.ByteCount))
	if err := errors.Join(readError, copyError); err != nil {
		return checkpoint, err
	}
	isValid := checkpoint.ClusterID == source.ClusterId && checkpoint.After == after && checkpoint.SHA256 == hex.EncodeToString(checksum.Sum(nil)) &&
		checkpoint.Position <= checkpoint.ErasedThrough && checkpoint.ErasedThrough <= source.Head
	if isValid {
		hasErasedData, err := s.hasLaterErasure(ctx, checkpoint, source.Head)
		if err != nil {
			return checkpoint, err
		}
		isValid = !hasErasedData
	}
	if !isValid {
		checksum.Reset()
		checkpoint = exportCheckpoint{ClusterID: source.ClusterId, After: after, Position: after}
	}
	checkpoint.ErasedThrough = source.Head
	return checkpoint, errors.Join(jsonfile.Write(path, checkpoint), file.Truncate(checkpoint.ByteCount))
}

// hasLaterErasure reports whether a tombstone in (checkpoint.ErasedThrough, head] names an event of checkpoint.
func (s *Store) hasLaterErasure(ctx context.Context, checkpoint exportCheckpoint, head uint64) (isFound bool, err error) {
	namesExportedEvent := func(event *tagstorev1.Event) bool {
		erasure, isTombstone := getErasure(event)
		return isTombstone && checkpoint.After < erasure.Position && erasure.Position <= checkpoint.Position
	}
	err = s.readAppends(ctx, checkpoint.ErasedThrough, head, func(page []*storedAppend) error {
		for _, stored := range page {
			isFound = isFound || slices.ContainsFunc(stored.Events, namesExportedEvent)
		}
		return nil
	})
	return isFound, err
}

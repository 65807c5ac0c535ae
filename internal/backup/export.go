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
	// SHA256 is the checksum of those bytes.
	SHA256 string `json:"sha256"`
}

// ExportLines writes the events between after and the current head as JSON Lines.
func (s *Store) ExportLines(ctx context.Context, output io.Writer, after uint64) (Summary, error) {
	return s.exportPages(ctx, after, after, func(lines []byte, _ uint64) error {
		_, err := output.Write(lines)
		return err
	})
}

// exportPages continues, from resumeAfter, the export of the events that follow after.
func (s *Store) exportPages(ctx context.Context, after, resumeAfter uint64, write func(lines []byte, lastPosition uint64) error) (Summary, error) {
	source, err := s.getSourceState(ctx)
	if err != nil {
		return Summary{}, err
	}
	head := source.Head
	if after > head {
		return Summary{}, fmt.Errorf("--after is %d, but the store ends at position %d", after, head)
	}
	// A count refuses a position that may come from a lost history, unless the client is configured with the cluster ID.
	err = s.retryOnGateways(ctx, func(ctx context.Context, _ tagstorev1.BackupClient, _ func()) error {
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
	checksum := sha256.New()
	checkpoint, err := s.restoreCheckpoint(ctx, file, checksum, checkpointPath, after)
	if err != nil {
		return Summary{}, err
	}
	skippedCount, byteCount := checkpoint.Position-after, checkpoint.ByteCount
	summary, err := s.exportPages(ctx, after, checkpoint.Position, func(lines []byte, lastPosition uint64) error {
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

// restoreCheckpoint truncates file to its checkpoint, or to 0 bytes if the
// checkpoint is missing, belongs to another export or does not match the file.
// It writes the bytes that remain to checksum.
func (s *Store) restoreCheckpoint(ctx context.Context, file *os.File, checksum hash.Hash, path string, after uint64) (checkpoint exportCheckpoint, err error) {
	source, stateError := s.getSourceState(ctx)
	_, readError := jsonfile.Read(path, &checkpoint)
	_, copyError := io.Copy(checksum, io.NewSectionReader(file, 0, checkpoint.ByteCount))
	if err := errors.Join(stateError, readError, copyError); err != nil {
		return checkpoint, err
	}
	if checkpoint.ClusterID != source.ClusterId || checkpoint.After != after || checkpoint.SHA256 != hex.EncodeToString(checksum.Sum(nil)) {
		checksum.Reset()
		checkpoint = exportCheckpoint{ClusterID: source.ClusterId, After: after, Position: after}
	}
	return checkpoint, errors.Join(jsonfile.Write(path, checkpoint), file.Truncate(checkpoint.ByteCount))
}

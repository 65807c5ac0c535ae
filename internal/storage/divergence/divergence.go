// Package divergence keeps a node stopped once it has found that its history
// contradicts the cluster's. The evidence does not last: when the head has
// passed the lost positions, a restarted node may look merely outdated.
package divergence

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const (
	// markerName is a file whose existence stops the node. Its content is the cause, for the operator.
	markerName    = "DIVERGED"
	maxCauseBytes = 1024
)

// Record durably marks directory as divergent. It returns the error with which the node stops.
func Record(fs vfs.FS, directory string, cause error) error {
	path := fs.PathJoin(directory, markerName)
	if err := writeMarker(fs, path, cause); err != nil {
		return fmt.Errorf("%w. Do not restart this node on its data directory: %s could not be written: %w", cause, path, err)
	}
	return describeMarker(path, cause.Error())
}

func writeMarker(fs vfs.FS, path string, cause error) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, _ = file.Write([]byte(cause.Error())) // An empty marker suffices on a full disk.
	return errors.Join(durablefs.SyncFile(file), file.Close(), durablefs.SyncParentDirectory(fs, path))
}

// Check returns an error unless it is certain that Record has not marked directory.
func Check(fs vfs.FS, directory string) error {
	path := fs.PathJoin(directory, markerName)
	cause, err := durablefs.ReadFile(fs, path, maxCauseBytes)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(cause) == 0:
		return describeMarker(path, "history diverges")
	default:
		return describeMarker(path, string(cause))
	}
}

func describeMarker(path, cause string) error {
	return fmt.Errorf("%s. The sequencer has lost commits, so this node stays stopped while %s exists. "+
		"If the voters' current disks exist, put them back and delete that file. "+
		"Otherwise keep a copy of the data directory and start the node on an empty one, or restore a backup into a new cluster", cause, path)
}

// Package conversion rewrites the storage directory of the data formats 1 to 5 as blocks, once, before the store opens it.
// It has the only reader of their records, applied batches, checkpoints and index runs. journal/data-conversion.md has the design.
package conversion

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	progressInterval = 5 * time.Second
	// feedTimeout exceeds the time for which a voter holds a poll.
	feedTimeout = 200 * time.Millisecond
	// removalInterval separates the checks of whether damaged old files are still needed.
	removalInterval = 100 * time.Millisecond
)

// Store is a blockstore.Store that receives no View until its directory is converted, and so refuses all requests. The conversion
// cannot start earlier, because only the cluster's map has the secret of the checksums and fingerprints.
type Store struct {
	*blockstore.Store
	env       machine.Environment
	directory storageDirectory

	// hasOldFiles is set until the conversion has ended. job runs from the first view on, and view is the latest.
	hasOldFiles bool
	job         *job
	view        *protocol.View
	// poll is set while job waits for its answer. It is sent to the next voter at resendAt.
	poll       *protocol.FeedRequest
	resendAt   time.Duration
	voterIndex int
	// position and endPosition are those of job after its latest step.
	position, endPosition uint64
	// keepsOldFiles is set while damaged old files wait for the store to complete its log.
	keepsOldFiles bool
	// hasFilledDisk is set once the disk has been full beside those files.
	hasFilledDisk    bool
	startedAt, dueAt time.Duration
}

// NewStore is blockstore.New for a directory of any data format.
func NewStore(env machine.Environment, config blockstore.Config) (*Store, error) {
	store, err := blockstore.New(env, config)
	if err != nil {
		return nil, err
	}
	names, err := config.FS.List(config.Directory)
	return &Store{Store: store, env: env, directory: storageDirectory{Config: config}, hasOldFiles: slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, oldNamePrefix) || name == newName || name == convertedName || name == damagedName
	})}, err
}

// Step implements machine.Machine.
func (s *Store) Step(from protocol.Address, message protocol.Message) {
	if frame, isFrame := message.(*protocol.FeedFrame); isFrame && s.poll != nil {
		if frame.ID == s.poll.ID && !s.view.Map.IsInEarlierHistory(from.Node) {
			s.handleFrame(frame)
		}
		return
	}
	view, isView := message.(*protocol.View)
	if !isView || !s.hasOldFiles {
		s.Store.Step(from, message)
	} else if s.view = view; s.job == nil {
		s.directory.clusterID, s.startedAt = view.Map.ClusterID, s.env.Now()
		s.job = &job{storageDirectory: s.directory, clusterMap: view.Map, node: s.env.Address().Node, logger: s.env.Logger()}
		s.startStep()
	}
}

func (s *Store) handleFrame(frame *protocol.FeedFrame) {
	if frame.To <= s.poll.After {
		// That voter is behind.
		return
	}
	s.job.lister.addFrame(frame)
	s.poll = nil
	s.startStep()
}

func (s *Store) sendPoll() {
	s.resendAt = s.env.Now() + feedTimeout
	s.env.Send(protocol.Address{Node: s.view.Map.Voters[s.voterIndex%len(s.view.Map.Voters)].Node, Actor: protocol.ActorSequencer}, s.poll)
}

func (s *Store) startStep() {
	if s.job.needsFeed() {
		s.poll = &protocol.FeedRequest{ID: s.env.Random().Uint64() | 1, After: s.job.lister.feedPosition, Partitions: s.job.hosted}
		s.sendPoll()
		return
	}
	var err error
	s.env.RunInBackground(func() { err = s.job.runStep() }, func() {
		switch s.position, s.endPosition = s.job.position, s.job.endPosition; {
		case err != nil:
			s.env.Fail(fmt.Errorf("convert %s to the new data format: %w", s.directory.Directory, err))
		case s.job.isFinished:
			if s.endPosition > 0 {
				s.env.Logger().Info("converted the data to the new format; building its index", "position", s.position, "duration", s.env.Now()-s.startedAt)
			}
			s.hasOldFiles, s.keepsOldFiles, s.job, s.dueAt = false, s.job.keepsOldFiles, nil, 0
			s.Store.Step(s.env.Address(), s.view)
		default:
			if s.env.Now() >= s.dueAt && s.endPosition > 0 {
				s.dueAt = s.env.Now() + progressInterval
				s.env.Logger().Info("converting the data to the new format", "position", s.position, "end_position", s.endPosition)
			}
			s.startStep()
		}
	})
}

// Flush implements machine.Machine.
func (s *Store) Flush() {
	if s.poll != nil && s.env.Now() >= s.resendAt {
		s.voterIndex++
		s.sendPoll()
	}
	if s.keepsOldFiles && s.env.Now() >= s.dueAt {
		s.removeOldFilesIfUnneeded()
	}
	s.Store.Flush()
}

// removeOldFilesIfUnneeded does not wait for the index, which is built in their space.
func (s *Store) removeOldFilesIfUnneeded() {
	health := s.Store.GetHealth()
	isNewlyFull := health.DiskFull && !s.hasFilledDisk
	s.hasFilledDisk = s.hasFilledDisk || health.DiskFull
	s.PauseReindexing(s.hasFilledDisk && !health.HasCompleteLog)
	if s.dueAt = s.env.Now() + removalInterval; !health.HasCompleteLog && !isNewlyFull {
		return
	}
	var err error
	s.dueAt = time.Duration(1<<63 - 1)
	s.env.RunInBackground(func() {
		if health.HasCompleteLog {
			err = s.directory.removeDirectory(damagedName)
		} else {
			err = s.directory.removeIntactFiles()
		}
	}, func() {
		if s.keepsOldFiles, s.dueAt = !health.HasCompleteLog, 0; err != nil {
			s.env.Fail(fmt.Errorf("remove the files of the earlier data format: %w", err))
		}
	})
}

// GetIdleDuration implements machine.Idler.
func (s *Store) GetIdleDuration() time.Duration {
	if s.poll != nil || s.keepsOldFiles {
		return 0
	}
	return s.Store.GetIdleDuration()
}

// GetHealth must be called as a step of the machine.
func (s *Store) GetHealth() blockstore.Health { return s.addProblems(s.Store.GetHealth()) }

// Status must be called as a step of the machine.
func (s *Store) Status() blockstore.Status {
	status := s.Store.Status()
	status.Health = s.addProblems(status.Health)
	// No erasure edits the old files, which may have the only remains of a damaged record.
	if s.keepsOldFiles && status.HasErasures {
		status.PendingErasureCount = max(status.PendingErasureCount, 1)
	}
	return status
}

func (s *Store) addProblems(health blockstore.Health) blockstore.Health {
	if s.job != nil {
		health.Problems = append(health.Problems, dcb.Problem{
			Description: fmt.Sprintf("it is converting its data to the new format: %d%% done, at position %d of %d", 100*s.position/max(s.endPosition, s.position, 1), s.position, s.endPosition),
			Action:      "wait; a restart repeats the conversion",
		})
	} else if s.keepsOldFiles {
		health.Ready, health.Problems = false, append(health.Problems, dcb.Problem{
			Description: fmt.Sprintf("its data of the earlier format was damaged or incomplete, and stays in %s until the node has caught up", s.directory.getPath(damagedName)),
			Action:      "keep the other replicas running, and check the disk if the log reports damage; erasures do not reach that directory, so without another replica, move it away and restart the node",
		})
	}
	return health
}

// Close releases the files. No background work may be running.
func (s *Store) Close() (err error) {
	if s.job != nil {
		err = s.job.closeFiles()
	}
	return errors.Join(err, s.Store.Close())
}

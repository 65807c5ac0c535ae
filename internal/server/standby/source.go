package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Each endpoint of the source is polled for the head separately, so one that hangs delays no other.
// Pages are read only from those whose latest poll has succeeded.

const (
	// All endpoints together are polled once per copyPollInterval by a copier, and per watchPollInterval by the others.
	copyPollInterval  = 25 * time.Millisecond
	watchPollInterval = 250 * time.Millisecond
	// pollTimeout ends the use of an endpoint. pageTimeout matters only behind a load balancer, where a poll may reach another node.
	// It doubles with each attempt that it ends, so that a page can cross any link.
	pollTimeout = 2 * time.Second
	pageTimeout = time.Minute
	// maxPageAttemptCount failures of one page end a copy.
	maxPageAttemptCount = 8
)

var errUnreachable = errors.New("no endpoint of the source answers")

// pageSource is the connection for the pages of one endpoint.
type pageSource interface {
	readAnnouncedPage(ctx context.Context, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error)
}

// usableEndpoint has a context that ends with the first failed poll.
type usableEndpoint struct {
	pageSource
	address string
	ctx     context.Context
	cancel  context.CancelFunc
}

// sourceEndpoints spreads the reads of pages over the usable endpoints. It is safe for concurrent use.
type sourceEndpoints struct {
	clusterID   string
	headChanges chan struct{}
	// receivedAt is the time of the latest bytes on any connection for pages, or nil.
	receivedAt atomic.Pointer[time.Time]

	mutex     sync.Mutex
	usable    []*usableEndpoint
	readCount int
	// cancelCopy, if set, is called when no usable endpoint remains.
	cancelCopy context.CancelCauseFunc
}

func (e *sourceEndpoints) isReachable() bool { return e.selectEndpoint(0) != nil }

// selectEndpoint advances the rotation by step. It returns nil if no endpoint is usable.
func (e *sourceEndpoints) selectEndpoint(step int) *usableEndpoint {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.readCount += step; len(e.usable) == 0 {
		return nil
	}
	return e.usable[e.readCount%len(e.usable)]
}

// recordPoll makes pages, at address, usable if err is nil, and otherwise cancels its reads. It reports whether any endpoint is usable.
func (e *sourceEndpoints) recordPoll(ctx context.Context, address string, pages pageSource, err error) (isReachable bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch index := slices.IndexFunc(e.usable, func(usable *usableEndpoint) bool { return usable.pageSource == pages }); {
	case err == nil && index < 0:
		added := &usableEndpoint{pageSource: pages, address: address}
		added.ctx, added.cancel = context.WithCancel(ctx)
		e.usable = append(e.usable, added)
	case err != nil && index >= 0:
		e.usable[index].cancel()
		if e.usable = slices.Delete(e.usable, index, index+1); len(e.usable) == 0 && e.cancelCopy != nil {
			e.cancelCopy(err)
		}
	}
	return len(e.usable) > 0
}

// bindToReachability returns a context that also ends when the last usable endpoint fails. Only one may exist at a time.
func (e *sourceEndpoints) bindToReachability(ctx context.Context) (_ context.Context, release func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	ctx, cancel := context.WithCancelCause(ctx)
	e.cancelCopy = cancel
	return ctx, func() { cancel(nil) }
}

func (e *sourceEndpoints) readPage(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
	return e.readReservedPage(ctx, after, through, acceptAnyPage)
}

func acceptAnyPage(int64) bool { return true }

// readReservedPage implements transfer.RangeReader.ReadPage.
func (e *sourceEndpoints) readReservedPage(ctx context.Context, after, through uint64, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
	return e.readAnnouncedPage(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: through}, reserve)
}

func (e *sourceEndpoints) readAnnouncedPage(ctx context.Context, request *tagstorev1.ReadAppendsRequest, reserve func(decodedBytes int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
	for attemptCount, timeout := 1, pageTimeout; ; attemptCount++ {
		selected := e.selectEndpoint(1)
		if selected == nil {
			return nil, errUnreachable
		}
		attemptContext, cancel := context.WithTimeout(selectCluster(ctx, e.clusterID), timeout)
		stopWatching := context.AfterFunc(selected.ctx, cancel)
		page, err := selected.readAnnouncedPage(attemptContext, request, reserve)
		if stopWatching(); errors.Is(attemptContext.Err(), context.DeadlineExceeded) {
			timeout *= 2
		}
		if cancel(); err == nil || errors.Is(err, transfer.ErrPageNotReserved) {
			return page, err
		}
		if !dcb.GetCode(err).IsTransient() || attemptCount == maxPageAttemptCount {
			return nil, fmt.Errorf("%s: %w", selected.address, err)
		}
		if err := waitFor(ctx, time.Duration(attemptCount-1)*retryDelay); err != nil {
			return nil, err
		}
	}
}

// watchEndpoint polls the endpoint at index until ctx ends.
func (s *session) watchEndpoint(ctx context.Context, index int) {
	link := s.state.Standby.Link
	config, err := BuildClientConfig(link)
	var polled, pages *endpoint
	if err == nil {
		polled, err = dialEndpoint(link.Endpoints[index], config, nil)
	}
	if err == nil {
		defer polled.connection.Close()
		pages, err = dialEndpoint(link.Endpoints[index], config, &s.source.receivedAt)
	}
	if err != nil {
		s.recordFailure(err)
		return
	}
	defer pages.connection.Close()
	s.repeatPoll(ctx, index, len(link.Endpoints), func() error {
		pages.connection.Connect()
		err := s.pollEndpoint(ctx, polled, pages)
		if !s.source.recordPoll(ctx, polled.address, pages, err) {
			s.recordFailure(fmt.Errorf("%s: %w", polled.address, err))
		}
		return err
	})
}

// repeatPoll calls poll in the turns of the endpoint at index. A gateway that is no copier skips most turns
// instead of sleeping longer, so that it has the source's head as soon as it gets a stripe.
func (s *session) repeatPoll(ctx context.Context, index, endpointCount int, poll func() error) {
	const turnsPerWatch = int(watchPollInterval / copyPollInterval)
	round, nextTime := time.Duration(endpointCount)*copyPollInterval, time.Now().Add(time.Duration(index)*copyPollInterval)
	for turn, isUsable := index, false; waitFor(ctx, time.Until(nextTime)) == nil; turn++ {
		startTime := time.Now()
		if !isUsable || s.isCopier.Load() || turn%turnsPerWatch == 0 {
			isUsable = poll() == nil
		}
		if nextTime = startTime.Add(round); !isUsable {
			nextTime = startTime.Add(watchPollInterval)
		}
	}
}

// pollEndpoint records the source's head if the events through it may be copied under the state of s.
func (s *session) pollEndpoint(ctx context.Context, polled, pages *endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	ownHead, _ := s.getHeads()
	requestedAt := time.Now()
	source, err := polled.GetSourceState(ctx, &tagstorev1.GetRestoreStateRequest{})
	if err != nil {
		return err
	}
	if err := s.checkSource(ctx, source, ownHead); err != nil {
		return err
	}
	s.source.recordPoll(context.WithoutCancel(ctx), polled.address, pages, nil)
	s.recordSample(headSample{source.Head, requestedAt})
	s.recordSuccessor(source.SuccessorId)
	s.updateLocked(func() { s.sourcePurgeVersion = max(s.sourcePurgeVersion, source.PurgeVersion) })
	select {
	case s.source.headChanges <- struct{}{}:
	default:
	}
	return nil
}

// checkSource takes a head that the standby had before source was requested. If the source has started a history that
// continues the standby, it records that in the standby's state, and so ends the session.
func (s *session) checkSource(ctx context.Context, source *tagstorev1.RestoreState, ownHead uint64) error {
	clusterMap, change := s.config.GetView().Map, describeSource(protocol.ActionFollow, source)
	if !isSameCluster(source, s.source.clusterID) && (source.Standby != nil || !continuesHistory(source, s.source.clusterID)) {
		return fmt.Errorf("the node belongs to cluster %s; expected cluster %s", source.ClusterId, s.source.clusterID)
	}
	if shared := min(source.Head, s.state.Histories.FindSharedPosition(change.ListHistories())); shared < ownHead {
		return fmt.Errorf("%w: cluster %s has them through position %d, and the standby through position %d", errDiverged, source.ClusterId, shared, ownHead)
	}
	if err := checkClusterVersions(source, uint32(clusterMap.GetClusterVersion())); err != nil {
		return err
	}
	if source.ClusterId == s.source.clusterID && slices.Equal(s.state.Histories, s.state.MergeHistories(change, ownHead, clusterMap.FormatHistoryID())) {
		return nil
	}
	_, err := s.changeState(ctx, &protocol.RestoreChange{ExpectedVersion: s.state.Version, Standby: change})
	return errors.Join(fmt.Errorf("the histories of the source have changed, which is now cluster %s", source.ClusterId), err)
}

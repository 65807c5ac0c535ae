package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"google.golang.org/grpc/mem"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	tickInterval = 100 * time.Millisecond
	// The scan of a large backlog stops the sender and the receiver. So the next one waits scanPauseFactor times as long as it took.
	scanPauseFactor, maxScanPause = 20, time.Second
	// maxSilentTicks consecutive ticks without a received byte fail a session.
	// Counting ticks, and only those with an empty socket, tolerates a pause or a backlog of the client process.
	maxSilentTicks = 4
	// A gateway is also silent while it encodes a large page, at each resend. So the bound doubles each time that it has failed a pending call.
	maxSilenceDoublings = 5
	// responseTimeout fails a session that sends heartbeats but no result. It excludes the time in which a response is in transfer.
	responseTimeout = 20 * time.Second
	// maxTransferTicks bounds one transfer, since the received bytes may be those of another stream.
	maxTransferTicks = int(5 * time.Minute / tickInterval)
	// The kernel hides the progress of an upload, so each byte of the largest pending call adds uploadTimePerByte (64 kB/s).
	uploadTimePerByte, maxUploadTime = time.Second / 64_000, time.Minute
	// maxBatchCalls and tagstorev1.MaxBatchBytes bound one message. Further calls go in the next.
	maxBatchCalls = 4096
	// A batch below largeBatchBytes is followed by a pause of an append's latency divided by sendPauseDivisor.
	largeBatchBytes  = 256 << 10
	sendPauseDivisor = 8
	maxSendPause     = 3 * time.Millisecond
	// From minBusyCallCount appends in flight on, the pause has these values instead.
	minBusyCallCount = 128
	busyPauseDivisor = 2
	maxBusyPause     = 6 * time.Millisecond
	// fullBatchCalls queued calls end the pause, since their message adds only a sixth to their cost.
	fullBatchCalls = 64
	// A loop over calls starts to load the one that is prefetchDistance ahead.
	prefetchDistance = 4
)

var (
	errUnresponsive = errors.New("the gateway stopped responding")
	errReplaced     = errors.New("another gateway was selected")
)

// session is one Pipeline stream. A replaced session receives no new calls but
// stays open for its pending ones, so that their outcomes remain known, unless its gateway has stalled.
type session struct {
	connection *connection
	// channel carries stream, and no stream of another gateway.
	channel *channel
	stream  tagstorev1.EventStore_PipelineClient
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// firstResponse has the advice that applies once the session is installed.
	firstResponse *tagstorev1.PipelineResponse
	startTime     time.Time
	// sendSignal wakes the sender when a queue of the Client has calls, and fullSignal ends its pause.
	sendSignal, fullSignal chan struct{}
	// subscriptionCount counts the streams of subscriptions that end with ctx.
	subscriptionCount atomic.Int32

	// Client.mutex guards the fields below once the session is installed.
	pending pendingTable
	window  appendWindow
	info    *tagstorev1.GatewayInfo
	// batch has the calls of the message that takeBatch is building.
	batch      []*call
	batchBytes int
	// silentTicks counts the ticks since the channel had lastReadCount.
	silentTicks   int
	lastReadCount uint64
	// transferTicks counts all ticks without a complete response, and ticksSinceResponse those since the latest one.
	transferTicks      uint32
	ticksSinceResponse int
	failures           gatewayFailures
	// unhealthyTicks counts consecutive ticks at which the gateway was failing or not ready.
	unhealthyTicks int
	// stalledTicks counts consecutive ticks at which the gateway was not ready and had sent no result.
	stalledTicks int
	// unreadyTicks counts consecutive ticks since the last redial at which the gateway was not ready.
	unreadyTicks int
}

// openSession opens a stream and waits, as long as ctx lasts, for its first response.
func (c *Client) openSession(ctx context.Context, address string) (*session, error) {
	shared, err := c.connections.getConnection(address)
	if err != nil {
		return nil, err
	}
	return c.openSessionOn(ctx, shared)
}

func (c *Client) openSessionOn(ctx context.Context, shared *connection) (*session, error) {
	address := shared.address
	s := &session{connection: shared, sendSignal: make(chan struct{}, 1), fullSignal: make(chan struct{}, 1), pending: pendingTable{}, startTime: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(c.ctx)
	stop := context.AfterFunc(ctx, func() { s.cancel(ctx.Err()) })
	shared.waitForPeer(s.ctx)
	reserved, release, err := shared.reserveChannel(true)
	if s.channel = reserved; err == nil {
		context.AfterFunc(s.ctx, release)
		err = c.performHandshake(s)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		s.cancel(err)
		name, _ := splitAddress(address)
		err = tagstorev1.FromGRPCError(err)
		// A stale address leads to another cluster. Only a new connection resolves the name again.
		if code := dcb.GetCode(err); code == dcb.CodeClusterChanged || code == dcb.CodeUnauthenticated {
			c.connections.discardConnection(shared)
		}
		if !slices.Contains(c.config.Endpoints, name) {
			// A discovered address may lead to an unrelated cluster, whose refusal means nothing.
			err = errors.New(err.Error())
		}
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return s, nil
}

func (c *Client) performHandshake(s *session) (err error) {
	wasCompressed := s.connection.isCompressed.Load()
	if s.stream, err = tagstorev1.NewEventStoreClient(s.channel).Pipeline(c.declareBalancing(s.ctx)); err != nil {
		return err
	}
	response, err := s.stream.Recv()
	if err != nil {
		return err
	}
	if s.connection.negotiateCompression(s.stream); !wasCompressed && s.connection.isCompressed.Load() {
		// The encoding of a stream is fixed when it opens.
		_ = s.stream.CloseSend() // Always returns nil.
		return c.performHandshake(s)
	}
	s.info, s.firstResponse, s.window.size = response.Gateway, response, int(response.AppendWindow)
	return dcb.CheckClusterID(c.ClusterID(), s.info.GetClusterId())
}

// installSession makes s the current session.
func (c *Client) installSession(s *session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current, c.connectionError, c.connectionRefusal = s, nil, nil
	c.sessions[s] = struct{}{}
	c.yieldAllLocks()
	c.applyGatewayInfo(s.info)
	if c.assignedGateway != "" {
		c.assignedGateway = s.connection.address
	}
	c.applyAdvice(s.firstResponse)
	c.readTagPrefixes.Store(&s.firstResponse.ReadTagPrefixes)
	c.recordScopeAndToken(s, s.firstResponse)
	c.notifySender()
	go c.sendCalls(s)
	go c.receiveResults(s)
}

// getCurrentSession returns neither a session nor a refusal while no gateway is reachable.
func (c *Client) getCurrentSession() (current *session, refusal *dcb.Error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current, c.connectionRefusal
}

func (s *session) newStoreClient() tagstorev1.EventStoreClient {
	return tagstorev1.NewEventStoreClient(s.connection)
}

func (c *Client) notifySender() {
	if c.current != nil && len(c.priorityQueue)+len(c.queue) > 0 {
		setSignal(c.current.sendSignal)
	}
}

func setSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func clearSignal(signal chan struct{}) {
	select {
	case <-signal:
	default:
	}
}

// sendCalls sends a call at once, unless the previous send or the pause after it is in progress.
func (c *Client) sendCalls(s *session) {
	pauseTimer := time.NewTimer(0)
	for s.ctx.Err() == nil {
		var batch mem.Buffer
		var pause time.Duration
		c.updateCalls(func(completed *completions) {
			// The batch itself does not count, so callers that wait for one another's answers are not busy.
			inFlightCount := s.window.inFlightCount
			if batch = c.takeBatch(s, completed); batch != nil {
				pause = getSendPause(batch.Len(), inFlightCount, s.window.latency)
				clearSignal(s.fullSignal)
			}
		})
		if batch == nil {
			select {
			case <-s.sendSignal:
			case <-s.ctx.Done():
			}
			continue
		}
		header, _ := (&tagstorev1.PipelineRequest{ClockMs: readClock(time.Now()), ClusterId: c.ClusterID()}).MarshalVT() // Cannot fail.
		if s.stream.SendMsg(mem.BufferSlice{mem.SliceBuffer(header), batch}) != nil {
			return // receiveResults gets the stream's error.
		}
		if pause > 0 {
			pauseTimer.Reset(pause)
			select {
			case <-pauseTimer.C:
			case <-s.fullSignal:
			}
		}
	}
}

// getSendPause trades a part of an append's least latency for fewer messages, each of which costs
// a small gateway, and the client itself, as much as ten appends. See journal/client-cpu.md.
func getSendPause(batchBytes, inFlightCount int, latency time.Duration) time.Duration {
	pause := min(latency/sendPauseDivisor, maxSendPause)
	if inFlightCount >= minBusyCallCount {
		pause = min(latency/busyPauseDivisor, maxBusyPause)
	}
	// Timers may round a shorter pause up to a millisecond.
	if pause < time.Millisecond || batchBytes >= largeBatchBytes {
		return 0
	}
	return pause
}

// takeBatch moves calls from the queues to s.pending and returns their message, or nil.
func (c *Client) takeBatch(s *session, completed *completions) (batch mem.Buffer) {
	if c.current != s {
		return nil
	}
	now := time.Now()
	if c.priorityQueue = c.takeCalls(s, c.priorityQueue, now, completed); len(c.priorityQueue) == 0 {
		c.queue = c.takeCalls(s, c.queue, now, completed)
	}
	if len(s.batch) > 0 {
		batch = joinEncodings(s.batch, s.batchBytes)
	}
	for _, next := range s.batch {
		if next.sendTime, next.transferTicks = now, s.transferTicks; next.hasNoResult {
			c.finishCall(next, nil, nil, completed)
		} else {
			s.pending.addCall(next)
		}
	}
	clear(s.batch)
	s.batch, s.batchBytes = s.batch[:0], 0
	return batch
}

// takeCalls moves the first calls of queue to s.batch, and returns the rest.
func (c *Client) takeCalls(s *session, queue []*call, now time.Time, completed *completions) []*call {
	takenCount := 0
	for index, next := range queue {
		if index+prefetchDistance < len(queue) {
			prefetch.StartValue(queue[index+prefetchDistance])
		}
		if len(s.batch) == maxBatchCalls || s.batchBytes > 0 && s.batchBytes+len(next.encoded) > tagstorev1.MaxBatchBytes {
			break
		}
		if next.usesWindow() && s.window.isFull() || c.batches.holdsCall(next, now) {
			break
		}
		takenCount++
		if c.expireUnsentCall(next, now, completed) {
			continue
		}
		if next.usesWindow() {
			s.window.addCall(next)
		}
		next.sends.RecordSend()
		prefetch.StartRange(prefetch.GetAddress(unsafe.SliceData(next.encoded)), uintptr(min(len(next.encoded), smallCallBytes)))
		s.batch, s.batchBytes = append(s.batch, next), s.batchBytes+len(next.encoded)
	}
	if clear(queue[:takenCount]); takenCount == len(queue) {
		return queue[:0]
	}
	return queue[takenCount:]
}

func (c *Client) receiveResults(s *session) {
	var buffer tagstorev1.ResponseBuffer
	for {
		if err := s.stream.RecvMsg(&buffer); err != nil {
			s.cancel(tagstorev1.FromGRPCError(err))
			c.updateCalls(func(completed *completions) { c.removeSession(s, completed) })
			if errors.Is(context.Cause(s.ctx), errUnresponsive) {
				c.connections.discardConnection(s.connection)
			}
			return
		}
		c.updateCalls(func(completed *completions) { c.handleResponse(s, &buffer.Response, completed) })
		buffer.Reset()
	}
}

func (c *Client) handleResponse(s *session, response *tagstorev1.PipelineResponse, completed *completions) {
	s.info, s.ticksSinceResponse = cmp.Or(response.Gateway, s.info), 0
	if len(response.Results) > 0 {
		s.stalledTicks = 0
	}
	if s == c.current {
		c.applyGatewayInfo(response.Gateway)
		c.applyAdvice(response)
	}
	*completed = slices.Grow(*completed, len(response.Results))
	position, now, wasFull := c.seenPosition.Load(), time.Now(), s.window.isFull()
	s.window.size = cmp.Or(int(response.AppendWindow), s.window.size)
	if response.HasStalledPartition {
		s.window.stallTicks = maxSilentTicks
	}
	for index, result := range response.Results {
		if index+prefetchDistance < len(response.Results) {
			prefetch.StartRange(prefetch.GetAddress(s.pending.findCall(response.Results[index+prefetchDistance].Id)), unsafe.Offsetof(blockingAppend{}.encoding))
		}
		answered := s.pending.takeCall(result.Id)
		if answered == nil {
			continue
		}
		code := dcb.Code(result.Error.GetCode())
		if answered.usesWindow() {
			s.window.removeCall(answered, code)
		}
		if answered.sends.IsAppend || answered.sends.IsCheck {
			s.window.recordResult(code, now.Sub(answered.sendTime))
		}
		if code != dcb.CodeOverloaded {
			c.backlog.recordResult(answered)
		}
		// A call fails in the same way at its deadline, and a lock request when it is canceled.
		if _, isLockRequest := answered.done.(lockCallback); !isLockRequest && (code == "" || answered.ctx.Err() == nil) {
			s.failures.recordResult(code, answered.sends.IsAppend)
		}
		if result.AcquireLock != nil && s != c.current {
			result.AcquireLock.MustYield = true
		}
		if result.Error == nil {
			position = max(position, result.Append.GetLastPosition(), result.Check.GetPosition(), result.Read.GetHead())
		}
		wasBlocked := answered.isBlocked
		if result.Error == nil || !c.resendLongAppend(s, answered, result.Error) {
			c.handleResult(answered, result, completed)
		}
		if wasBlocked && !code.IsTransient() {
			c.blocked.resendCredit += unblockedResendCount
		} else if !wasBlocked && answered.isBlocked && answered.usesWindow() {
			s.window.recordBlockedCall()
		}
	}
	c.seenPosition.Store(max(position, c.seenPosition.Load()))
	c.recordScopeAndToken(s, response)
	c.resendBlockedCalls()
	if c.resendRefusedCalls(); wasFull {
		c.notifySender()
	}
	c.handleYieldNotices(response.YieldNotices, completed)
}

// recordScopeAndToken takes what response offers for marking the start of later calls.
func (c *Client) recordScopeAndToken(s *session, response *tagstorev1.PipelineResponse) {
	c.callIDs.SetScope(response.CallScope)
	if clusterID := c.ClusterID(); clusterID != "" && s.info.GetClusterId() == clusterID {
		c.recordFenceToken(response.FenceToken)
	}
}

func (c *Client) handleResult(answered *call, result *tagstorev1.PipelineResult, completed *completions) {
	if result.Error == nil {
		c.finishCall(answered, result, nil, completed)
	} else if c.recordFenceToken(result.Error.FenceToken); c.handleFailure(answered, result.Error.ToDCB(), completed) {
		c.scheduleResend(answered)
	}
}

// removeSession returns the pending calls of an ended session to the priority queue. A call that
// has lost a session before may be the cause, like one above a proxy's size limit, and backs off instead.
func (c *Client) removeSession(s *session, completed *completions) {
	cause := fmt.Errorf("%s: %w", s.connection.address, context.Cause(s.ctx))
	delete(c.sessions, s)
	if c.current == s {
		c.current, c.connectionError = nil, cause
	}
	wasUnresponsive := errors.Is(cause, errUnresponsive)
	for unanswered := range s.pending.iterateCalls {
		if wasUnresponsive {
			unanswered.silentSessionCount = min(unanswered.silentSessionCount+1, maxSilenceDoublings)
		}
		if c.ctx.Err() != nil {
			c.abortCall(unanswered, ErrClosed, completed)
		} else if c.handleFailure(unanswered, unanswered.sends.BuildUnansweredError(cause.Error()), completed) {
			if unanswered.hasLostSession {
				c.scheduleResend(unanswered)
			} else {
				unanswered.hasLostSession, c.priorityQueue = true, append(c.priorityQueue, unanswered)
			}
		}
	}
	slices.SortFunc(c.priorityQueue, compareCallIDs)
	c.notifySender()
}

// runTimeouts checks all calls and sessions at each tick, which is cheaper than
// a timer and a context registration per call. Its last pass follows Close.
func (c *Client) runTimeouts() {
	var nextScanTime time.Time
	for isClosed, lastTickTime := false, time.Now(); !isClosed; {
		waitForTick(c.ctx)
		isClosed = c.ctx.Err() != nil
		c.updateCalls(func(completed *completions) {
			now := time.Now()
			isFinished := func(unsent *call) bool { return c.expireUnsentCall(unsent, now, completed) }
			c.backlog.recordTick(c.countBlockedCalls(now), now.Sub(lastTickTime))
			lastTickTime = now
			if isClosed || now.After(nextScanTime) {
				c.queue, c.backlog.refused = slices.DeleteFunc(c.queue, isFinished), slices.DeleteFunc(c.backlog.refused, isFinished)
				c.priorityQueue, c.blocked.calls = slices.DeleteFunc(c.priorityQueue, isFinished), slices.DeleteFunc(c.blocked.calls, isFinished)
				nextScanTime = now.Add(min(scanPauseFactor*time.Since(now), maxScanPause))
			}
			for waiting := range c.delayed {
				if cause := c.getCancellation(waiting); cause != nil {
					c.abortCall(waiting, cause, completed)
				}
			}
			c.resendRefusedCalls()
			c.blocked.recordTick()
			c.resendBlockedCalls()
			for s := range c.sessions {
				c.checkSession(s, now, completed)
			}
			c.notifySender() // A Batch that does not return must not delay other callers for ever.
			if isClosed {
				c.watch.stopWatching()
			}
		})
	}
}

func waitForTick(ctx context.Context) {
	select {
	case <-time.After(tickInterval):
	case <-ctx.Done():
	}
}

func (c *Client) checkSession(s *session, now time.Time, completed *completions) {
	s.window.recordTick()
	if !s.channel.hasUnreadBytes() {
		s.silentTicks++
	}
	if readCount := s.channel.readCount.Load(); readCount != s.lastReadCount {
		s.silentTicks, s.lastReadCount = 0, readCount
	}
	s.unhealthyTicks++
	if s.info.GetReady() && s.failures == (gatewayFailures{}) {
		s.unhealthyTicks = 0
	}
	s.unreadyTicks++
	if s.stalledTicks++; s.info.GetReady() {
		s.stalledTicks, s.unreadyTicks = 0, 0
	}
	if s.ticksSinceResponse++; s.ticksSinceResponse > 1 {
		s.transferTicks++
	}
	var longestWait time.Duration
	var largestBytes int
	var doublingCount uint8
	for unanswered := range s.pending.iterateCalls {
		if cause := c.getCancellation(unanswered); cause != nil {
			c.abortCall(unanswered, cause, completed)
		}
		s.window.exemptOvertakenCall(unanswered)
		longestWait = max(longestWait, now.Sub(unanswered.sendTime)-time.Duration(s.transferTicks-unanswered.transferTicks)*tickInterval)
		largestBytes, doublingCount = max(largestBytes, len(unanswered.encoded)), max(doublingCount, unanswered.silentSessionCount)
	}
	isUnresponsive := s.silentTicks >= maxSilentTicks<<doublingCount || s.ticksSinceResponse > maxTransferTicks ||
		longestWait > responseTimeout+min(time.Duration(largestBytes)*uploadTimePerByte, maxUploadTime)
	// A subscription leaves by itself after its next message, whose transfer may outlast any session.
	isInUse := len(s.pending) > 0 || s.subscriptionCount.Load() > 0 && s.info.GetReady()
	if isUnresponsive {
		s.cancel(errUnresponsive)
	} else if s != c.current && (!isInUse || s.stalledTicks >= maxUnhealthyTicks && !c.config.DisableRetries) {
		s.cancel(errReplaced)
	}
}

package api

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const heartbeatInterval = 100 * time.Millisecond

// pipeline serves one Pipeline stream, or one HTTP batch, for which stream is nil. One goroutine receives calls and submits
// them, in order, to one lane. The lane's callbacks queue the outcomes. A second
// goroutine converts and sends whatever has been queued since its last send.
type pipeline struct {
	server  *Server
	stream  tagstorev1.EventStore_PipelineServer
	caller  *Token
	ctx     context.Context
	account *readbudget.Account
	// A call holds credit until its result is sent. Without credit the stream is not read, and flow control blocks the client.
	appendCredit, largeAppendCredit, readCredit, otherCredit *credit.Account
	// mapCredit has the mapCost of the calls.
	mapCredit *credit.Account
	// meanAppendCost converts credit to a number of appends.
	meanAppendCost atomic.Int64

	// lane is chosen at the first call, so streams used only for discovery do not skew the spread.
	lane        backend.Backend
	submitReads func([]backend.ReadCall)
	// now is the time at which the receiver last stopped waiting. clockOrigin is the zero of the deadlines in its batch.
	now, clockOrigin time.Time
	// receivedAt is the time at which that batch had been read.
	receivedAt time.Time
	// namedClusterID is empty until the request's header or a batch has named this cluster.
	namedClusterID string
	// The receiver decodes into message, and collects the admitted calls.
	message    tagstorev1.PipelineCall
	collector  batchCollector
	appends    []backend.AppendCall
	checks     []backend.CheckCall
	reads      []backend.ReadCall
	counts     []backend.CountCall
	keyLookups []backend.KeyCall
	locks      []backend.LockCall

	lockClient        backend.LockClient
	hasRequestedLocks bool

	mutex    sync.Mutex
	finished []*pipelineCall
	batched  []backend.BatchedResult
	notices  []*tagstorev1.YieldNotice
	// sendSignal wakes the sender when finished, batched or notices becomes non-empty.
	sendSignal chan struct{}
	// unanswered has one permit per call that holds credit.
	unanswered *semaphore.Weighted
}

// pipelineCall is one call from its receipt to the sending of its result.
type pipelineCall struct {
	pipeline             *pipeline
	credit               *credit.Account
	cost, mapCost        int64
	startTime            time.Time
	deadlineMilliseconds uint64
	traceParent          string
	metrics              *operationMetrics
	request              *dcb.AppendRequest
	// barePosition is backend.Call.BarePosition, also for the read of missed events.
	barePosition uint64
	// result gets page and err from the sender: callbacks run on the lane's
	// goroutine, where converting events would delay other calls.
	result tagstorev1.PipelineResult
	page   *dcb.ReadPage
	err    error
	// appendResponse backs result.Append, and appendMemory may back request.
	appendResponse tagstorev1.AppendResponse
	appendMemory   smallAppend
}

// freeCalls has zero values. Recycled memory is still in the processor's cache, whereas new memory of a large heap is not.
var freeCalls = sync.Pool{New: func() any { return new(pipelineCall) }}

func (p *pipeline) newCall() *pipelineCall {
	call := freeCalls.Get().(*pipelineCall)
	call.pipeline = p
	return call
}

func (c *pipelineCall) recycleMemory() {
	*c = pipelineCall{}
	freeCalls.Put(c)
}

func (s *Server) newPipeline(ctx context.Context, account *readbudget.Account) *pipeline {
	p := &pipeline{
		server: s, caller: getCaller(ctx), account: account, namedClusterID: getNamedCluster(ctx),
		ctx: ctx, unanswered: semaphore.NewWeighted(math.MaxInt64), sendSignal: make(chan struct{}, 1),
		appendCredit: s.pools.appends.OpenAccount(account.Client), readCredit: s.pools.reads.OpenAccount(account.Client),
		largeAppendCredit: s.pools.largeAppends.OpenAccount(account.Client), otherCredit: s.pools.calls.OpenAccount(account.Client),
		mapCredit: s.pools.metadataMaps.OpenAccount(account.Client),
	}
	p.meanAppendCost.Store(4 * callCost)
	p.lockClient = backend.LockClient{Caller: p.caller.describeCaller(), Yield: p.enqueueYieldNotice}
	return p
}

func (p *pipeline) closeAccounts() {
	p.account.Close()
	p.appendCredit.Close()
	p.largeAppendCredit.Close()
	p.readCredit.Close()
	p.otherCredit.Close()
	p.mapCredit.Close()
}

func (p *pipeline) bindLane(lane backend.Backend) {
	p.lane, p.submitReads = p.server.restrictLane(p.ctx, lane), p.account.BindLane(lane)
	p.collector.batcher, _ = p.lane.(backend.Batcher)
}

func (s *Server) servePipeline(stream tagstorev1.EventStore_PipelineServer) error {
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	p := s.newPipeline(ctx, s.openStreamAccount(ctx))
	p.stream = stream
	defer p.closeAccounts()
	// Holding all permits proves that all results were sent, and admits no further call.
	drainAndEnd := func(cause error) {
		_ = p.unanswered.Acquire(ctx, math.MaxInt64) // Fails only if the stream has already ended.
		cancel(cause)
	}
	// This status has no Error detail: it says nothing about unanswered calls.
	defer context.AfterFunc(s.lifetime, func() { drainAndEnd(status.Error(codes.Unavailable, "this node is shutting down")) })()
	go func() { drainAndEnd(p.receiveCalls(ctx)) }()
	if err := p.sendResponses(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

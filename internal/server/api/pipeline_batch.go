package api

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// This file takes the usual appends and checks of a Pipeline stream to a backend.Batcher and back, without an object for
// each. Credit, permits and locks are taken once per batch. Any other call, and any that is refused, becomes a pipelineCall.

// maxBatchCost bounds what a stream has decoded before it has credit for it.
const maxBatchCost = 256 << 10

// The field numbers of PipelineResponse.results, of PipelineResult, and of AppendResponse.
const (
	resultsFieldNumber       = 1
	resultIDFieldNumber      = 1
	appendResultFieldNumber  = 2
	firstPositionFieldNumber = 1
	lastPositionFieldNumber  = 2
)

// batchCollector is the receiver's open batch.
type batchCollector struct {
	// batcher is nil if the lane takes no batches.
	batcher     backend.Batcher
	batch       backend.Batch
	count, cost int64
	// With hasChainMember, only the first earlierLockCount lock calls may overtake the batch: a release follows the member that it names.
	hasChainMember   bool
	earlierLockCount int
	// openedAt is the origin of the timeouts of the batch.
	openedAt time.Time
	// Each call is decoded into memory, and then aliases its message.
	memory smallAppend
	check  dcb.CheckRequest
}

// addToBatch reports whether it has taken the encoded PipelineCall, after which its message has restBytes.
func (p *pipeline) addToBatch(encoded []byte, restBytes int) bool {
	c := &p.collector
	if c.batcher == nil {
		return false
	}
	request, call, isAdmitted := p.admitBatchedCall(encoded)
	if !isAdmitted {
		return false
	}
	if c.batch == nil {
		c.openedAt = p.now
		c.batch = c.batcher.OpenBatch(backend.BatchSource{
			Context: p.ctx, ReceivedAt: p.receivedAt, Caller: p.lockClient.Caller, Sink: p,
			ExpectedBytes: min(len(encoded)+restBytes, maxBatchCost*len(encoded)/int(call.Label.Cost)+len(encoded)),
		})
		if c.batch == nil {
			return false
		}
	}
	if !c.hasChainMember && isChainMember(request) {
		c.hasChainMember, c.earlierLockCount = true, len(p.locks)
	}
	c.batch.AddAppend(request, call)
	if c.count, c.cost = c.count+1, c.cost+int64(call.Label.Cost); c.cost >= maxBatchCost {
		p.submitCalls()
	}
	return true
}

func isChainMember(request *dcb.AppendRequest) bool {
	return request != nil && request.Condition != nil && request.Condition.Chain != nil
}

func (p *pipeline) admitBatchedCall(encoded []byte) (request *dcb.AppendRequest, call backend.BatchedCall, isAdmitted bool) {
	c, parts := &p.collector, splitSmallCall(encoded)
	var cost int
	var err error
	switch {
	case parts.isAppend && c.memory.decodeAppend(parts.content):
		request = &c.memory.request
		// The read of the missed events needs a pipelineCall.
		if request.Condition != nil && request.ReturnMissedEvents {
			return nil, call, false
		}
		cost = estimateAppendCost(request)
		call.BarePosition, err = p.prepareBatchedRequest(RightAppend, request)
	case parts.isCheck && c.memory.decodeCheck(parts.content, &c.check):
		call.BarePosition, err = p.prepareBatchedRequest(getCheckRight(&c.check), &c.check)
		c.memory.request = *c.check.ToAppend()
		request, cost = &c.memory.request, estimateCheckCost(&c.check)
	default:
		return nil, call, false
	}
	if parts.deadlineMilliseconds != 0 {
		call.Timeout = convertClock(parts.deadlineMilliseconds) - p.now.Sub(p.clockOrigin)
	}
	call.TraceParent = parts.traceParent
	call.Label = backend.CallLabel{ID: parts.id, Cost: int32(max(cost, 2*len(encoded))), IsCheck: parts.isCheck}
	return request, call, err == nil && cost < minLargeAppendCost && (parts.deadlineMilliseconds == 0 || call.Timeout > 0)
}

// prepareBatchedRequest is admitPositions without the log, since a refused call is admitted again as a pipelineCall.
func (p *pipeline) prepareBatchedRequest(right Right, request interface{ Validate() error }) (barePosition uint64, err error) {
	if err := p.server.prepareRequest(p.caller, right, request); err != nil {
		return 0, err
	}
	return p.server.history.checkPositions(p.namedClusterID, request)
}

// submitBatch waits for credit. If the stream is ending, it drops the batch, and no later call is admitted either.
func (p *pipeline) submitBatch() {
	c := &p.collector
	batch, count, cost := c.batch, c.count, c.cost
	if c.batch, c.count, c.cost, c.hasChainMember = nil, 0, 0, false; batch == nil {
		return
	}
	mean := p.meanAppendCost.Load()
	p.meanAppendCost.Store(mean + (cost/count-mean)*min(count, meanCostSampleCount)/meanCostSampleCount)
	if !p.appendCredit.TryAcquire(cost) {
		if p.appendCredit.Acquire(p.ctx, cost, 0) != nil {
			return
		}
		p.now = time.Now()
	}
	if p.unanswered.TryAcquire(count) {
		batch.Submit(p.now, p.now.Sub(c.openedAt), p.appendCredit.GetConnectionCredit() <= credit.MaxLightBytes)
	}
}

// AcceptResults implements backend.ResultSink.
func (p *pipeline) AcceptResults(results []backend.BatchedResult) {
	p.mutex.Lock()
	isFirst := len(p.batched) == 0
	p.batched = append(p.batched, results...)
	p.mutex.Unlock()
	if isFirst {
		p.wakeSender()
	}
}

// batchSender is the memory that the sender reuses for batched results.
type batchSender struct {
	results []backend.BatchedResult
	encoded []byte
}

// takeBatched exchanges the queued results for those that s has sent.
func (p *pipeline) takeBatched(s *batchSender) {
	clear(s.results)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s.results, p.batched = p.batched, s.results[:0]
}

func (p *pipeline) sendBatched(s *batchSender) error {
	p.observeBatched(s.results)
	for rest := s.results; len(rest) > 0; {
		var count, cost int64
		for s.encoded = s.encoded[:0]; len(rest) > 0 && len(s.encoded) < tagstorev1.MaxBatchBytes; rest = rest[1:] {
			s.encoded, count, cost = appendResultField(s.encoded, &rest[0]), count+1, cost+int64(rest[0].Label.Cost)
		}
		message := tagstorev1.NewMessageBuffer(len(s.encoded))
		copy(message.ReadOnlyData(), s.encoded)
		if err := p.sendResultMessage(message, len(s.encoded)); err != nil {
			return err
		}
		p.appendCredit.Release(cost)
		p.unanswered.Release(count)
	}
	if cap(s.encoded) > writeQuotaBytes {
		s.encoded = nil
	}
	return nil
}

// appendResultField appends result as an element of PipelineResponse.results.
func appendResultField(buffer []byte, result *backend.BatchedResult) []byte {
	buffer = append(buffer, byte(protowire.EncodeTag(resultsFieldNumber, protowire.BytesType)))
	if result.Err != nil || result.Label.IsCheck || result.Result.Duplicate {
		message := &tagstorev1.PipelineResult{Id: result.Label.ID}
		switch {
		case result.Err != nil:
			message.Error = tagstorev1.FromError(result.Err)
		case result.Label.IsCheck:
			message.Check = tagstorev1.FromCheckResult(result.GetCheckResult())
		default:
			message.Append = tagstorev1.FromAppendResult(result.Result)
		}
		size := message.SizeVT()
		buffer = slices.Grow(protowire.AppendVarint(buffer, uint64(size)), size)
		_, _ = message.MarshalToSizedBufferVT(buffer[len(buffer) : len(buffer)+size]) // It fails only for a nested message of another generator.
		return buffer[:len(buffer)+size]
	}
	// Both lengths take one byte.
	outer := len(buffer)
	buffer = appendVarintField(append(buffer, 0), resultIDFieldNumber, result.Label.ID)
	buffer = append(buffer, byte(protowire.EncodeTag(appendResultFieldNumber, protowire.BytesType)))
	inner := len(buffer)
	buffer = appendVarintField(append(buffer, 0), firstPositionFieldNumber, result.Result.FirstPosition)
	buffer = appendVarintField(buffer, lastPositionFieldNumber, result.Result.LastPosition)
	buffer[outer], buffer[inner] = byte(len(buffer)-outer-1), byte(len(buffer)-inner-1)
	return buffer
}

func appendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(append(buffer, byte(protowire.EncodeTag(number, protowire.VarintType))), value)
}

// observeBatched is observeResults for batched results.
func (p *pipeline) observeBatched(results []backend.BatchedResult) {
	if len(results) == 0 {
		return
	}
	now := time.Now()
	var least credit.LeastLatency
	for index := range results {
		result, metrics := &results[index], p.server.metrics.appends
		if result.Label.IsCheck {
			metrics = p.server.metrics.checks
		}
		if latency := now.Sub(result.StartTime); result.Err != nil {
			metrics.observeCall(latency, result.Err)
		} else {
			metrics.observeCall(latency, nil)
			least.RecordLatency(latency)
		}
	}
	p.server.pools.appends.RecordLatency(least.TakeLatency(), now)
}

package api

import (
	"context"
	"net/http"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// MaxUnwrittenBytes is the size from which encoded answers are written before further ones are encoded.
const MaxUnwrittenBytes = 64 << 10

// lineCost is assumed for a call that is not decoded yet.
const lineCost = 2 * callCost

// ReadBatch returns the calls in the body of a request to a route of HandleBody.
// Until the handler returns, each counts against the node's bound on unanswered requests.
func ReadBatch(writer http.ResponseWriter, request *http.Request) ([][]byte, error) {
	body, err := ReadBody(writer, request)
	if err != nil {
		return nil, err
	}
	lines, err := jsonapi.SplitLines(body, jsonapi.MaxBatchCallCount)
	if err != nil {
		return nil, err
	}
	return lines, request.Body.(*meteredBody).account.Charge(int64(len(lines)) * lineCost)
}

// WriteLines sends a part of a newline-delimited response at once. A client that does not read loses its connection.
func WriteLines(writer http.ResponseWriter, lines []byte) error {
	header := writer.Header()
	header.Set("Content-Type", "application/x-ndjson")
	disableProxyBuffering(header)
	controller := http.NewResponseController(writer)
	_ = controller.SetWriteDeadline(time.Now().Add(bodyTimeout)) // Fails only on a closed connection, which the write reports.
	if _, err := writer.Write(lines); err != nil {
		return err
	}
	if err := controller.Flush(); err != nil {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}

// handleBatch runs the calls of one request as a short pipeline, and streams each answer as soon as it exists.
func (s *Server) handleBatch(writer http.ResponseWriter, request *http.Request) error {
	lines, err := ReadBatch(writer, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	p := s.newPipeline(ctx, s.openResponseAccount(ctx, writer))
	defer p.closeAccounts()
	p.receivedAt = time.Now()
	// Unlike a stream, a batch can be refused as a whole.
	if err := p.appendCredit.Acquire(ctx, int64(len(lines))*lineCost, creditTimeout); err != nil {
		return err
	}
	p.appendCredit.Release(int64(len(lines)) * lineCost)
	p.bindLane(s.selectAppendLane(int64(len(lines))))
	defer s.unaryAppendsInFlight.Add(-int64(len(lines)))
	go p.startLines(ctx, lines)

	var calls []*pipelineCall
	for unansweredCount := len(lines); unansweredCount > 0; unansweredCount -= len(calls) {
		select {
		case <-p.sendSignal:
		case <-ctx.Done():
			return nil
		}
		calls, _ = p.takeFinished(calls)
		if p.writeAnswers(writer, calls) != nil {
			return nil // The client has disconnected.
		}
	}
	return nil
}

func (p *pipeline) startLines(ctx context.Context, lines [][]byte) {
	defer p.submitCalls()
	p.now = time.Now()
	for index, line := range lines {
		call := p.newCall()
		call.result.Id = uint64(index)
		decoded, err := p.decodeLine(call, line)
		if p.startCall(ctx, call, len(line), decoded, err) != nil {
			return
		}
	}
}

func (p *pipeline) decodeLine(call *pipelineCall, line []byte) (decoded decodedCall, err error) {
	traceParent, line := jsonapi.CutTraceParent(line)
	call.traceParent = copySampledParent(traceParent)
	operation, document, err := jsonapi.CutOperation(line)
	switch metrics := p.server.metrics; {
	case err != nil:
	case operation == "append":
		call.metrics = metrics.appends
		decoded.append, err = jsonapi.DecodeAppendRequest(document)
	case operation == "check":
		call.metrics = metrics.checks
		decoded.check, err = jsonapi.DecodeCheckRequest(document)
	case operation == "read":
		call.metrics = metrics.reads
		decoded.read, err = jsonapi.DecodeReadRequest(document)
	case operation == "count":
		call.metrics = metrics.counts
		decoded.count, err = jsonapi.DecodeCountRequest(document)
	default:
		err = dcb.Errorf(dcb.CodeInvalidArgument, "the operation is %.60q; expected append, check, read or count", operation)
	}
	if err != nil {
		return decodedCall{}, err
	}
	return decoded, nil
}

func (p *pipeline) writeAnswers(writer http.ResponseWriter, calls []*pipelineCall) error {
	buffer := partBuffers.getBuffer(len(calls), false)
	defer partBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	p.observeResults(calls)
	writtenCount := 0
	for i, call := range calls {
		if *buffer = call.appendAnswer(*buffer); len(*buffer) < MaxUnwrittenBytes && i < len(calls)-1 {
			continue
		}
		if err := p.account.Send(func() error { return WriteLines(writer, *buffer) }); err != nil {
			return err
		}
		p.releaseCalls(calls[writtenCount : i+1])
		*buffer, writtenCount = (*buffer)[:0], i+1
	}
	return nil
}

func (c *pipelineCall) appendAnswer(buffer []byte) []byte {
	index := c.result.Id
	switch {
	case c.err != nil:
		return jsonapi.AppendAnswer(buffer, index, nil, c.err)
	case c.result.Append != nil:
		return jsonapi.AppendAnswer(buffer, index, c.result.Append.ToDCB(), nil)
	case c.result.Check != nil:
		return jsonapi.AppendAnswer(buffer, index, jsonapi.FromCheckResult(c.result.Check.ToDCB()), nil)
	case c.result.Count != nil:
		return jsonapi.AppendAnswer(buffer, index, c.result.Count.ToDCB(), nil)
	case c.page.HasMore:
		// Further pages would delay the other answers. POST /v1/read streams them.
		return append(jsonapi.StartAnswer(buffer, index, "tooLarge"), "true}\n"...)
	}
	buffer = append(jsonapi.StartAnswer(buffer, index, "result"), `{"events":[`...)
	for i := range c.page.Events {
		buffer = jsonapi.AppendEvent(jsonapi.AppendSeparator(buffer), &c.page.Events[i])
	}
	return append(jsonapi.AppendReadEnd(buffer, c.page), "}\n"...)
}

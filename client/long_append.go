package client

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A Pipeline stream must answer each call within responseTimeout, so a gateway refuses an append
// whose checks need longer. A unary call lasts for as long as they advance.

// resendLongAppend reports whether failure is that refusal, and it has sent failed again as a unary call.
func (c *Client) resendLongAppend(s *session, failed *call, failure *tagstorev1.Error) bool {
	if time.Now().After(failed.deadline) {
		return false
	}
	var batch tagstorev1.PipelineRequest
	if failed.isFinished || c.config.DisableRetries || !failed.sends.NeedsUnaryCall(failure.GetMessage()) || batch.UnmarshalVT(failed.encoded) != nil {
		return false
	}
	c.delayed[failed] = struct{}{}
	go c.sendUnaryAppend(s.connection, failed, batch.Calls[0])
	return true
}

func (c *Client) sendUnaryAppend(shared *connection, sent *call, message *tagstorev1.PipelineCall) {
	ctx, cancel := context.WithCancel(sent.ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	response, err := tagstorev1.NewEventStoreClient(shared).Append(withTraceParent(ctx, message), message.Append)
	c.updateCalls(func(completed *completions) {
		delete(c.delayed, sent)
		result := &tagstorev1.PipelineResult{Append: response}
		if cause := c.getCancellation(sent); err != nil && cause != nil {
			c.abortCall(sent, cause, completed)
			return
		} else if err != nil {
			result.Error = convertUnaryFailure(sent, err)
		}
		c.seenPosition.Store(max(c.seenPosition.Load(), response.GetLastPosition()))
		c.handleResult(sent, result, completed)
	})
}

// convertUnaryFailure returns the gateway's own error. Any other leaves the outcome unknown.
func convertUnaryFailure(sent *call, err error) *tagstorev1.Error {
	for _, detail := range status.Convert(err).Details() {
		if failure, isFailure := detail.(*tagstorev1.Error); isFailure {
			return failure
		}
	}
	return tagstorev1.FromError(sent.sends.BuildUnansweredError(err.Error()))
}

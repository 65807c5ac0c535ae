package client

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Check tests the key, the condition and the limits of request at one position, and writes no event.
// If the key is unused and all hold, no earlier call with the key can commit.
func (c *Client) Check(ctx context.Context, request dcb.CheckRequest) (dcb.CheckResult, error) {
	return awaitCall(ctx, c, &request, c.startCheck)
}

// CheckAsync is Check with a callback. The rules of AppendAsync apply.
func (c *Client) CheckAsync(ctx context.Context, request *dcb.CheckRequest, done func(dcb.CheckResult, error)) {
	c.startCheck(ctx, request, done)
}

func (c *Client) startCheck(ctx context.Context, request *dcb.CheckRequest, done func(dcb.CheckResult, error)) *call {
	buffer := appendBuffers.Get().(*tagstorev1.AppendBuffer)
	defer appendBuffers.Put(buffer)
	message := buffer.Convert(request.ToAppend())
	c.nameAppendHistories(ctx, message)
	started := &call{ctx: ctx, sends: resend.Call{IsCheck: true}, done: checkCallback(done)}
	return c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{Check: message.ToCheck()})
}

type checkCallback func(dcb.CheckResult, error)

func (done checkCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.GetCheck().ToDCB(), err)
}

package client

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// LookupKey returns whether an append with request.IdempotencyKey has committed,
// its positions and its receipt. An append that is still in flight may commit
// after the answer "not committed", unless request.Fence stops it.
func (c *Client) LookupKey(ctx context.Context, request dcb.KeyRequest) (dcb.KeyStatus, error) {
	return awaitCall(ctx, c, &request, c.startKeyLookup)
}

// LookupKeyAsync is LookupKey with a callback. The rules of AppendAsync apply.
func (c *Client) LookupKeyAsync(ctx context.Context, request *dcb.KeyRequest, done func(dcb.KeyStatus, error)) {
	c.startKeyLookup(ctx, request, done)
}

func (c *Client) startKeyLookup(ctx context.Context, request *dcb.KeyRequest, done func(dcb.KeyStatus, error)) *call {
	started := &call{ctx: ctx, done: keyCallback(done)}
	// Such a lookup stands in for a chain member, whose writer handles the failure.
	started.sends.IsChained = request.RequiredTags != nil
	return c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{LookupKey: tagstorev1.FromKeyRequest(request)})
}

type keyCallback func(dcb.KeyStatus, error)

func (done keyCallback) deliverResult(result *tagstorev1.PipelineResult, err error) {
	done(result.GetLookupKey().ToDCB(), err)
}

// AllocateCallID returns a CallScope and CallID for one call whose FenceToken the caller supplies.
func (c *Client) AllocateCallID() (scope uint64, id uint32) { return c.callIDs.AllocateID() }

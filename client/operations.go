package client

import (
	"context"
	cryptorand "crypto/rand"
	"iter"
	"sync"

	"github.com/wildgate/tagstore/client/internal/await"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/paging"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// keyNameLength base32 characters give generated keys 110 random bits.
const keyNameLength = 22

var appendBuffers = sync.Pool{New: func() any { return new(tagstorev1.AppendBuffer) }}

// Append commits the events of request atomically if its condition and limits
// hold. Every error code except dcb.CodeOutcomeUnknown guarantees that the call
// did not commit and never will. To resolve an unknown outcome, set
// request.IdempotencyKey and repeat the call. After a conflict or an exceeded
// limit, no earlier call with the key can commit, unless request.IsProvisional is set.
func (c *Client) Append(ctx context.Context, request dcb.AppendRequest) (dcb.AppendResult, error) {
	b := freeBlockingAppends.Get()
	if b.call, b.isWatched = (call{blocking: b}), false; b.finished == nil {
		b.finished = await.NewSignal()
	}
	if c.startAppend(ctx, &b.call, &request, b); b.isWatched {
		b.answered.Wait()
	} else {
		c.waitForCall(ctx, &b.call, b.finished)
	}
	if b.err != nil {
		// A timer or a session may still refer to the call.
		return dcb.AppendResult{}, b.err
	}
	result := b.result
	freeBlockingAppends.Put(b)
	return result, nil
}

// blockingAppend is the reusable memory of Append. It is one object, since each further one costs cache misses in three goroutines.
type blockingAppend struct {
	call   call
	result dcb.AppendResult
	err    error
	// isWatched is the result of Client.watchCall. The answer then sends answered, and otherwise finished.
	isWatched bool
	answered  await.Latch
	finished  await.Signal
	encoding  [smallCallBytes]byte
}

var freeBlockingAppends prefetch.Pool[blockingAppend]

func (b *blockingAppend) deliverResult(result *tagstorev1.PipelineResult, err error) {
	b.receiveAppend(result.GetAppend().ToDCB(), err)
}

func (b *blockingAppend) receiveAppend(result dcb.AppendResult, err error) {
	if b.result, b.err = result, err; b.isWatched {
		b.answered.Send()
	} else {
		b.finished.Send()
	}
}

// AppendAsync is Append with a callback. Appends reach the gateway in
// submission order unless they are resent or the gateway is replaced. request
// may be reused once AppendAsync returns. done runs exactly once, never inside
// AppendAsync, and must not block. The end of ctx is detected within 100 ms, or 1 s in a large backlog.
func (c *Client) AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error)) {
	c.startAppend(ctx, new(call), request, appendCallback(done))
}

func (c *Client) generateKey() string {
	return resend.GenerateKey(cryptorand.Text()[:keyNameLength], c.ClusterID(), c.GetFenceToken().Position)
}

// startAppend requires that started is zero, except for its field blocking.
func (c *Client) startAppend(ctx context.Context, started *call, request *dcb.AppendRequest, done appendReceiver) {
	buffer := appendBuffers.Get().(*tagstorev1.AppendBuffer)
	defer appendBuffers.Put(buffer)
	message := buffer.Convert(request)
	if message.IdempotencyKey == "" {
		message.IdempotencyKey, message.IsNewKey = c.generateKey(), true
		callerDone := done
		done = appendCallback(func(result dcb.AppendResult, err error) {
			// Only this call knows a generated key, so no earlier call used it.
			result.Duplicate = false
			callerDone.receiveAppend(result, err)
		})
	}
	if c.nameAppendHistories(ctx, message); request.ReturnMissedEvents {
		callerDone := done
		done = appendCallback(func(result dcb.AppendResult, err error) {
			if err != nil {
				c.markPage(dcb.ConvertError(err).Missed)
			}
			callerDone.receiveAppend(result, err)
		})
	}
	started.ctx, started.done = ctx, done
	started.sends = resend.Call{IsAppend: true, IsProvisional: request.IsProvisional, IsChained: message.Condition.GetChain() != nil}
	// A lookup can fence any key of the caller. A generated key has a token so that the client, unlike the gateway, always renews it.
	isGenerated := request.IdempotencyKey == ""
	if request.FenceToken.IsZero() && !started.sends.IsChained && (!isGenerated || !c.config.DisableRetries || request.NeedsFence()) {
		started.sends.Fence = resend.Fence{Token: c.GetFenceToken(), IsNewKey: isGenerated}
		buffer.SetFenceToken(started.sends.Fence.Token)
		message.CallScope, message.CallId = c.callIDs.AllocateID()
	}
	c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{Append: message})
}

// Read returns all selected events as one page. Its Position is safe as the
// After of a condition. Use ReadPages for results that may not fit in memory.
func (c *Client) Read(ctx context.Context, request dcb.ReadRequest) (dcb.ReadPage, error) {
	var result dcb.ReadPage
	for page, err := range c.ReadPages(ctx, request) {
		if err != nil {
			return dcb.ReadPage{}, err
		}
		if result.Events != nil {
			page.Events = append(result.Events, page.Events...) //nolint:gocritic // page replaces result.
		}
		result = page
	}
	return result, nil
}

// ReadPages yields the pages of a read, all evaluated at one head, also across
// a failover. It ends with a page that has HasMore unset, or with an error.
func (c *Client) ReadPages(ctx context.Context, request dcb.ReadRequest) iter.Seq2[dcb.ReadPage, error] {
	request = cloneReadRequest(request)
	return func(yield func(dcb.ReadPage, error) bool) {
		request := request
		if err := c.resolveTimes(ctx, &request); err != nil {
			yield(dcb.ReadPage{}, err)
			return
		}
		// The first page checks the positions of request. All later bounds are then valid in the client's cluster.
		trusted, remaining := resend.TrustPositions(ctx), request
		remaining.ClusterID = ""
		source := paging.Source{
			ReadPage:  func(page *dcb.ReadRequest) (dcb.ReadPage, error) { return awaitCall(trusted, c, page, c.startRead) },
			ReadRange: func(page *dcb.ReadRequest) (dcb.ReadPage, error) { return c.readRange(trusted, page) },
		}
		if bound := cursor.AppendBounds(nil, &request)[0]; !bound.IsValidEverywhere() && !c.isOwnHistory(ctx, bound.ClusterID) {
			source.ReadFirstPage = func(*dcb.ReadRequest) (dcb.ReadPage, error) { return awaitCall(ctx, c, &request, c.startRead) }
		}
		for page, err := range c.pageReader.IteratePages(remaining, source) {
			if c.markPage(&page); !yield(page, err) {
				return
			}
		}
	}
}

// ReadPageAtAnyGateway reads one page through the gateways in turn, so that many or large reads do not delay the client's other calls.
func (c *Client) ReadPageAtAnyGateway(ctx context.Context, request dcb.ReadRequest) (dcb.ReadPage, error) {
	if err := request.Validate(); err != nil {
		return dcb.ReadPage{}, err
	}
	request = cloneReadRequest(request)
	page, err := c.readRange(ctx, &request)
	c.markPage(&page)
	return page, err
}

// ReadPageAsync reads one page; dcb.ReadRequest.ContinueAfter gives the request
// for the next. The rules of AppendAsync apply to request, done and ctx.
func (c *Client) ReadPageAsync(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error)) {
	c.startRead(ctx, request, done)
}

func (c *Client) startRead(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error)) *call {
	started := &call{ctx: ctx, done: readCallback(func(page dcb.ReadPage, err error) {
		c.markPage(&page)
		done(page, err)
	})}
	return c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{Read: c.convertRead(ctx, request)})
}

// Count returns the total of each item of request, all at one position.
func (c *Client) Count(ctx context.Context, request dcb.CountRequest) (dcb.CountResult, error) {
	return awaitCall(ctx, c, &request, c.startCount)
}

// CountAsync is Count with a callback. The rules of AppendAsync apply.
func (c *Client) CountAsync(ctx context.Context, request *dcb.CountRequest, done func(dcb.CountResult, error)) {
	c.startCount(ctx, request, done)
}

func (c *Client) startCount(ctx context.Context, request *dcb.CountRequest, done func(dcb.CountResult, error)) *call {
	message := tagstorev1.FromCountRequest(request)
	message.ClusterId = c.selectHistory(ctx, message.ClusterId)
	started := &call{ctx: ctx, done: countCallback(func(result dcb.CountResult, err error) {
		result.ClusterID = c.ClusterID()
		done(result, err)
	})}
	return c.submitCall(started, request.Validate(), &tagstorev1.PipelineCall{Count: message})
}

// Head returns the position of the last committed event, or 0 for an empty store.
func (c *Client) Head(ctx context.Context) (uint64, error) {
	result, err := c.Count(ctx, dcb.CountRequest{})
	return result.Position, err
}

// Status describes the cluster as the client's gateway sees it.
func (c *Client) Status(ctx context.Context) (status dcb.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.RetryTimeout)
	defer cancel()
	err = c.retryOnGateway(ctx, func(ctx context.Context, gateway *session) error {
		response, err := gateway.newStoreClient().Status(ctx, &tagstorev1.StatusRequest{})
		if err == nil {
			status, err = response.ToDCB()
		}
		return err
	})
	return status, err
}

// awaitCall turns an operation with a callback into a blocking one.
func awaitCall[Request, Result any](
	ctx context.Context, c *Client, request Request, start func(context.Context, Request, func(Result, error)) *call,
) (Result, error) {
	var answer struct {
		result Result
		err    error
	}
	finished := await.NewSignal()
	started := start(ctx, request, func(result Result, err error) {
		answer.result, answer.err = result, err
		finished.Send()
	})
	c.waitForCall(ctx, started, finished)
	finished.Recycle()
	return answer.result, answer.err
}

// waitForCall receives finished, which the callback of started sends. It aborts started at the end of ctx.
func (c *Client) waitForCall(ctx context.Context, started *call, finished await.Signal) {
	if cause := finished.Wait(ctx); cause != nil {
		c.updateCalls(func(completed *completions) { c.abortCall(started, cause, completed) })
		<-finished
	}
}

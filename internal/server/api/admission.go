package api

import (
	"context"
	"net"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

// This file defines the node's pools of credit, and what a call costs.

const (
	// maxLaneAppendBytes bounds the window of appends, per lane.
	maxLaneAppendBytes = 32 << 20
	minLargeAppendCost = 2 * mediumMessageBytes
	// A window can shrink to 1/minWindowDivisor of its size.
	minWindowDivisor = 5
	// A unary call waits for credit for at most creditTimeout. A stream cannot refuse cheaply, and is paused instead.
	creditTimeout = 2 * credit.MaxQueueDelay

	// callCost is the state of any call, and scanCost that of one lookup.
	callCost = 1 << 10
	scanCost = 384
	// nameCost covers a type, tag or metadata entry in the decoded request, as a fingerprint, and in commit batches.
	nameCost = 64
	// dependencyCost covers an element of a chain member's DependsOn in the request, the lane and commit batches.
	dependencyCost = 32
	// receiptCost is reserved for a key's receipt or a lock's note, which are rarely near their limit.
	receiptCost = 8 << 10
)

// pools has one pool per kind of use, so none can starve another. A call
// that holds credit of one pool waits only for those that are listed later.
type pools struct {
	// http2Requests has the streams of the HTTP port, with their unread bodies.
	http2Requests *credit.Pool
	// streams has the calls on which a client sends many messages, and the subscriptions.
	// With a pool for each, one token could take all common memory in the first, and leave the others almost none in the second.
	streams *credit.Pool
	// The message pools count bytes on the wire; see upload.go.
	mediumMessages, largeMessages *credit.Pool
	// metadataMaps has the decoded maps of the messages with many entries, from before they are decoded until they are answered.
	metadataMaps *credit.Pool
	// calls has the unanswered unary calls and lock requests.
	calls *credit.Pool
	// appends and reads have the work that lanes have accepted. Their windows follow the queue delay.
	appends, reads *credit.Pool
	// largeAppends has those from minLargeAppendCost, one of which could exhaust the pool of all others.
	largeAppends *credit.Pool
	// transfers has the batches of imports and restores.
	transfers *credit.Pool
}

func newPools(plan *memory.Plan, laneCount int) pools {
	appendBytes, readBytes := min(credit.GetMaxWindow(plan.Appends), int64(max(laneCount, 1))*maxLaneAppendBytes), credit.GetMaxWindow(plan.Reads)
	return pools{
		http2Requests:  credit.NewFixedPool("HTTP/2 requests", plan.HTTP2Requests),
		streams:        newStreamPool(plan.Streams),
		mediumMessages: newMessagePool(plan.MediumMessages),
		largeMessages:  newMessagePool(plan.LargeMessages),
		metadataMaps:   newMessagePool(plan.LargeMessages),
		calls:          credit.NewFixedPool("unanswered requests", plan.Calls),
		appends:        credit.NewPool("appends", plan.Appends, appendBytes/minWindowDivisor, appendBytes),
		transfers:      credit.NewFixedPool("imported appends", plan.Transfers),
		largeAppends:   credit.NewPool("large appends", plan.LargeAppends, appendBytes, appendBytes),
		reads:          credit.NewPool("reads", plan.Reads, readBytes/minWindowDivisor, readBytes),
	}
}

func (p *pools) selectAppendPool(cost int) *credit.Pool {
	if cost >= minLargeAppendCost {
		return p.largeAppends
	}
	return p.appends
}

// newStreamPool returns a pool that takes back the common memory which idle connections hold.
func newStreamPool(share *memory.Share) *credit.Pool {
	pool := credit.NewFixedPool("streams and subscriptions", share)
	pool.ReclaimMemory = func(client *credit.Client, tokenBytes, missingBytes int64, hasMargin bool) bool {
		socket, _ := client.Connection.(net.Conn)
		connection := connlimit.Find(socket)
		// The margin is for writers, so a subscription displaces a connection between two of their requests only for its token's fair share.
		return connection.DisplaceIdleConnections(missingBytes, hasMargin) || hasMargin && connection.DisplaceExcessConnections(tokenBytes, missingBytes)
	}
	return pool
}

func newMessagePool(share *memory.Share) *credit.Pool {
	return credit.NewFixedPool("large requests", share)
}

// newClient describes the call of ctx. abort may be nil.
func newClient(ctx context.Context, abort func()) *credit.Client {
	return &credit.Client{Token: GetCallerName(ctx), Connection: getSocket(ctx), Abort: abort}
}

// openAccount charges cost to pool. The caller must close the account.
func openAccount(ctx context.Context, pool *credit.Pool, cost int) (*credit.Account, error) {
	account := pool.OpenAccount(newClient(ctx, nil))
	if err := account.Charge(int64(cost)); err != nil {
		account.Close()
		return nil, err
	}
	return account, nil
}

func estimateItemCost(item *dcb.QueryItem) int {
	cost := max(scanCost, nameCost*(len(item.Types)+len(item.Tags)))
	if len(item.Tags) == 0 {
		cost += scanCost * readbudget.UntaggedLookupCount
	}
	return cost
}

func estimateItemsCost(items []dcb.QueryItem) (cost int) {
	for index := range items {
		cost += estimateItemCost(&items[index])
	}
	return cost
}

func estimateAppendCost(request *dcb.AppendRequest) int {
	cost := callCost + 2*len(request.Receipt.Result)
	for index := range request.Events {
		event := &request.Events[index]
		cost += 2*event.GetSize() + nameCost*(1+len(event.Tags)+len(event.Metadata))
	}
	for index := range request.Limits {
		cost += estimateItemCost(&request.Limits[index].Item)
	}
	if condition := request.Condition; condition != nil {
		cost += estimateItemsCost(condition.FailIfEventsMatch.Items)
		if condition.Chain != nil {
			cost += dependencyCost * len(condition.Chain.DependsOn)
		}
	}
	return cost
}

func estimateReadCost(request *dcb.ReadRequest) int {
	return estimateItemsCost(request.Query.Items) + readbudget.GetSmallPageBytes(request.Query)
}

// runCall submits one request, and holds its cost in pool until the result arrives.
func runCall[Request, Result any](
	ctx context.Context, pool *credit.Pool, cost int, submit func([]backend.Call[Request, Result]), request Request, interruptedCode dcb.Code,
) (Result, error) {
	return runCallWithCreditTimeout(ctx, pool, cost, creditTimeout, submit, request, interruptedCode)
}

// runCallWithCreditTimeout is runCall, and waits for credit until ctx ends if timeout is 0.
func runCallWithCreditTimeout[Request, Result any](
	ctx context.Context, pool *credit.Pool, cost int, timeout time.Duration, submit func([]backend.Call[Request, Result]), request Request, interruptedCode dcb.Code,
) (result Result, err error) {
	account, receivedAt := pool.OpenAccount(newClient(ctx, nil)), time.Now()
	if err := account.Acquire(ctx, int64(cost), timeout); err != nil {
		account.Close()
		return result, err
	}
	return backend.Await(ctx, func(calls []backend.Call[Request, Result]) {
		call, done, startTime := &calls[0], calls[0].Done, time.Now()
		call.ReceivedAt, call.TraceParent = receivedAt, getTraceParent(ctx)
		call.Caller, call.IsLight = getCaller(ctx).describeCaller(), account.GetConnectionCredit() <= credit.MaxLightBytes
		// The work of a canceled call keeps its credit until it has stopped.
		call.Done = func(result Result, err error) {
			if now := time.Now(); err == nil {
				pool.RecordLatency(now.Sub(startTime), now)
			}
			account.Close()
			done(result, err)
		}
		submit(calls)
	}, request, interruptedCode)
}

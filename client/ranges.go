package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The ranges of a long read go to several gateways in turn, each as a call of
// its own. No gateway then carries the whole read, pages are encoded and decoded
// in parallel, and they do not delay the calls of the session.

const (
	// maxRangeGateways bounds the connections that ranges open.
	maxRangeGateways = 16
	// rangesPerGateway is the read-ahead of a subscription that is behind.
	rangesPerGateway     = 4
	silenceCheckInterval = 50 * time.Millisecond
	// lateRangeTimeout is how long a request that lost to its hedge may still show that its gateway works.
	lateRangeTimeout = time.Second
)

// rangeSilenceTimeouts gives, for each gateway that a range tries, the time without a received
// byte after which it is hedged. A second silence suggests a stall of the cluster, which hedges worsen.
var rangeSilenceTimeouts = [...]time.Duration{300 * time.Millisecond, 700 * time.Millisecond}

// rangeRouter is the state of selectRangeGateway. Client.mutex guards it.
type rangeRouter struct {
	requestCount int
	// failureTimes is separate from Client.failureTimes, so that a slow range does not move the session.
	failureTimes map[string]time.Time
}

// rangeResult is the answer to one attempt of readRange.
type rangeResult struct {
	page dcb.ReadPage
	err  error
}

// readRange reads one page from the next gateway. If that fails or is silent, it
// also asks another, and then the session, which retries and classifies errors.
func (c *Client) readRange(ctx context.Context, request *dcb.ReadRequest) (dcb.ReadPage, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer time.AfterFunc(lateRangeTimeout, cancel)
	results := make(chan rangeResult, len(rangeSilenceTimeouts)+1)
	address := ""
	for _, timeout := range rangeSilenceTimeouts {
		if address = c.selectRangeGateway(address); address == "" {
			break
		}
		select {
		case result := <-results:
			return result.page, nil
		case <-c.startRangeAttempt(ctx, address, request, timeout, results):
		}
	}
	go func() {
		page, err := awaitCall(ctx, c, request, c.startRead)
		results <- rangeResult{page, err}
	}()
	result := <-results
	return result.page, result.err
}

// startRangeAttempt sends only a success to results. The returned channel is
// closed when the gateway fails or is silent. It is then avoided, but only until it
// answers: all gateways are silent together while a replica or the leader is replaced.
func (c *Client) startRangeAttempt(
	ctx context.Context, address string, request *dcb.ReadRequest, timeout time.Duration, results chan<- rangeResult,
) <-chan struct{} {
	failed := make(chan struct{})
	reportFailure := sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if ctx.Err() == nil {
			c.ranges.failureTimes[address] = time.Now()
		}
		close(failed)
	})
	go func() {
		page, err := c.readPageFrom(ctx, address, request, timeout, reportFailure)
		if err != nil {
			reportFailure()
			return
		}
		c.mutex.Lock()
		delete(c.ranges.failureTimes, address)
		c.mutex.Unlock()
		results <- rangeResult{page: page}
	}()
	return failed
}

// getRangeDepth returns the number of concurrent ranges that the gateways can serve.
func (c *Client) getRangeDepth() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.config.DisableDiscovery || c.config.DisableRetries {
		return rangesPerGateway
	}
	return rangesPerGateway * min(len(c.gateways), maxRangeGateways)
}

// selectRangeGateway returns "" if the range has to use the session.
func (c *Client) selectRangeGateway(failedAddress string) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.config.DisableRetries {
		return ""
	}
	addresses := slices.DeleteFunc(c.rankAddresses(), func(address string) bool {
		isAllowed := address == c.current.connection.address || !c.config.DisableDiscovery && slices.Contains(c.gateways, address)
		return !isAllowed || address == failedAddress
	})
	working := slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		return time.Since(c.ranges.failureTimes[address]) < failurePenalty
	})
	// If most gateways failed, the cause is behind them, and the remaining ones would be overloaded.
	if 2*len(working) >= len(addresses) {
		addresses = working
	}
	if len(addresses) == 0 {
		return ""
	}
	c.ranges.requestCount++
	return addresses[c.ranges.requestCount%min(len(addresses), maxRangeGateways)]
}

func (c *Client) readPageFrom(ctx context.Context, address string, request *dcb.ReadRequest, timeout time.Duration, onSilence func()) (dcb.ReadPage, error) {
	gateway, err := c.connections.getConnection(address)
	if err != nil {
		return dcb.ReadPage{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reserved, release, err := gateway.reserveChannel(true)
	if err != nil {
		return dcb.ReadPage{}, err
	}
	context.AfterFunc(ctx, release)
	go watchForSilence(ctx, reserved, timeout, onSilence)
	message := &tagstorev1.ReadPageRequest{Read: c.convertRead(ctx, request)}
	stream, err := tagstorev1.NewEventStoreClient(reserved).ReadPage(ctx, message)
	if err != nil {
		return dcb.ReadPage{}, err
	}
	response, err := stream.Recv()
	gateway.negotiateCompression(stream)
	return response.ToDCB(), err
}

// watchForSilence counts intervals, so a pause or a backlog of this process is not taken for silence.
func watchForSilence(ctx context.Context, reserved *channel, timeout time.Duration, onSilence func()) {
	for silence := time.Duration(0); silence < timeout; {
		readCount := reserved.readCount.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(silenceCheckInterval):
		}
		if !reserved.hasUnreadBytes() {
			silence += silenceCheckInterval
		}
		if reserved.readCount.Load() != readCount {
			silence = 0
		}
	}
	onSilence()
}

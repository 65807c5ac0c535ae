package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	connectTimeout = 5 * time.Second
	// switchTimeout replaces connectTimeout while the client has a gateway.
	switchTimeout = time.Second
	// attemptDelay is how long an unanswered address delays the attempt on the next.
	attemptDelay = 250 * time.Millisecond
	// maxUnhealthyTicks is how long the client stays with an unhealthy gateway
	// before it tries up to maxAlternatives others.
	maxUnhealthyTicks = 3
	maxAlternatives   = 3
	// redialTicks is the interval of new connections to an endpoint whose gateway is not ready.
	redialTicks = 20
	// Consecutive sessions that last less than stableSessionDuration are opened with backoff.
	stableSessionDuration = time.Second
	minReopenDelay        = 5 * time.Millisecond
)

// gatewayFailures records the errors that suggest that a gateway cannot reach the cluster.
// An operation that needs fewer nodes can still succeed, and does not reset the failure of another.
type gatewayFailures struct {
	hasLatestCallFailed bool
	// hasAppendFailed is reset by a successful append.
	hasAppendFailed bool
	// hasRPCFailed is for a subscription or a status request, which do not use the Pipeline stream.
	hasRPCFailed bool
}

func (f *gatewayFailures) recordResult(code dcb.Code, isAppend bool) {
	f.hasLatestCallFailed = code == dcb.CodeUnavailable || code == dcb.CodeOutcomeUnknown
	if isAppend && (f.hasLatestCallFailed || code == "") {
		f.hasAppendFailed = f.hasLatestCallFailed
	}
}

// applyGatewayInfo pins the cluster ID, so that a discovered address, such as
// one on loopback behind a port forward, never leads to another cluster.
func (c *Client) applyGatewayInfo(info *tagstorev1.GatewayInfo) {
	c.pinClusterID(info.GetClusterId())
	if !c.config.DisableDiscovery && len(info.GetGateways()) > 0 {
		c.gateways = info.Gateways
	}
}

// declareBalancing adds the header that makes a gateway send advice.
func (c *Client) declareBalancing(ctx context.Context) context.Context {
	if c.config.DisableDiscovery {
		return ctx
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value := tagstorev1.BalancingAssigned
	if c.assignedGateway == "" {
		value = tagstorev1.BalancingUnassigned
	}
	return metadata.AppendToOutgoingContext(ctx, tagstorev1.BalancingHeader, value)
}

// superviseSessions maintains a session with the best gateway until Close.
func (c *Client) superviseSessions(current *session) {
	var backoff peerhealth.Backoff
	for c.ctx.Err() == nil {
		select {
		case <-time.After(tickInterval):
		case <-c.moveSignal:
		case <-current.ctx.Done():
		}
		if current.ctx.Err() == nil {
			current = c.redialEndpoint(c.improveGateway(current.ctx, current))
			continue
		}
		if time.Since(current.startTime) >= stableSessionDuration {
			backoff = 0
		} else {
			time.Sleep(rand.N(backoff.IncreaseDelay(minReopenDelay, resend.MaxRetryDelay)))
		}
		c.mutex.Lock()
		c.failureTimes[current.connection.address] = time.Now()
		addresses := c.rankAddresses()
		c.mutex.Unlock()
		replacement, err := c.connectToAny(c.ctx, addresses, false)
		if err != nil && len(addresses) > int(connectTimeout/attemptDelay) {
			// Gateways whose addresses have all changed can use up connectTimeout before any endpoint is tried.
			replacement, err = c.connectToAny(c.ctx, c.config.Endpoints, false)
		}
		if err == nil {
			current = replacement
			continue
		}
		c.mutex.Lock()
		c.connectionError, c.connectionRefusal = err, nil
		if !dcb.GetCode(err).IsTransient() {
			c.connectionRefusal = dcb.ConvertError(err)
		}
		c.mutex.Unlock()
		waitForTick(c.ctx)
	}
}

// improveGateway replaces a session that is unhealthy, or whose gateway does not
// rank first, if a ready alternative answers. It returns the current session.
func (c *Client) improveGateway(ctx context.Context, current *session) *session {
	c.mutex.Lock()
	isUnhealthy := current.unhealthyTicks >= maxUnhealthyTicks
	c.mutex.Unlock()
	if isUnhealthy {
		// The lookup serves the next attempt, so that a slow one does not delay this one.
		defer c.connections.resolveEndpoints(ctx)
	}
	alternatives := c.selectAlternatives(current)
	if len(alternatives) == 0 {
		return current
	}
	ctx, cancel := context.WithTimeout(ctx, switchTimeout)
	defer cancel()
	replacement, err := c.connectToAny(ctx, alternatives, true)
	if err == nil {
		return replacement
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if dcb.GetCode(err) == dcb.CodeClusterChanged && !current.info.GetReady() {
		current.cancel(errReplaced)
	}
	for _, address := range alternatives {
		c.failureTimes[address] = time.Now()
	}
	c.assignedGateway = current.connection.address
	return current
}

// redialEndpoint replaces a session whose gateway stays unready, if a new connection to the
// same endpoint, which may be a load balancer, reaches a ready one. It returns the current session.
func (c *Client) redialEndpoint(current *session) *session {
	c.mutex.Lock()
	isDue := current.unreadyTicks >= redialTicks
	if isDue {
		current.unreadyTicks = 0
	}
	c.mutex.Unlock()
	if name, _ := splitAddress(current.connection.address); !isDue || !slices.Contains(c.config.Endpoints, name) {
		return current
	}
	created, err := c.connections.createConnection(current.connection.address)
	if err != nil {
		return current
	}
	ctx, cancel := context.WithTimeout(current.ctx, switchTimeout)
	defer cancel()
	replacement, err := c.openSessionOn(ctx, created)
	if err == nil && replacement.info.GetReady() && c.connections.replaceConnection(current.connection, created) {
		context.AfterFunc(current.ctx, func() { c.connections.discardConnection(current.connection) })
		c.installSession(replacement)
		return replacement
	}
	if err == nil {
		replacement.cancel(errReplaced)
	}
	c.connections.discardConnection(created)
	return current
}

func (c *Client) selectAlternatives(current *session) []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	address := current.connection.address
	if current.unhealthyTicks >= maxUnhealthyTicks {
		hasOnlyAppendFailed := current.info.GetReady() && current.failures == gatewayFailures{hasAppendFailed: true}
		current.unhealthyTicks, current.failures = 0, gatewayFailures{}
		c.failureTimes[address] = time.Now()
		ranked := c.rankAddresses() // The latest failure ranks last.
		// Appends to a lost partition fail at every gateway, and each move interrupts the subscriptions that work.
		if hasOnlyAppendFailed && !c.failureTimes[ranked[0]].IsZero() {
			return nil
		}
		return ranked[:min(len(ranked)-1, maxAlternatives)]
	}
	if best := c.rankAddresses()[0]; best != address && c.failureTimes[best].IsZero() {
		return []string{best}
	}
	return nil
}

// connectionAttempt is the result of openSession.
type connectionAttempt struct {
	session *session
	err     error
}

// connectToAny installs a session with the first ready node among addresses.
// Without mustBeReady it accepts another node when no ready one answers in time.
func (c *Client) connectToAny(ctx context.Context, addresses []string, mustBeReady bool) (*session, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var selected *session
	var failures []error
	for attempt := range c.attemptConnections(ctx, addresses, !mustBeReady) {
		switch candidate := attempt.session; {
		case attempt.err != nil:
			failures = append(failures, attempt.err)
		case candidate.info.GetReady() && (selected == nil || !selected.info.GetReady()):
			if selected != nil {
				selected.cancel(errReplaced)
			}
			selected = candidate
			cancel()
		case selected == nil && !mustBeReady:
			selected = candidate
			time.AfterFunc(attemptDelay, cancel)
		default:
			candidate.cancel(errReplaced)
		}
	}
	err := combineConnectionErrors(failures)
	if selected == nil {
		return nil, err
	}
	// A node that outlived its cluster never becomes ready again.
	if dcb.GetCode(err) == dcb.CodeClusterChanged && !selected.info.GetReady() {
		selected.cancel(errReplaced)
		return nil, err
	}
	c.moveToSession(selected)
	return selected, nil
}

// attemptConnections tries addresses in order until ctx ends. Each attempt
// starts when the previous one ends or after attemptDelay. With addsFallbacks, the
// current addresses of the endpoints follow. The caller must drain the channel.
func (c *Client) attemptConnections(ctx context.Context, addresses []string, addsFallbacks bool) <-chan connectionAttempt {
	attempts := make(chan connectionAttempt)
	go func() {
		var running sync.WaitGroup
		for i := 0; i < len(addresses) && (i == 0 || ctx.Err() == nil); i++ {
			delay, endDelay := context.WithTimeout(ctx, attemptDelay)
			address := addresses[i]
			running.Go(func() {
				opened, err := c.openSession(ctx, address)
				if err != nil || !opened.info.GetReady() {
					endDelay()
				}
				attempts <- connectionAttempt{opened, err}
			})
			<-delay.Done()
			endDelay()
			// A proxy sends the next stream to another gateway. ctx bounds the repetitions.
			mustRepeat := errors.Is(delay.Err(), context.DeadlineExceeded) && c.connections.isProxy(address)
			if addsFallbacks && i == len(addresses)-1 && ctx.Err() == nil {
				c.connections.resolveEndpoints(ctx)
				addresses, addsFallbacks = c.connections.appendEndpoints(addresses), false
			}
			if mustRepeat {
				addresses = append(slices.Clip(addresses), address)
			}
		}
		running.Wait()
		close(attempts)
	}()
	return attempts
}

// combineConnectionErrors prefers a refusal, such as an invalid token, to network errors.
func combineConnectionErrors(failures []error) error {
	var messages []string
	for _, err := range failures {
		if !dcb.GetCode(err).IsTransient() {
			return err
		}
		messages = append(messages, err.Error())
	}
	return dcb.Errorf(dcb.CodeUnavailable, "no gateway is reachable: %s", strings.Join(messages, "; "))
}

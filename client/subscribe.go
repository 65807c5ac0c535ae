package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/contract/resend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// initialHeartbeatTimeout is the wait for a message after which a stream is
// replaced. A gateway sends one at least every 3 s. It is modified only by tests.
var initialHeartbeatTimeout = 10 * time.Second

// SubscribeRequest selects the events of a subscription.
type SubscribeRequest = dcb.SubscribeRequest

// Subscribe yields the stored events that match request and then live ones, in
// position order. After a failure it resumes without gap or repetition, for as
// long as ctx lasts. With FromNow, the first update gives the starting position.
// Store Update.Cursor, and pass it as request.Cursor to resume in another process.
// The sequence ends only when the caller stops it or with an error, which is
// dcb.CodeClusterChanged if the cluster lacks an event that the cursor covers, or is not the client's.
// A proxy's refusal that lasts for Config.RetryTimeout is dcb.CodeUnavailable.
func (c *Client) Subscribe(ctx context.Context, request SubscribeRequest) iter.Seq2[dcb.Update, error] {
	request.Query.Items, request.Group = cloneItems(request.Query.Items), cloneGroup(request.Group)
	request.Cursor = cursor.RemoveRepeatedMarks(request.Cursor)
	return func(yield func(dcb.Update, error) bool) {
		s := &subscription{Subscription: resend.NewSubscription(request), yield: yield, heartbeatTimeout: initialHeartbeatTimeout}
		err := request.Validate()
		// In a group of several members, a position stays ambiguous with its history.
		if request.After > 0 && request.Group.GetMemberCount() <= 1 && c.isOwnHistory(ctx, "") {
			s.Request.Cursor = c.NewCursor(request.After)
		}
		for ; err == nil && !s.isStopped; s.rate = (rateMeter{}) {
			if err = c.followWithStreams(ctx, s); err == nil && !s.isStopped && s.rate.isFast {
				c.followWithRanges(ctx, s)
			}
		}
		if err != nil {
			yield(dcb.Update{}, err)
		}
	}
}

// NewCursor returns the cursor of a subscriber that has every matching event through
// position, which must come from this client, for example from a read without a group.
func (c *Client) NewCursor(position uint64) string {
	return cursor.Cursor{ClusterID: c.ClusterID(), Marks: []cursor.Mark{{Position: position}}}.String()
}

// subscription is the state that survives the failure of a stream.
type subscription struct {
	resend.Subscription
	isStopped bool
	yield     func(dcb.Update, error) bool
	rate      rateMeter
	// heartbeatTimeout doubles at each expiry, so that a large update passes a slow link. A checkpoint resets it.
	heartbeatTimeout time.Duration
}

// deliverUpdate reports whether the caller continues the subscription.
func (s *subscription) deliverUpdate(update dcb.Update) bool {
	if s.AcceptUpdate(&update) {
		s.Request.Cursor = update.Cursor
		s.isStopped = !s.yield(update, nil)
	}
	return !s.isStopped
}

// followWithStreams returns nil when s is stopped, has become fast, or must move to another gateway.
func (c *Client) followWithStreams(ctx context.Context, s *subscription) (refusal error) {
	err := c.retryOnGateway(ctx, func(ctx context.Context, gateway *session) error {
		err := tagstorev1.FromGRPCError(c.receiveUpdates(ctx, s, gateway))
		// No other gateway of the client's cluster would accept that cursor of another history.
		if dcb.GetCode(err) == dcb.CodeClusterChanged {
			start, _ := cursor.Parse(s.Request.Cursor)
			if slices.ContainsFunc(start.Bounds, func(bound cursor.Bound) bool { return bound.ClusterID != c.ClusterID() }) {
				refusal, err = err, nil
			}
		}
		return err
	})
	return cmp.Or(refusal, err)
}

// receiveUpdates returns nil when s is stopped or has become fast, or after the first message since the client left gateway.
func (c *Client) receiveUpdates(ctx context.Context, s *subscription, gateway *session) error {
	gateway.subscriptionCount.Add(1)
	defer gateway.subscriptionCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heartbeatTimer := time.AfterFunc(s.heartbeatTimeout, cancel)
	defer heartbeatTimer.Stop()
	request := tagstorev1.FromSubscribeRequest(s.Request)
	if request.Cursor != "" {
		request.After = 0
	}
	stream, err := gateway.newStoreClient().Subscribe(ctx, request)
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if !heartbeatTimer.Stop() {
			s.heartbeatTimeout *= 2
			return dcb.Errorf(dcb.CodeUnavailable, "the subscription received no heartbeat for %v", s.heartbeatTimeout/2)
		}
		if err != nil {
			return err
		}
		update := response.ToDCB()
		if !update.CaughtUp && len(update.Events) == 0 {
			s.heartbeatTimeout = initialHeartbeatTimeout
		}
		if s.rate.recordEvents(update.Events, s.Request.Group); !s.deliverUpdate(update) || s.rate.isFast {
			return nil
		}
		if current, _ := c.getCurrentSession(); current != gateway {
			return nil
		}
		heartbeatTimer.Reset(s.heartbeatTimeout)
	}
}

// retryOnGateway repeats a read-only operation, each time on the current
// gateway, until it returns nil or a permanent error, or ctx ends.
func (c *Client) retryOnGateway(ctx context.Context, operation func(context.Context, *session) error) error {
	lastError := dcb.Errorf(dcb.CodeUnavailable, "no gateway is reachable")
	// refusalTime is the start of the consecutive attempts that a proxy has refused.
	var refusalTime time.Time
	for {
		current, refusal := c.getCurrentSession()
		if refusal != nil {
			return refusal
		}
		if current != nil {
			attemptContext, cancel := mergeContexts(ctx, current.ctx)
			err := operation(attemptContext, current)
			cancel()
			err = tagstorev1.FromGRPCError(err)
			// After cluster_changed the session ends too, and the client's own cluster may have other gateways.
			if code := dcb.GetCode(err); !code.IsTransient() && code != dcb.CodeClusterChanged {
				return err
			}
			if !isProxyRefusal(err) {
				refusalTime = time.Time{}
			} else if refusalTime = cmp.Or(refusalTime, time.Now()); time.Since(refusalTime) >= c.config.RetryTimeout {
				return dcb.Errorf(dcb.CodeUnavailable, "%s: %v", current.connection.address, err)
			}
			if dcb.GetCode(err) == dcb.CodeUnavailable && ctx.Err() == nil {
				c.mutex.Lock()
				current.failures.hasRPCFailed = true
				c.mutex.Unlock()
			}
			lastError.Message = dcb.ConvertError(err).Message
		}
		select {
		case <-time.After(tickInterval):
		case <-ctx.Done():
			return fmt.Errorf("%w (%w)", lastError, ctx.Err())
		case <-c.ctx.Done():
			return fmt.Errorf("%w (%w)", lastError, ErrClosed)
		}
	}
}

// gRPC reports the status of a response that is not its own only as text.
var clientErrorPattern = regexp.MustCompile(`unexpected HTTP status code received from server: (4\d\d)`)

// isProxyRefusal reports whether err has an HTTP status of a client error.
func isProxyRefusal(err error) bool {
	match := clientErrorPattern.FindStringSubmatch(err.Error())
	return match != nil && match[1] != "408" && match[1] != "429"
}

// mergeContexts returns a child of parent that also ends with other.
func mergeContexts(parent, other context.Context) (context.Context, context.CancelFunc) {
	merged, cancel := context.WithCancel(parent)
	stop := context.AfterFunc(other, cancel)
	return merged, func() {
		stop()
		cancel()
	}
}

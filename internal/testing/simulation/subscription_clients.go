package simulation

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// subscriptionTickCount is the mean number of an application's ticks for which it keeps a subscription.
const subscriptionTickCount = 100

// clientSubscription is one call of Subscribe. It resumes on the client's current gateway, as package client does.
type clientSubscription struct {
	resend.Subscription
	record func(*dcb.Update)
	// stream is nil or closed between two attempts. It ends with session.
	stream     *stream
	session    *pipelineSession
	isCaughtUp bool
}

// maintainSubscriptions runs at each tick.
func (a *application) maintainSubscriptions() {
	a.subscriptions = slices.DeleteFunc(a.subscriptions, func(s *clientSubscription) bool {
		isStopped := a.clients.isRunning && a.drawOneIn(subscriptionTickCount)
		if s.stream != nil && (isStopped || s.session.isClosed) {
			s.stream.closeStream()
		}
		return isStopped
	})
	if a.clients.isRunning && len(a.subscriptions) < a.applications.subscriptionCount {
		a.startSubscription(a.drawSubscribeRequest())
	}
	for _, s := range a.subscriptions {
		if (s.stream == nil || s.stream.isClosed) && a.client.current != nil {
			a.openSubscriptionStream(s)
		}
	}
}

func (c *cluster) drawSubscribeRequest() (request dcb.SubscribeRequest) {
	sales := dcb.QueryItem{Types: foldTypes[salesFold]}
	// An event can match several items of one query.
	request.Query = drawElement(c.random, dcb.Query{}, c.clients.generator.GenerateQuery(c.clients.head),
		dcb.Query{Items: []dcb.QueryItem{{Tags: []string{c.drawShowTag()}}, {Tags: []string{c.drawPromotionTag()}}}},
		dcb.Query{Items: []dcb.QueryItem{sales, {Tags: []string{c.drawShowTag(), c.drawCustomerTag()}}}})
	if request.FromNow = c.drawOneIn(3); !request.FromNow {
		request.After = c.clients.head - c.random.Uint64N(min(c.clients.head, 60)+1)
	}
	if c.drawOneIn(2) {
		memberCount := 1 + c.random.Uint32N(3)
		request.Group = &dcb.Group{TagPrefix: drawElement(c.random, "hot:", "show:", "customer:"), MemberCount: memberCount, MemberIndex: c.random.Uint32N(memberCount)}
	}
	return request
}

func (a *application) startSubscription(request dcb.SubscribeRequest) {
	if err := request.Validate(); err != nil {
		a.reportViolation("the workload generated an invalid subscription: %w", err)
	}
	s, record := &clientSubscription{Subscription: resend.NewSubscription(request)}, a.clients.history.BeginSubscription(a.now, &request)
	start := a.now
	s.record = func(update *dcb.Update) {
		a.checkPersonalData(start, update.Events)
		if update.CaughtUp && s.isCaughtUp {
			a.reportViolation("the subscription %+v has caught up twice", request)
		}
		s.isCaughtUp = s.isCaughtUp || update.CaughtUp
		record(a.now, update)
		if request.Group != nil && len(update.Events) > 0 {
			a.counters["subscription.group_update"]++
		}
	}
	a.subscriptions = append(a.subscriptions, s)
}

func (a *application) openSubscriptionStream(s *clientSubscription) {
	if s.isCaughtUp {
		a.counters["subscription.resumed"]++
	}
	opened := a.openStream(a.client.current.gateway)
	s.stream, s.session = opened, a.client.current
	served := &servedSubscription{cluster: a.cluster, stream: opened, receive: func(update dcb.Update) {
		a.writeTrace("%s subscription %+v: %d events through %d", a.name, s.Request.Query, len(update.Events), update.Position)
		if s.AcceptUpdate(&update) {
			s.record(&update)
		}
	}}
	opened.onApplicationEnd, opened.onGatewayEnd = opened.closeStream, served.endSubscription
	request := s.Request
	opened.sendToGateway(func() { served.startSubscription(request) })
}

func (c *cluster) checkSubscriptionsReached(head uint64) error {
	for _, a := range c.applications.running {
		for _, s := range a.subscriptions {
			if !s.isCaughtUp || s.Request.After < head {
				return fmt.Errorf("the subscription %+v of %s has not caught up with position %d", s.Request, a.name, head)
			}
		}
	}
	return nil
}

package broker_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/dispatch/broker"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/router"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	stepDuration   = 500 * time.Microsecond
	oneWayDelay    = time.Millisecond
	commitDuration = 20 * time.Millisecond
)

var fold = &decide.Fold{CodeHash: 1, IsPortable: true}

// network runs real brokers and routers in simulated time. Only the executors are fakes.
type network struct {
	t        *testing.T
	random   *rand.Rand
	now      time.Duration
	gateways []*gateway
	members  []*member
	// newCommand returns the tags of a command, separated by spaces. Each member starts one per arrivalInterval.
	newCommand      func() string
	arrivalInterval time.Duration
	paddingBytes    int
	lastRuns        map[string]delayed[*member]
	lastKey         int
	figures
}

// figures cover the last call of run.
type figures struct {
	answerCount, resentCount, frameCount int
	// overlapCount counts the runs that began while another member ran a command of their route.
	overlapCount             int
	maxLatency, totalLatency time.Duration
	// executions counts the runs by route tag and member.
	executions map[string]map[*member]int
}

// host is a machine. It ticks at its own phase.
type host struct {
	isPaused   bool
	extraDelay time.Duration
	phase      time.Duration
}

type gateway struct {
	host
	address      *tagstorev1.GatewayAddress
	broker       *broker.Broker
	relayedBytes int
	// Unless meanPause is 0, the gateway alternates between pauses and runs of that mean duration.
	meanPause time.Duration
}

type member struct {
	host
	network *network
	router  *router.Router
	streams []*stream
	// running has the commands in the executor.
	running      []delayed[*decide.Command]
	snapshots    map[uint64]decide.Snapshot
	hasNoCallers bool
	setWaitCount uint64
	table        *tagstorev1.RoutingTable
}

type delayed[Value any] struct {
	value Value
	dueAt time.Duration
}

func takeDue[Value any](queue *[]delayed[Value], now time.Duration) (values []Value) {
	for len(*queue) > 0 && (*queue)[0].dueAt <= now {
		values, *queue = append(values, (*queue)[0].value), (*queue)[1:]
	}
	return values
}

// stream ends in each direction with a nil frame.
type stream struct {
	id       router.SessionID
	gateway  *gateway
	session  *broker.Session
	upward   []delayed[*tagstorev1.MemberFrame]
	downward []delayed[*tagstorev1.GatewayFrame]
	hasEnded bool
}

type call struct {
	context.Context
	startedAt time.Duration
}

func newNetwork(t *testing.T, gatewayCount, memberCount int, newCommand func() string) *network {
	n := &network{t: t, random: rand.New(rand.NewPCG(1, 2)), newCommand: newCommand, arrivalInterval: 2 * time.Millisecond}
	n.lastRuns = map[string]delayed[*member]{}
	for id := range uint64(gatewayCount) {
		address := &tagstorev1.GatewayAddress{Id: id + 1, Address: fmt.Sprint("gateway", id+1)}
		n.gateways = append(n.gateways, &gateway{host: n.newHost(), address: address, broker: broker.New(address.Id)})
	}
	n.publishGateways(n.gateways)
	for range memberCount {
		n.addMember()
	}
	return n
}

func (n *network) newHost() host {
	return host{phase: time.Duration(n.random.IntN(int(pacing.HeartbeatInterval/stepDuration))) * stepDuration}
}

func (n *network) publishGateways(live []*gateway) {
	var addresses []*tagstorev1.GatewayAddress
	for _, g := range live {
		addresses = append(addresses, g.address)
	}
	for _, g := range n.gateways {
		g.broker.SetGateways(addresses)
	}
}

func newRequest(memberID uint64) *tagstorev1.SessionRequest {
	return &tagstorev1.SessionRequest{Decider: "test", MemberId: memberID}
}

func (n *network) addMember() *member {
	m := &member{host: n.newHost(), network: n, snapshots: map[uint64]decide.Snapshot{}}
	m.router = router.New(router.Config{
		Executor: m, Random: rand.New(rand.NewPCG(n.random.Uint64(), 0)), OwnerCount: 4,
		EncodeCommand: func(value any) ([]byte, error) {
			return append([]byte(value.(string)+";"), make([]byte, n.paddingBytes)...), nil
		},
		EncodeResult: func(value any) ([]byte, error) { return []byte(value.(string)), nil },
	})
	m.router.SetAppendAddress(n.gateways[len(n.members)%len(n.gateways)].address.Address)
	n.members = append(n.members, m)
	return m
}

// removeMember ends the process of m, whose sockets close.
func (n *network) removeMember(m *member) {
	n.members = slices.DeleteFunc(n.members, func(other *member) bool { return other == m })
	for _, s := range m.streams {
		for _, frame := range takeDue(&s.upward, decide.Never) {
			n.deliverUpward(s, frame)
		}
		n.deliverUpward(s, nil)
	}
}

func buildItems(command string) (items []decide.Item) {
	for tag := range strings.FieldsSeq(command) {
		items = append(items, decide.NewItem(fold, []string{tag}))
	}
	return items
}

var decoder = router.Decoder{
	DecodeCommand: func(data []byte) (any, []decide.Item, error) {
		command := string(data[:slices.Index(data, ';')])
		return command, buildItems(command), nil
	},
	DecodeResult: func(data []byte) (any, error) { return string(data), nil },
}

func (n *network) run(duration time.Duration) {
	n.figures = figures{executions: map[string]map[*member]int{}}
	for _, g := range n.gateways {
		g.relayedBytes = 0
	}
	for end := n.now + duration; n.now < end; n.now += stepDuration {
		for _, g := range n.gateways {
			if g.meanPause > 0 && n.random.Int64N(int64(g.meanPause)) < int64(stepDuration) {
				g.isPaused = !g.isPaused
			}
			if g.isTickDue(n.now) {
				g.broker.Tick()
			}
		}
		for _, m := range n.members {
			for _, s := range m.streams {
				n.stepGatewaySide(m, s)
			}
			if !m.isPaused {
				n.stepMember(m)
			}
		}
	}
}

func (h *host) isTickDue(now time.Duration) bool {
	return !h.isPaused && (now+h.phase)%pacing.HeartbeatInterval == 0
}

func (n *network) getArrivalTime(m *member, s *stream) time.Duration {
	return n.now + oneWayDelay + (m.extraDelay+s.gateway.extraDelay)/2
}

func (n *network) stepGatewaySide(m *member, s *stream) {
	g := s.gateway
	if g.isPaused {
		return
	}
	for _, frame := range takeDue(&s.upward, n.now) {
		if frame.GetRequest() != nil && frame.Request.GatewayId == 0 {
			reply := &tagstorev1.GatewayFrame{Coordinators: g.broker.FindCoordinators(frame.Request)}
			s.downward = append(s.downward, delayed[*tagstorev1.GatewayFrame]{reply, n.getArrivalTime(m, s)})
		} else {
			n.deliverUpward(s, frame)
		}
	}
	for s.session != nil && !s.hasEnded {
		frame, _ := g.broker.TakeFrame(s.session, n.now+g.phase)
		if s.hasEnded = s.session.Err() != nil; frame == nil && !s.hasEnded {
			return
		}
		n.frameCount++
		s.downward = append(s.downward, delayed[*tagstorev1.GatewayFrame]{frame, n.getArrivalTime(m, s)})
	}
}

func (n *network) deliverUpward(s *stream, frame *tagstorev1.MemberFrame) {
	g := s.gateway
	switch {
	case frame.GetRequest() != nil:
		var err error
		s.session, err = g.broker.Open(frame.Request, "", func() {})
		require.NoError(n.t, err)
	case s.session == nil:
	case frame == nil:
		g.broker.Close(s.session, errors.New("the stream ended"))
	default:
		for _, batch := range frame.Batches {
			g.relayedBytes += len(batch.Payload)
		}
		g.broker.Receive(s.session, frame, n.now+g.phase)
	}
}

func (n *network) stepMember(m *member) {
	for _, s := range m.streams {
		for _, message := range takeDue(&s.downward, n.now) {
			if message == nil {
				m.router.EndSession(s.id)
				continue
			}
			if message.Table != nil {
				m.table = message.Table
			}
			frame, err := decoder.DecodeFrame(message, n.now)
			require.NoError(n.t, err)
			m.router.Receive(s.id, frame)
		}
	}
	if m.isTickDue(n.now) && (n.now+m.phase)%m.router.GetTickInterval() == 0 {
		m.router.Tick()
	}
	if !m.hasNoCallers && (n.now+m.phase)%n.arrivalInterval == 0 {
		n.lastKey++
		value := n.newCommand()
		m.router.Submit(&decide.Command{Value: value, Items: buildItems(value), Key: strconv.Itoa(n.lastKey), ArrivedAt: n.now, Call: &call{context.Background(), n.now}})
	}
	for _, command := range takeDue(&m.running, n.now) {
		if command.Answer = (decide.Answer{Verdict: decide.Committed, Result: command.Key, EventCount: 1}); command.IsForwarded {
			m.router.HandleAnswer(command)
		} else {
			m.router.RecordAnswer(command)
			n.recordAnswer(command)
		}
	}
	n.applyOutput(m, m.router.Flush(n.now))
}

func (n *network) applyOutput(m *member, output *router.Output) {
	send := func(id router.SessionID, frame *tagstorev1.MemberFrame) {
		s := m.streams[slices.IndexFunc(m.streams, func(s *stream) bool { return s.id == id })]
		s.upward = append(s.upward, delayed[*tagstorev1.MemberFrame]{frame, n.getArrivalTime(m, s)})
		n.frameCount++
	}
	for _, opening := range output.Opened {
		// A query goes to the client's gateway, which is a responsive one.
		g := n.gateways[slices.IndexFunc(n.gateways, func(g *gateway) bool {
			return g.address.Id == opening.Gateway.GetId() || opening.Gateway == nil && !g.isPaused
		})]
		m.streams = append(m.streams, &stream{id: opening.ID, gateway: g})
		request := newRequest(opening.MemberID)
		request.GatewayId = opening.Gateway.GetId()
		send(opening.ID, &tagstorev1.MemberFrame{Request: request})
	}
	for _, outgoing := range output.Frames {
		send(outgoing.ID, outgoing.Frame)
	}
	for _, id := range output.Closed {
		send(id, nil)
	}
	if output.NeedsProbe {
		m.router.CompleteProbe(nil)
	}
	for _, command := range output.Answered {
		n.recordAnswer(command)
	}
}

func (n *network) recordAnswer(command *decide.Command) {
	c := command.Call.(*call)
	if command.Answer.Err != nil || command.Answer.Result != command.Key || c.Context == nil {
		n.t.Fatalf("command %s has the answer %+v, or a second one", command.Key, command.Answer)
	}
	latency := n.now - c.startedAt
	c.Context, n.answerCount, n.maxLatency, n.totalLatency = nil, n.answerCount+1, max(n.maxLatency, latency), n.totalLatency+latency
}

// getOwner requires that one member has run all commands with tag as their route.
func (n *network) getOwner(tag string) (owner *member) {
	n.t.Helper()
	require.Equal(n.t, 1, len(n.executions[tag]), "the number of members that ran %s", tag)
	for m := range n.executions[tag] {
		owner = m
	}
	return owner
}

func (n *network) listUsedRelays() []*gateway {
	return slices.DeleteFunc(slices.Clone(n.gateways), func(g *gateway) bool { return g.relayedBytes == 0 })
}

// The remaining methods implement router.Executor.

func (m *member) Submit(command *decide.Command) {
	n, tag := m.network, command.Items[command.RouteIndex].Tags[0]
	if n.executions[tag] == nil {
		n.executions[tag] = map[*member]int{}
	}
	n.executions[tag][m]++
	if last := n.lastRuns[tag]; last.value != m && last.dueAt > n.now {
		n.overlapCount++
	}
	if len(command.Items) > 1 && slices.ContainsFunc(command.Items, func(item decide.Item) bool { return n.lastRuns[item.Tags[0]].value != m }) {
		m.setWaitCount++
	}
	n.lastRuns[tag] = delayed[*member]{m, n.now + commitDuration}
	if command.MayHaveCommitted {
		n.resentCount++
	}
	m.running = append(m.running, delayed[*decide.Command]{command, n.now + commitDuration})
}

// ExportSnapshot uses the time as the position.
func (m *member) ExportSnapshot(item decide.Item) (decide.Snapshot, bool) {
	return decide.Snapshot{Data: []byte(item.Tags[0]), Position: uint64(m.network.now)}, true
}

func (m *member) ReleaseRoutes(isSelected func(uint64) bool) (snapshots []decide.RouteSnapshot) {
	for _, tag := range slices.Sorted(maps.Keys(m.network.executions)) {
		if item := buildItems(tag)[0]; isSelected(item.Key) && m.network.executions[tag][m] > 0 {
			snapshot, _ := m.ExportSnapshot(item)
			snapshots = append(snapshots, decide.RouteSnapshot{Key: item.Key, Snapshot: snapshot})
		}
	}
	return snapshots
}

func (m *member) ImportSnapshot(item decide.Item, snapshot decide.Snapshot) {
	if m.network.executions[item.Tags[0]][m] > 0 {
		return // It is too late to spare the read.
	}
	m.snapshots[item.Key] = snapshot
}

func (m *member) GetSetWaitCount() uint64             { return m.setWaitCount }
func (m *member) GetQueueDelay() time.Duration        { return 0 }
func (m *member) Withdraw(func(*decide.Command) bool) {}
func (m *member) SetPeerCount(int)                    {}
func (m *member) ObservePosition(uint64)              {}
func (m *member) GetPosition() uint64                 { return 0 }
func (m *member) GetFenceToken() dcb.FenceToken       { return dcb.NewFenceToken(0) }
func (m *member) RaiseFenceToken(dcb.FenceToken)      {}

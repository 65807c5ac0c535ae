package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

// A run with a standby injects a second series of faults into it and its link. It ends with a promotion under load,
// which crashes interrupt. The history is then checked against the log of the promoted cluster.

const (
	standbyPartitionCount = 7
	standbyRoundTrip      = 20 * time.Millisecond
	maxStandbyFault       = 3 * time.Second
	// maxInterruptionCount promotions are canceled at a random moment within maxPromotionStep.
	maxInterruptionCount = 6
	maxPromotionStep     = 400 * time.Millisecond
)

// standbyRun owns the standby cluster.
type standbyRun struct {
	source  *injector
	cluster *localcluster.Cluster
	link    *localcluster.RemoteLink
	client  *client.Client
	random  *rand.Rand

	stopFaults, stopSubscription context.CancelFunc
	faults, subscription         sync.WaitGroup
	faultCount                   int
	faultError                   error
	// received has the events of a subscription to the standby.
	received          []dcb.SequencedEvent
	subscriptionError error
}

func startStandbyRun(ctx context.Context, source *injector) (_ *standbyRun, err error) {
	s := &standbyRun{source: source, random: rand.New(rand.NewPCG(source.config.Seed, 1)), stopFaults: func() {}, stopSubscription: func() {}}
	config := source.config.Cluster
	config.Directory, config.NodeCount, config.PartitionCount, config.OnExit = filepath.Join(config.Directory, "standby"), MinNodeCount, standbyPartitionCount, source.handleExit
	if s.cluster, err = localcluster.Start(ctx, config); err != nil {
		return nil, err
	}
	if err = s.followMembers(ctx); err == nil {
		s.client, err = client.Connect(ctx, s.getConfig())
	}
	if err != nil {
		s.stopRun()
		return nil, err
	}
	var faultContext, subscriptionContext context.Context
	faultContext, s.stopFaults = context.WithCancel(ctx)
	subscriptionContext, s.stopSubscription = context.WithCancel(ctx)
	s.faults.Go(func() {
		for ; faultContext.Err() == nil && s.faultError == nil; s.faultCount++ {
			s.faultError = errors.Join(s.injectFault(faultContext), s.waitUntilReady(ctx))
		}
	})
	s.subscription.Go(func() {
		for update, err := range s.client.Subscribe(subscriptionContext, dcb.SubscribeRequest{}) {
			if s.received = append(s.received, update.Events...); subscriptionContext.Err() == nil {
				s.subscriptionError = err
			}
		}
	})
	return s, nil
}

func (s *standbyRun) getConfig() client.Config {
	return client.Config{Endpoints: s.cluster.GRPCEndpoints()}
}

// followMembers gives the standby a new link, to the current members of the source.
func (s *standbyRun) followMembers(ctx context.Context) (err error) {
	var endpoints []string
	for _, member := range s.source.members {
		endpoints = append(endpoints, s.source.cluster.GRPCEndpoints()[member])
	}
	if s.link != nil {
		s.link.Close()
	}
	if s.link, err = localcluster.StartRemoteLink(endpoints, standbyRoundTrip); err != nil {
		return err
	}
	_, err = standby.Start(ctx, s.getConfig(), protocol.SourceLink{Endpoints: s.link.Addresses})
	return err
}

func (s *standbyRun) waitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.source.config.RecoveryTimeout)
	defer cancel()
	return s.cluster.WaitUntilReady(ctx)
}

// injectFault heals the fault before it returns, also if ctx has ended.
func (s *standbyRun) injectFault(ctx context.Context) error {
	c, node := s.cluster, s.random.IntN(MinNodeCount)
	hold := func() error {
		sleepFor(ctx, time.Duration(s.random.Int64N(int64(maxStandbyFault))))
		return nil
	}
	switch _ = hold(); s.random.IntN(5) {
	case 0:
		return errors.Join(c.KillNode(node), hold(), c.RestartNode(node))
	case 1:
		return errors.Join(c.PauseNode(node), hold(), c.ResumeNode(node))
	case 2:
		return errors.Join(c.KillNode(node), os.RemoveAll(c.Nodes()[node].DataDirectory), hold(), c.RestartNode(node))
	case 3:
		nodes := s.random.Perm(MinNodeCount)
		return errors.Join(applyToNodes(nodes, c.PauseNode), applyToNodes(nodes, c.KillNode), hold(), applyToNodes(nodes, c.RestartNode))
	default:
		s.link.Cut()
		defer s.link.Heal()
		return hold()
	}
}

// promoteStandby requires that the source has recovered from its faults.
func (s *standbyRun) promoteStandby(ctx context.Context) error {
	s.stopFaults()
	if s.faults.Wait(); s.faultError != nil {
		return fmt.Errorf("fault %d of the standby: %w", s.faultCount, s.faultError)
	}
	if err := s.followMembers(ctx); err != nil {
		return err
	}
	s.source.load.isReadOnly.Store(true)
	for range maxInterruptionCount {
		interrupted, cancel := context.WithTimeout(ctx, time.Duration(s.random.Int64N(int64(maxPromotionStep))))
		_, err := standby.Promote(interrupted, s.getConfig(), standby.PromoteOptions{})
		if cancel(); err == nil {
			break
		}
		crashed, node := s.cluster, s.random.IntN(MinNodeCount)
		if s.random.IntN(2) == 0 {
			crashed, node = s.source.cluster, s.source.members[node]
		}
		if err := errors.Join(crashed.RestartNode(node), s.waitUntilReady(ctx), s.source.cluster.WaitUntilReady(ctx, s.source.members...)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.source.config.RecoveryTimeout)
	defer cancel()
	// A cluster that is already promoted has dropped the endpoints of its source.
	promotion, err := standby.Promote(ctx, s.getConfig(), standby.PromoteOptions{Link: protocol.SourceLink{Endpoints: s.link.Addresses}})
	if err == nil && !promotion.IsComplete {
		return fmt.Errorf("the promotion is incomplete: %+v", promotion)
	}
	return err
}

// compareLogs requires that the traffic has stopped, and that the standby is promoted.
func (s *standbyRun) compareLogs(ctx context.Context, source *client.Client) error {
	s.stopSubscription()
	s.subscription.Wait()
	expected, sourceError := source.Read(ctx, dcb.ReadRequest{})
	actual, standbyError := s.client.Read(ctx, dcb.ReadRequest{})
	if err := errors.Join(sourceError, standbyError, s.subscriptionError); err != nil {
		return err
	}
	if len(actual.Events) != len(expected.Events) || len(s.received) > len(expected.Events) {
		return fmt.Errorf("the source has %d events, the standby %d, and its subscriber %d", len(expected.Events), len(actual.Events), len(s.received))
	}
	for index, event := range expected.Events {
		if !reflect.DeepEqual(event, actual.Events[index]) {
			return fmt.Errorf("the standby has %+v; the source has %+v", actual.Events[index], event)
		}
		// The subscriber may have received an event before its erasure.
		if index < len(s.received) && !reflect.DeepEqual(event, s.received[index]) && (!event.Erased || event.Position != s.received[index].Position) {
			return fmt.Errorf("the standby's subscriber has received %+v; the source has %+v", s.received[index], event)
		}
	}
	return nil
}

func (s *standbyRun) listDirectories() (directories []string) {
	for _, node := range s.cluster.Nodes() {
		directories = append(directories, node.DataDirectory)
	}
	return directories
}

func (s *standbyRun) stopRun() {
	s.stopFaults()
	s.stopSubscription()
	s.faults.Wait()
	s.subscription.Wait()
	if s.client != nil {
		_ = s.client.Close() // It only releases connections.
	}
	if s.link != nil {
		s.link.Close()
	}
	s.cluster.Stop()
}

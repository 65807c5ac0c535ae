package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/verify/workload"
)

// applicationCount is the number of failover clients. Each has its own decider,
// so that commands are forwarded between them.
const applicationCount = 4

// application is a client as users configure it: with failover and resends.
type application struct {
	client  *client.Client
	decider *decide.Handle[string, string]
	// followedPosition is the cursor of the subscription that lasts for the whole run.
	followedPosition atomic.Uint64
}

// gateway is a client of one node, without failover or resends, so that the
// history holds that node's own answers.
type gateway struct {
	endpoint string
	client   *client.Client
}

// load runs the workers and subscribers and records their calls.
type load struct {
	recorder
	config       *Config
	applications []*application
	// gateways is replaced, never modified, by the goroutine that calls Run.
	gateways atomic.Pointer[[]gateway]
	// probes generates the requests of that goroutine.
	probes *workload.Generator
	// extraGeneratorCount gives each further generator an ID above those of the workers.
	extraGeneratorCount int
	// eraser is nil unless Config.Erases is set.
	eraser *eraser

	goroutines        sync.WaitGroup
	cancelTraffic     context.CancelFunc
	subscriptionError atomic.Pointer[error]
}

func newLoad(config *Config) *load {
	l := &load{
		recorder: recorder{history: &history.History{}, origin: time.Now()}, config: config,
		probes: workload.NewGenerator(config.Seed, 0), cancelTraffic: func() {},
	}
	l.gateways.Store(&[]gateway{})
	return l
}

// connectClients also verifies that the store is empty, as the checker requires.
func (l *load) connectClients(ctx context.Context) error {
	endpoints := l.config.Client.Endpoints
	for index := range applicationCount {
		config, first := l.config.Client, index%len(endpoints)
		config.Endpoints = slices.Concat(endpoints[first:], endpoints[:first])
		store, err := client.Connect(ctx, config)
		if err != nil {
			return err
		}
		decider, err := decide.Register(store, newTransferDecider(), decide.Options{TrustsPeers: !l.config.IsolatesDeciders})
		if err != nil {
			return errors.Join(err, store.Close())
		}
		l.applications = append(l.applications, &application{client: store, decider: decider})
	}
	for _, endpoint := range endpoints {
		if err := l.addGateway(ctx, endpoint); err != nil {
			return err
		}
	}
	head, err := l.applications[0].client.Head(ctx)
	if head != 0 {
		return fmt.Errorf("the store holds %d events; verify writes random events and requires an empty store", head)
	}
	return err
}

func (l *load) addGateway(ctx context.Context, endpoint string) error {
	config := l.config.Client
	config.Endpoints, config.DisableDiscovery, config.DisableRetries = []string{endpoint}, true, true
	store, err := client.Connect(ctx, config)
	if err == nil {
		l.gateways.Store(new(append(slices.Clone(*l.gateways.Load()), gateway{endpoint, store})))
	}
	return err
}

func (l *load) removeGateway(endpoint string) error {
	gateways := *l.gateways.Load()
	index := slices.IndexFunc(gateways, func(g gateway) bool { return g.endpoint == endpoint })
	l.gateways.Store(new(slices.Concat(gateways[:index], gateways[index+1:])))
	return gateways[index].client.Close()
}

func (l *load) newExtraGenerator() *workload.Generator {
	l.extraGeneratorCount++
	return workload.NewGenerator(l.config.Seed, l.config.WorkerCount+l.extraGeneratorCount)
}

func (l *load) startTraffic(ctx context.Context) {
	ctx, l.cancelTraffic = context.WithCancel(ctx)
	for index := range l.config.WorkerCount {
		w := &worker{load: l, Generator: workload.NewGenerator(l.config.Seed, 1+index), index: index}
		l.goroutines.Go(func() { w.runOperations(ctx) })
	}
	if l.config.Erases {
		l.eraser = &eraser{load: l, generator: l.newExtraGenerator()}
		l.goroutines.Go(func() { l.eraser.runErasures(ctx) })
	}
	for index, app := range l.applications {
		request := &dcb.SubscribeRequest{}
		if index > 0 {
			request.Query = l.probes.GenerateQuery(0)
		}
		l.goroutines.Go(func() { l.followQuery(ctx, app.client, request, &app.followedPosition) })
	}
}

// followQuery subscribes until ctx ends. An earlier end is a failure.
func (l *load) followQuery(ctx context.Context, store *client.Client, request *dcb.SubscribeRequest, cursor *atomic.Uint64) {
	if err := l.receiveUpdates(ctx, store, request, cursor); ctx.Err() == nil && !errors.Is(err, client.ErrClosed) {
		l.subscriptionError.CompareAndSwap(nil, new(fmt.Errorf("subscription %+v ended: %w", *request, err)))
	}
}

// recordFinalLog requires that the traffic has stopped.
func (l *load) recordFinalLog(ctx context.Context, store *client.Client) error {
	var request dcb.ReadRequest
	for hasMore := true; hasMore; {
		err := waitUntil(ctx, l.config.RecoveryTimeout, "the final log is readable", func(ctx context.Context) error {
			for page, err := range store.ReadPages(ctx, request) {
				if err == nil {
					l.history.RecordLog(page.Events)
					request, hasMore = request.ContinueAfter(&page), page.HasMore
				}
				return err // One page per attempt, so that each has the whole timeout.
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *load) stopTraffic() {
	l.cancelTraffic()
	l.goroutines.Wait()
}

func (l *load) closeClients() {
	l.stopTraffic()
	// Closing only releases connections; every answer has been recorded.
	for _, app := range l.applications {
		app.decider.Close()
		_ = app.client.Close()
	}
	for _, g := range *l.gateways.Load() {
		_ = g.client.Close()
	}
}

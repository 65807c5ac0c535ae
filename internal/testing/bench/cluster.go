package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

const (
	// maxLogReaders bounds the gateways through which one machine reads the final log.
	maxLogReaders = 8
	// maxReadAttempts keeps one unavailable gateway from discarding a long run.
	maxReadAttempts = 5
	// maxHistoryAppends bounds the appends in flight of AppendHistory.
	maxHistoryAppends = 8
)

// Cluster holds the merging process's connections to a tagstore cluster.
type Cluster struct {
	// readers[0] is an ordinary client, and serves the followers. The others read the final log, each through its own gateway.
	readers     []*client.Client
	readCount   atomic.Uint64
	httpClient  *http.Client
	token       string
	metricsURLs []string
}

// ConnectCluster connects to the cluster of config and discovers its nodes.
func ConnectCluster(ctx context.Context, config client.Config) (*Cluster, error) {
	first, err := client.Connect(ctx, config)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		readers: []*client.Client{first}, token: config.Token,
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: config.TLS.Clone(), DisableKeepAlives: true}},
	}
	status, err := first.Status(ctx)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("get the cluster status: %w", err), c.Close())
	}
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	for _, node := range status.Nodes {
		c.metricsURLs = append(c.metricsURLs, scheme+node.HTTPAddress+"/metrics")
	}
	gateways := first.Gateways()
	// A random choice spreads the reads of several machines over all gateways.
	for _, index := range rand.Perm(len(gateways))[:min(len(gateways), maxLogReaders)] {
		config.Endpoints, config.DisableDiscovery = slices.Concat(gateways[index:], gateways[:index]), true
		reader, err := client.Connect(ctx, config)
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.readers = append(c.readers, reader)
	}
	return c, nil
}

// GetGateways returns the gRPC addresses that workers use as their endpoints.
func (c *Cluster) GetGateways() []string { return c.readers[0].Gateways() }

// Close closes the connections.
func (c *Cluster) Close() (err error) {
	for _, reader := range c.readers {
		err = errors.Join(err, reader.Close())
	}
	return err
}

// AppendHistory stores the events that the plan's hot tag has before the run.
func (c *Cluster) AppendHistory(ctx context.Context, plan *workload.Plan) error {
	events := slices.Repeat([]dcb.Event{plan.GetHistoryEvent()}, dcb.MaxAppendEvents)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxHistoryAppends)
	for remaining := int(plan.HistoryCount); remaining > 0 && ctx.Err() == nil; remaining -= len(events) {
		request := dcb.AppendRequest{Events: events[:min(remaining, len(events))]}
		group.Go(func() error {
			_, err := c.readers[0].Append(ctx, request)
			return err
		})
	}
	return group.Wait()
}

// GetTarget returns the cluster as the target of a Benchmark.
func (c *Cluster) GetTarget() Target {
	return Target{GetHead: c.readers[0].Head, ReadRange: c.readRange, FollowLog: c.followLog, ScrapeServers: c.scrapeServers}
}

func (c *Cluster) readRange(ctx context.Context, after, last uint64) ([]dcb.SequencedEvent, error) {
	for attempt := 1; ; attempt++ {
		reader := c.readers[1+c.readCount.Add(1)%uint64(len(c.readers)-1)]
		page, err := reader.Read(ctx, dcb.ReadRequest{After: after, Before: last + 1})
		if !dcb.GetCode(err).IsTransient() || attempt == maxReadAttempts {
			return page.Events, err
		}
	}
}

func (c *Cluster) followLog(ctx context.Context, request dcb.SubscribeRequest, deliver func(dcb.Update) error) error {
	request.Cursor, request.After = c.readers[0].NewCursor(request.After), 0
	for update, err := range c.readers[0].Subscribe(ctx, request) {
		if err == nil {
			err = deliver(update)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) scrapeServers(ctx context.Context) measure.ServerSample {
	return measure.ScrapeServers(ctx, c.httpClient, c.token, c.metricsURLs)
}

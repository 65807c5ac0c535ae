package api_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// startCluster starts 3 node processes and connects a client to the first.
func startCluster(b *testing.B) (*localcluster.Cluster, *client.Client) {
	cluster := clustertest.Start(b, localcluster.Config{NodeCount: 3})
	return cluster, apitest.Connect(b, client.Config{DisableDiscovery: true}, cluster.GRPCEndpoints()...)
}

// runCallers calls operation callCount times, with distinct tags, from 256 goroutines.
func runCallers(b *testing.B, callCount int, operation func(tag string) error) {
	var callers errgroup.Group
	var startedCount atomic.Int64
	for range 256 {
		callers.Go(func() (err error) {
			for i := startedCount.Add(1); i <= int64(callCount) && err == nil; i = startedCount.Add(1) {
				err = operation(strconv.FormatInt(i, 10))
			}
			return err
		})
	}
	require.NoError(b, callers.Wait())
}

func BenchmarkAppendInterfaces(b *testing.B) {
	cluster, store := startCluster(b)
	node := cluster.Nodes()[0]
	connection, err := store.Connection(node.GRPCAddress)
	require.NoError(b, err)
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
	operations := map[string]func(string) error{
		"client": func(tag string) error {
			_, err := store.Append(b.Context(), *apitest.NewAppend(1, tag))
			return err
		},
		"unary": func(tag string) error {
			_, err := tagstorev1.NewEventStoreClient(connection).Append(b.Context(), tagstorev1.FromAppendRequest(apitest.NewAppend(1, tag)))
			return err
		},
		"http": func(tag string) error {
			response, err := httpClient.Post("http://"+node.HTTPAddress+"/v1/append", "", strings.NewReader(`{"events":[{"type":"T","tags":["`+tag+`"]}]}`))
			if err != nil {
				return err
			}
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("status %d: %s", response.StatusCode, body)
			}
			return err
		},
	}
	for name, operation := range operations {
		b.Run(name, func(b *testing.B) {
			runCallers(b, b.N, operation)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
		})
	}
}

func BenchmarkReplay(b *testing.B) {
	const eventCount, eventsPerAppend = 1_000_000, 10
	_, store := startCluster(b)
	runCallers(b, eventCount/eventsPerAppend, func(tag string) error {
		event := dcb.Event{Type: "TicketsPurchased", Tags: []string{"show:" + tag, "customer:" + tag}, Data: make([]byte, 200)}
		_, err := store.Append(b.Context(), dcb.AppendRequest{Events: slices.Repeat([]dcb.Event{event}, eventsPerAppend)})
		return err
	})
	for b.Loop() {
		readCount := 0
		for page, err := range store.ReadPages(b.Context(), dcb.ReadRequest{}) {
			require.NoError(b, err)
			readCount += len(page.Events)
		}
		require.Equal(b, eventCount, readCount)
	}
	b.ReportMetric(float64(b.N)*eventCount/b.Elapsed().Seconds(), "events/s")
}

// BenchmarkSubscribers appends 10,000 events/s, each for one of 10,000
// subscribers of one gateway. Lag runs from the submission of the append.
func BenchmarkSubscribers(b *testing.B) {
	const subscriberCount, eventsPerMillisecond = 10000, 10
	_, store := startCluster(b)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	origin, lags := time.Now(), make(chan time.Duration, b.N)
	var caughtUp sync.WaitGroup
	caughtUp.Add(subscriberCount)
	for i := range subscriberCount {
		go func() {
			query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{strconv.Itoa(i)}}}}
			for update, err := range store.Subscribe(ctx, client.SubscribeRequest{Query: query}) {
				if err != nil && ctx.Err() == nil {
					b.Error(err)
				}
				if update.CaughtUp {
					caughtUp.Done()
				}
				for _, event := range update.Events {
					submitted, err := time.ParseDuration(string(event.Data))
					assert.NoError(b, err)
					lags <- time.Since(origin) - submitted
				}
			}
		}()
	}
	caughtUp.Wait()
	for i, start := 0, time.Now(); i < b.N; i++ {
		time.Sleep(time.Duration(i/eventsPerMillisecond)*time.Millisecond - time.Since(start))
		request := apitest.NewAppend(1, strconv.Itoa(i%subscriberCount))
		request.Events[0].Data = []byte(time.Since(origin).String())
		store.AppendAsync(b.Context(), request, func(dcb.AppendResult, error) {})
	}
	sorted := make([]time.Duration, b.N)
	for i := range sorted {
		sorted[i] = <-lags
	}
	slices.Sort(sorted)
	b.ReportMetric(sorted[b.N*99/100].Seconds()*1000, "p99-lag-ms")
}

// BenchmarkSilentGateway reports the latency of an append sent just after its
// gateway, which is not the sequencer leader, was paused.
func BenchmarkSilentGateway(b *testing.B) {
	cluster, observer := startCluster(b)
	var slowest time.Duration
	for b.Loop() {
		status, err := observer.Status(b.Context())
		require.NoError(b, err)
		index := slices.IndexFunc(cluster.Nodes(), func(node localcluster.Node) bool { return node.PeerAddress != status.Leader })
		store := apitest.Connect(b, client.Config{}, cluster.GRPCEndpoints()[index:]...)
		require.NoError(b, cluster.PauseNode(index))
		start := time.Now()
		_, err = store.Append(b.Context(), *apitest.NewAppend(1))
		slowest = max(slowest, time.Since(start))
		require.NoError(b, err)
		require.NoError(b, cluster.ResumeNode(index))
		time.Sleep(2 * time.Second) // The node becomes a preferred gateway again.
	}
	b.ReportMetric(slowest.Seconds()*1000, "max-latency-ms")
}

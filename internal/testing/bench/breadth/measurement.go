package breadth

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/testing/bench/measure"
)

const tableHeader = `| Row | In flight | Operations/s | Events/s | p50 ms | p99 ms | Server CPU µs/op | Client CPU µs/op | Note |
|---|--:|--:|--:|--:|--:|--:|--:|---|
`

type measurement struct {
	concurrency          int
	eventCount           int
	latencies            measure.Distribution
	elapsed              time.Duration
	serverCPU, clientCPU time.Duration
	note                 string
}

// operation makes one request, checks its answer, and returns the number of events written or read.
type operation func(context.Context) (eventCount int, err error)

// measureUsage adds the time and CPU that load takes to what load records.
func (s *Suite) measureUsage(ctx context.Context, load func(*measurement) error) (m measurement, err error) {
	serversBefore := s.scrapeServers(ctx)
	clientBefore, _ := measure.GetProcessUsage()
	start := time.Now()
	err = load(&m)
	m.elapsed = time.Since(start)
	clientAfter, _ := measure.GetProcessUsage()
	m.clientCPU = clientAfter - clientBefore
	m.serverCPU = time.Duration(s.scrapeServers(ctx).GetUsageSince(serversBefore).CPUSeconds * float64(time.Second))
	return m, err
}

// runClosedLoop repeats execute on each of concurrency goroutines, at least once, for RowDuration.
func (s *Suite) runClosedLoop(ctx context.Context, concurrency int, execute operation) (measurement, error) {
	return s.measureUsage(ctx, func(m *measurement) error {
		m.concurrency = concurrency
		var mutex sync.Mutex
		deadline := time.Now().Add(s.options.RowDuration)
		group, ctx := errgroup.WithContext(ctx)
		for range concurrency {
			group.Go(func() error {
				for {
					start := time.Now()
					eventCount, err := execute(ctx)
					end := time.Now()
					mutex.Lock()
					m.latencies.AddLatency(end.Sub(start))
					m.eventCount += eventCount
					mutex.Unlock()
					if err != nil || end.After(deadline) {
						return err
					}
				}
			})
		}
		return group.Wait()
	})
}

func (m *measurement) writeRow(output io.Writer, name string) error {
	latency, seconds := m.latencies.Summarize(), m.elapsed.Seconds()
	count := float64(latency.Count)
	_, err := fmt.Fprintf(output, "| %s | %d | %.1f | %.0f | %.2f | %.2f | %.0f | %.0f | %s |\n",
		name, m.concurrency, count/seconds, float64(m.eventCount)/seconds, latency.P50, latency.P99,
		float64(m.serverCPU.Microseconds())/count, float64(m.clientCPU.Microseconds())/count, m.note)
	return err
}

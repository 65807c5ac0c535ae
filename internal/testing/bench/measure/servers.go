package measure

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"
)

const (
	scrapeTimeout        = 3 * time.Second
	maxConcurrentScrapes = 256

	cpuMetric     = "process_cpu_seconds_total"
	memoryMetric  = "tagstore_peak_memory_bytes"
	diskMetric    = "tagstore_disk_bytes"
	writtenMetric = "tagstore_disk_written_bytes_total"
	networkMetric = "tagstore_network_sent_bytes_total"
)

// ServerSample holds each node's metrics by name, or nil if it did not answer.
type ServerSample []map[string]float64

// ScrapeServers fetches the Prometheus metrics at each of urls.
func ScrapeServers(ctx context.Context, httpClient *http.Client, token string, urls []string) ServerSample {
	sample := make(ServerSample, len(urls))
	var group errgroup.Group
	group.SetLimit(maxConcurrentScrapes)
	for i, url := range urls {
		group.Go(func() (err error) {
			sample[i], err = scrapeNode(ctx, httpClient, token, url)
			return err
		})
	}
	// A run goes on while nodes are down; ServerUsage.MeasuredCount shows it.
	_ = group.Wait()
	return sample
}

func scrapeNode(ctx context.Context, httpClient *http.Client, token, url string) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	values := map[string]float64{}
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			values[name] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return values, nil
}

// ServerUsage sums the nodes that answered both samples without a restart between them.
type ServerUsage struct {
	NodeCount     int     `json:"nodeCount"`
	MeasuredCount int     `json:"measuredNodeCount"`
	CPUSeconds    float64 `json:"cpuSeconds"`
	// PeakMemoryBytes is the largest peak of one node since it started.
	PeakMemoryBytes float64 `json:"peakMemoryBytes"`
	// DiskBytes is the growth of the data directories.
	DiskBytes float64 `json:"diskBytes"`
	// DiskWrittenBytes includes what was rewritten or deleted.
	DiskWrittenBytes float64 `json:"diskWrittenBytes"`
	// NetworkBytes is the traffic between nodes.
	NetworkBytes float64 `json:"networkBytes"`
}

// GetUsageSince returns the resources used between before and s.
func (s ServerSample) GetUsageSince(before ServerSample) ServerUsage {
	usage := ServerUsage{NodeCount: len(s)}
	for i, after := range s {
		if after == nil || before[i] == nil || after[cpuMetric] < before[i][cpuMetric] {
			continue
		}
		usage.MeasuredCount++
		usage.CPUSeconds += after[cpuMetric] - before[i][cpuMetric]
		usage.DiskBytes += after[diskMetric] - before[i][diskMetric]
		usage.DiskWrittenBytes += after[writtenMetric] - before[i][writtenMetric]
		usage.NetworkBytes += after[networkMetric] - before[i][networkMetric]
		usage.PeakMemoryBytes = max(usage.PeakMemoryBytes, after[memoryMetric])
	}
	return usage
}

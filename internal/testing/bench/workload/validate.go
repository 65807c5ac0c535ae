package workload

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// These limits keep worker indexes, sequence numbers, totals and microsecond offsets
// within their fields.
const (
	maxProcessCount  = 10_000
	maxFollowerCount = 64
	maxConcurrency   = 100_000
	maxArrivalCount  = 2e9
	maxHistoryCount  = 1_000_000_000
	minDuration      = 100 * time.Millisecond
	maxDuration      = time.Hour
)

// NewRunID derives a Parameters.RunID from number.
func NewRunID(number uint64) string {
	digits := strconv.FormatUint(number|1<<63, 36)
	return digits[len(digits)-RunIDLength:]
}

// Validate returns an error that names the first invalid parameter.
func (p Parameters) Validate() error {
	switch {
	case p.Workload == OnSale && !slices.Contains([]Style{StyleTotals, StyleDecide, StyleNaive, StyleLimit}, p.Style):
		return fmt.Errorf("style is %q, expected totals, decide, naive or limit", p.Style)
	case p.Workload == Contention && p.Style != StyleDecide && p.Style != StyleNaive:
		return fmt.Errorf("style is %q, expected decide or naive", p.Style)
	case p.Workload == Contention && findScenario(p.ScenarioName) == nil:
		return fmt.Errorf("scenario %q does not exist", p.ScenarioName)
	case !slices.Contains([]string{"", InterfaceGo, InterfaceGRPC, InterfaceHTTP}, p.Interface):
		return fmt.Errorf("interface is %q, expected go, grpc or http", p.Interface)
	case p.HistoryCount > maxHistoryCount:
		return fmt.Errorf("history is %d, expected at most %d", p.HistoryCount, maxHistoryCount)
	case p.Duration < minDuration || p.Duration > maxDuration:
		return fmt.Errorf("duration is %v, expected %v to %v", p.Duration, minDuration, maxDuration)
	case p.Concurrency < 0 || p.Concurrency > maxConcurrency:
		return fmt.Errorf("concurrency is %d, expected 0 to %d", p.Concurrency, maxConcurrency)
	case p.ObeysRetryDelay && p.Concurrency == 0:
		return fmt.Errorf("concurrency is %d, expected at least 1 with obey-retry-delay", p.Concurrency)
	case p.Concurrency == 0 && !(p.Rate > 0 && p.Rate*p.Duration.Seconds() <= maxArrivalCount):
		return fmt.Errorf("rate is %g, expected a positive rate that gives at most %g arrivals", p.Rate, maxArrivalCount)
	case p.SurgeFactor != 0 && !(p.SurgeFactor >= 1 && p.SurgeFactor*p.Rate*p.Duration.Seconds() <= maxArrivalCount):
		return fmt.Errorf("surge is %g, expected at least 1, and at most %g arrivals at that rate", p.SurgeFactor, maxArrivalCount)
	case p.ProcessCount < 1 || p.ProcessCount > maxProcessCount:
		return fmt.Errorf("processes is %d, expected 1 to %d", p.ProcessCount, maxProcessCount)
	case p.FollowerCount < 0 || p.FollowerCount > maxFollowerCount:
		return fmt.Errorf("followers is %d, expected 0 to %d", p.FollowerCount, maxFollowerCount)
	case p.Workload == OnSale && p.Buyers == 0:
		return fmt.Errorf("buyers is %d, expected at least 1", p.Buyers)
	case !(p.HotShare >= 0 && p.HotShare <= 1):
		return fmt.Errorf("hot-share is %g, expected 0 to 1", p.HotShare)
	default:
		return nil
	}
}

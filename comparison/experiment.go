package main

import (
	"context"
	"fmt"
	"os"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// The bounds of the search for the highest on-sale rate.
const (
	minSearchRate = 100
	maxSearchRate = 2_000_000
	// searchPrecision is the ratio of the lowest failing rate to the highest
	// passing one at which the search ends.
	searchPrecision = 1.2
)

// result holds the figures of one run, under the names of tagstore's report.
type result struct {
	CommitsPerSecond           float64 `json:"commitsPerSecond"`
	HotPurchasesPerSecond      float64 `json:"hotPurchasesPerSecond"`
	LoneWriterCommitsPerSecond float64 `json:"loneWriterCommitsPerSecond"`
	WithinLatencyLimits        bool    `json:"withinLatencyLimits"`
}

// experiment is one workload on one system.
type experiment struct {
	system      string
	parameters  workload.Parameters
	runWorkload func(context.Context, workload.Parameters) (result, error)
}

func (e experiment) measureOnce(ctx context.Context) (result, error) {
	if e.parameters.Workload == workload.OnSale {
		return e.findHighestRate(ctx)
	}
	return e.runWorkload(ctx, e.parameters)
}

// findHighestRate returns the fastest run within the latency limits, or the
// zero result if there is none. It doubles the rate until a run fails, and
// then bisects.
func (e experiment) findHighestRate(ctx context.Context) (best result, err error) {
	var passingRate, failingRate float64
	for rate := &e.parameters.Rate; *rate >= minSearchRate && *rate <= maxSearchRate; {
		figures, err := e.runWorkload(ctx, e.parameters)
		if err != nil {
			return result{}, err
		}
		fmt.Fprintf(os.Stderr, "  %s at %.0f arrivals/s: within limits: %t\n", e.system, *rate, figures.WithinLatencyLimits)
		if figures.WithinLatencyLimits {
			passingRate, best = *rate, figures
		} else {
			failingRate = *rate
		}
		switch {
		case failingRate == 0:
			*rate *= 2
		case failingRate <= passingRate*searchPrecision:
			return best, nil
		default:
			*rate = (passingRate + failingRate) / 2
		}
	}
	return best, nil
}

package main

import (
	"context"
	"testing"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

func TestSearchFindsTheHighestPassingRate(t *testing.T) {
	for capacity, expected := range map[float64]float64{50: 0, 260: 250, 1000: 1000, 6500: 6000, 1e9: 1_024_000} {
		search := experiment{
			parameters: workload.Parameters{Workload: workload.OnSale, Rate: 1000},
			runWorkload: func(_ context.Context, parameters workload.Parameters) (result, error) {
				return result{CommitsPerSecond: parameters.Rate, WithinLatencyLimits: parameters.Rate <= capacity}, nil
			},
		}
		if best, err := search.measureOnce(t.Context()); err != nil || best.CommitsPerSecond != expected {
			t.Errorf("capacity %g: got rate %g and error %v, expected rate %g", capacity, best.CommitsPerSecond, err, expected)
		}
	}
}

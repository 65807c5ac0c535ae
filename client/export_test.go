package client

import "testing"

// SetRateSampleBytes scales, until t ends, the rate from which a subscription is fast.
func SetRateSampleBytes(t *testing.T, byteCount int) {
	original := rateSampleBytes
	rateSampleBytes = byteCount
	t.Cleanup(func() { rateSampleBytes = original })
}

package workload

import (
	"math"
	"slices"
)

// splitMix is the SplitMix64 generator. Unlike rand.Rand it stays on the
// stack, so seeding one per operation costs no allocation.
type splitMix uint64

func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (s *splitMix) drawBits() uint64 {
	*s += 0x9e3779b97f4a7c15
	return mixBits(uint64(*s))
}

// drawFraction returns a uniform value in [0, 1).
func (s *splitMix) drawFraction() float64 { return float64(s.drawBits()>>11) / (1 << 53) }

// drawBelow returns a uniform value in [0, bound).
func (s *splitMix) drawBelow(bound uint32) uint32 {
	return uint32((s.drawBits() >> 32) * uint64(bound) >> 32)
}

// zipf holds the cumulative weights of ranks. rand.Zipf needs an exponent
// above 1, which the workload's are not.
type zipf []float64

func newZipf(rankCount int, exponent float64) zipf {
	cumulative := make(zipf, rankCount)
	sum := 0.0
	for i := range cumulative {
		sum += math.Pow(float64(i+1), -exponent)
		cumulative[i] = sum
	}
	return cumulative
}

// getRank maps a uniform fraction to a rank in [1, len(z)].
func (z zipf) getRank(fraction float64) uint32 {
	index, _ := slices.BinarySearch(z, fraction*z[len(z)-1])
	return uint32(index + 1)
}

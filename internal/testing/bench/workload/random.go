package workload

import "math"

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

// zipf draws ranks with probability proportional to rank^-exponent, exactly, by
// rejection from the continuous density x^-exponent. A table would cost several
// cache misses per draw, and rand.Zipf needs an exponent above 1.
//
// The density is convex, so its area over [rank-0.5, rank+0.5] is at least the
// rank's weight. A draw is accepted in the last part of that area that equals the weight.
type zipf struct {
	rankCount, exponent float64
	// minArea and maxArea bound the accepted parts of all ranks.
	minArea, maxArea float64
}

// newZipf requires 0 < exponent < 1.
func newZipf(rankCount int, exponent float64) zipf {
	z := zipf{rankCount: float64(rankCount), exponent: exponent}
	z.minArea, z.maxArea = z.getArea(1.5)-1, z.getArea(z.rankCount+0.5)
	return z
}

// computePower is math.Pow for a positive base, without its special cases.
func computePower(base, exponent float64) float64 { return math.Exp(exponent * math.Log(base)) }

// getArea returns the integral of the density from 0 to x.
func (z *zipf) getArea(x float64) float64 { return computePower(x, 1-z.exponent) / (1 - z.exponent) }

// drawRank returns a rank in [1, rankCount].
func (z *zipf) drawRank(random *splitMix) uint32 {
	for {
		area := z.minArea + random.drawFraction()*(z.maxArea-z.minArea)
		rank := min(max(math.Round(computePower(area*(1-z.exponent), 1/(1-z.exponent))), 1), z.rankCount)
		if area >= z.getArea(rank+0.5)-computePower(rank, -z.exponent) {
			return uint32(rank)
		}
	}
}

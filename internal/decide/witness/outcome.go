package witness

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/decide"
)

// HashOutcome returns decide.Witness.OutcomeHash for the events and limits of run, and a result with resultHash. It is not 0.
func HashOutcome(run *decide.Run, resultHash uint64) uint64 {
	var h hasher
	h.addNumber(resultHash)
	for i := range run.Events {
		event := &run.Events[i]
		h.addStrings(event.Type)
		h.addStrings(event.Tags...)
		h.addNumber(xxhash.Sum64(event.Data))
		h.addNumber(uint64(event.GetQuantity()))
		for name, value := range event.Metadata {
			var entry hasher
			entry.addStrings(name, value)
			h += entry
		}
	}
	for i := range run.Limits {
		limit := &run.Limits[i]
		h.addStrings(limit.Item.Types...)
		h.addStrings(limit.Item.Tags...)
		h.addNumber(limit.After)
		addBound(&h, limit.MaxCount)
		addBound(&h, limit.MaxQuantity)
		addBound(&h, limit.MinQuantity)
	}
	return uint64(h) | 1
}

// hasher combines numbers as a round of xxHash does. It runs on the serial path of a hot item, where a Digest is too slow.
type hasher uint64

func (h *hasher) addNumber(number uint64) {
	const prime1, prime2 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F
	*h = hasher(bits.RotateLeft64(uint64(*h)+(number+1)*prime2, 31) * prime1)
}

func (h *hasher) addStrings(texts ...string) {
	h.addNumber(uint64(len(texts)))
	for _, text := range texts {
		h.addNumber(xxhash.Sum64String(text))
	}
}

func addBound[T int64 | uint64](h *hasher, bound *T) {
	if h.addNumber(0); bound != nil {
		h.addNumber(1)
		h.addNumber(uint64(*bound))
	}
}

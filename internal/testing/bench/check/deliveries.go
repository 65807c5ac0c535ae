package check

import (
	"encoding/binary"
	"math"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
)

// VerifyDeliveries requires that each follower received ascending positions, and that exactly one
// of them received each position of bounds that all have passed. deliveries holds each follower's
// updates in order. It returns the number of positions of bounds that none received.
func VerifyDeliveries(deliveries [][]*record.Delivery, bounds record.Range, violations *Violations) (missingCount uint64) {
	received := make([]bool, bounds.Last-bounds.After)
	passed := record.Range{Last: math.MaxUint64}
	for member, updates := range deliveries {
		if len(updates) == 0 {
			passed.Last = 0
			continue
		}
		passed = record.Range{After: max(passed.After, updates[0].Range.After), Last: min(passed.Last, updates[len(updates)-1].Range.Last)}
		for _, update := range updates {
			position := update.Range.After
			for encoded := update.PositionDeltas; len(encoded) > 0; {
				delta, length := binary.Varint(encoded)
				position, encoded = position+uint64(delta), encoded[max(length, 1):]
				// A position outside bounds belongs to other writers, before or after the run.
				index := position - bounds.After - 1
				isInBounds := index < uint64(len(received))
				if delta <= 0 || position > update.Range.Last || isInBounds && received[index] {
					violations.Addf(PositionGap, "follower %d got position %d out of order, or a second time", member, position)
				}
				if isInBounds {
					received[index] = true
				}
			}
		}
	}
	for index, isReceived := range received {
		if isReceived {
			continue
		}
		missingCount++
		if position := bounds.After + uint64(index) + 1; position > passed.After && position <= passed.Last {
			violations.Addf(PositionGap, "no follower got position %d", position)
		}
	}
	return missingCount
}

package protocol

import (
	"math/bits"

	"github.com/wildgate/tagstore/dcb"
)

// Total is an event count and a 128-bit two's complement sum of quantities.
// The sum cannot wrap, so leaving the 64-bit range is always detected.
type Total struct {
	Count        uint64
	QuantityLow  uint64
	QuantityHigh int64
}

// NewTotal returns the total of one event with quantity.
func NewTotal(quantity int64) Total {
	return Total{Count: 1, QuantityLow: uint64(quantity), QuantityHigh: quantity >> 63}
}

// Add returns t + other.
func (t Total) Add(other Total) Total {
	low, carry := bits.Add64(t.QuantityLow, other.QuantityLow, 0)
	return Total{t.Count + other.Count, low, t.QuantityHigh + other.QuantityHigh + int64(carry)}
}

// Subtract returns t - other.
func (t Total) Subtract(other Total) Total {
	low, borrow := bits.Sub64(t.QuantityLow, other.QuantityLow, 0)
	return Total{t.Count - other.Count, low, t.QuantityHigh - other.QuantityHigh - int64(borrow)}
}

// Narrow converts t to a public total. ok is false if the sum overflows int64.
func (t Total) Narrow() (total dcb.Total, ok bool) {
	quantity := int64(t.QuantityLow)
	return dcb.Total{Count: t.Count, Quantity: quantity}, t.QuantityHigh == quantity>>63
}

// Admits reports whether total is within the bounds of g.
func (g *Guard) Admits(total Total) bool {
	if total.Count > g.MaxCount || !g.IsLimit {
		return total.Count <= g.MaxCount
	}
	switch narrow, fits := total.Narrow(); {
	case total.Count < g.MinCount:
		return false
	case fits:
		return g.MinQuantity <= narrow.Quantity && narrow.Quantity <= g.MaxQuantity
	case total.QuantityHigh < 0:
		return g.AllowsUnderflow
	default:
		return g.AllowsOverflow
	}
}

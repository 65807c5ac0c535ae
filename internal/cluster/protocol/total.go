package protocol

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// Total is a format.Total in a message. Its sum cannot wrap, so leaving the 64-bit range is always detected.
type Total format.Total

// NewTotal returns the total of one event with quantity.
func NewTotal(quantity int64) Total { return Total(format.NewTotal(quantity)) }

// Add returns t + other.
func (t Total) Add(other Total) Total { return Total(format.Total(t).Add(format.Total(other))) }

// Subtract returns t - other.
func (t Total) Subtract(other Total) Total {
	return Total(format.Total(t).Subtract(format.Total(other)))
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

package readbudget

import (
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

// Reservation is the credit of one page or update. It is safe for concurrent use.
type Reservation struct {
	pool *credit.Account
	// usesWindow lets a page exceed the capacity of pool, while the window is not full.
	usesWindow bool

	mutex sync.Mutex
	// requestedBytes is what the lane has asked for last.
	cost, requestedBytes int64
	isFinal              bool
}

// EstimateEncodingBytes returns the memory in which events of decodedBytes are encoded for a client.
func EstimateEncodingBytes(decodedBytes int) int64 { return int64(min(decodedBytes, maxEncodedBytes)) }

// reservePage implements backend.Call.ReserveMemory.
func (r *Reservation) reservePage(frameBytes, decodedBytes int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFinal {
		return false
	}
	r.requestedBytes = int64(frameBytes+decodedBytes) + EstimateEncodingBytes(decodedBytes)
	if missingBytes := r.requestedBytes - r.cost; missingBytes > 0 {
		if (!r.usesWindow || !r.pool.TryAcquire(missingBytes)) && r.pool.Charge(missingBytes) != nil {
			return false
		}
		r.cost = r.requestedBytes
	}
	return true
}

func (r *Reservation) getRequestedBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requestedBytes
}

// fitPage changes the credit to what the finished page of events occupies.
func (r *Reservation) fitPage(events []dcb.SequencedEvent) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.requestedBytes == 0 {
		// A backend need not ask. The reservation of any but a small page then covers its frames and its encoding.
		if r.requestedBytes = int64(memory.EstimatePageBytes(events)); r.requestedBytes > smallPageBytes {
			r.requestedBytes = max(r.requestedBytes, r.cost)
		}
	}
	r.setFinalCost(r.requestedBytes)
}

// fitEncoding changes the credit to byteCount, once only the encoding of the page remains.
func (r *Reservation) fitEncoding(byteCount int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.setFinalCost(byteCount)
}

// setFinalCost requires r.mutex.
func (r *Reservation) setFinalCost(cost int64) {
	if cost > r.cost {
		r.pool.ChargeAllocated(cost - r.cost)
	} else {
		r.pool.Release(r.cost - cost)
	}
	r.cost, r.isFinal = cost, true
}

// Covers reports whether r, which may be nil, has at least cost.
func (r *Reservation) Covers(cost int64) bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.cost >= cost
}

// Release returns the credit. r may be nil.
func (r *Reservation) Release() {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pool.Release(r.cost)
	r.cost, r.isFinal = 0, true
}

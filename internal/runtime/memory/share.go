package memory

import "sync/atomic"

// commonMemory is what the shares of a Plan use beyond their minimums.
type commonMemory struct {
	capacity  int64
	usedBytes atomic.Int64
}

// Share is the memory of one kind of use. It only counts: a credit.Pool adds waiting and fairness. It is safe for concurrent use.
type Share struct {
	// MinBytes are always available. More, up to MaxBytes, are available while other shares do not use them.
	MinBytes, MaxBytes int64

	common *commonMemory
	// omittedBytes of the common memory are not available to this share.
	omittedBytes int64
	usedBytes    atomic.Int64
}

// NewFixedShare returns a share of byteCount bytes that belongs to no Plan.
func NewFixedShare(byteCount int64) *Share {
	return &Share{MinBytes: byteCount, MaxBytes: byteCount, common: new(commonMemory)}
}

// GetLimit returns how much a user that has added heldBytes may hold now. It is less than heldBytes while the node is overcommitted.
func (s *Share) GetLimit(heldBytes int64) int64 {
	usedBytes := s.usedBytes.Load()
	borrowedBytes := max(usedBytes-s.MinBytes, 0)
	commonBytes := min(s.common.capacity-s.common.usedBytes.Load()+borrowedBytes, s.common.capacity-s.omittedBytes)
	return min(max(s.MinBytes+max(commonBytes, 0)-(usedBytes-heldBytes), 0), s.MaxBytes)
}

// AddBytes records byteCount further bytes, also beyond the limit. A negative byteCount releases memory.
func (s *Share) AddBytes(byteCount int64) {
	usedBytes := s.usedBytes.Add(byteCount)
	if borrowedBytes := max(usedBytes, s.MinBytes) - max(usedBytes-byteCount, s.MinBytes); borrowedBytes != 0 {
		s.common.usedBytes.Add(borrowedBytes)
	}
}

// TryAddBytes is AddBytes for a caller that can do without the memory. It does nothing, and returns false, beyond the limit.
func (s *Share) TryAddBytes(byteCount int64) bool {
	s.AddBytes(byteCount)
	if usedBytes := s.usedBytes.Load(); usedBytes > s.GetLimit(usedBytes) {
		s.AddBytes(-byteCount)
		return false
	}
	return true
}

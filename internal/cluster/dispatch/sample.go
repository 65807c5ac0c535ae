package dispatch

import "sync/atomic"

// keySample is a lossy, lock-free set of non-zero keys. A key that is added
// often is unlikely to be overwritten before every drain.
type keySample [256]atomic.Uint64

func (s *keySample) addKey(key uint64) {
	if slot := &s[key%uint64(len(s))]; slot.Load() != key {
		slot.Store(key)
	}
}

func (s *keySample) drainKeys() (keys []uint64) {
	for i := range s {
		if key := s[i].Swap(0); key != 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

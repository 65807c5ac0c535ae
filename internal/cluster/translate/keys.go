package translate

import (
	"math/rand/v2"
	"strconv"
	"sync/atomic"
)

// keyBase is the radix of the numbers in a generated key.
const keyBase = 36

// KeyGenerator makes idempotency keys for appends that have none: a random
// 128-bit prefix per lane and process start, and a counter. It is safe for concurrent use.
type KeyGenerator struct {
	prefix string
	count  atomic.Uint64
}

// NewKeyGenerator takes the prefix from random, so that a simulation replays.
func NewKeyGenerator(random *rand.Rand) *KeyGenerator {
	return &KeyGenerator{prefix: strconv.FormatUint(random.Uint64(), keyBase) + strconv.FormatUint(random.Uint64(), keyBase) + "-"}
}

// GenerateKey returns a new key.
func (k *KeyGenerator) GenerateKey() string {
	return k.prefix + strconv.FormatUint(k.count.Add(1), keyBase)
}

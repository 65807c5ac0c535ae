package gateway

import (
	"strconv"
	"sync/atomic"

	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// keyBase is the radix of the numbers in a generated key.
const keyBase = 36

// keyGenerator makes idempotency keys for appends that have none: a random
// 128-bit prefix per lane and process start, and a counter. The prefix comes
// from the environment, so that a simulation replays. It is safe for concurrent use.
type keyGenerator struct {
	prefix string
	count  atomic.Uint64
}

func drawKeyPrefix(env machine.Environment) string {
	return strconv.FormatUint(env.Random().Uint64(), keyBase) + strconv.FormatUint(env.Random().Uint64(), keyBase) + "-"
}

func (k *keyGenerator) generateKey() string {
	return k.prefix + strconv.FormatUint(k.count.Add(1), keyBase)
}

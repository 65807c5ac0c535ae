package resend

import (
	"strconv"
	"strings"
)

// A generated idempotency key has the form NAME@CLUSTER:POSITION. The cluster that it names commits it only
// after POSITION, and so need not search for it before. Since the position is part of the key, all
// sends agree on it. Any other cluster, which may have imported the key at another position, ignores it.

// clusterPrefixLength characters of the cluster ID are part of a generated key.
const clusterPrefixLength = 8

// GenerateKey extends the unique name. position must have committed. clusterID is empty if it is not known yet.
func GenerateKey(name, clusterID string, position uint64) string {
	if len(clusterID) < clusterPrefixLength {
		return strings.Clone(name)
	}
	var buffer [64]byte
	key := append(append(append(buffer[:0], name...), '@'), clusterID[:clusterPrefixLength]...)
	return string(strconv.AppendUint(append(key, ':'), position, 10))
}

// ParseGeneratedKey returns the position in a key that was generated for clusterID, or else 0 and false.
func ParseGeneratedKey(key, clusterID string) (position uint64, isGenerated bool) {
	index := strings.LastIndexByte(key, '@')
	if index < 0 {
		return 0, false
	}
	prefix, digits, _ := strings.Cut(key[index+1:], ":")
	if len(prefix) != clusterPrefixLength || !strings.HasPrefix(clusterID, prefix) {
		return 0, false
	}
	position, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, false
	}
	return position, true
}

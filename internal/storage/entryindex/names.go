package entryindex

import (
	"cmp"
	"encoding/binary"
	"math/bits"
)

// compareNames orders by Low first, which is uniform within a partition.
func compareNames(left, right Fingerprint) int {
	if left.Low != right.Low {
		return cmp.Compare(left.Low, right.Low)
	}
	return cmp.Compare(left.High, right.High)
}

func loadName(data []byte) Fingerprint {
	_ = data[15]
	return Fingerprint{Low: binary.LittleEndian.Uint64(data), High: binary.LittleEndian.Uint64(data[8:])}
}

func storeName(data []byte, name Fingerprint) {
	_ = data[15]
	binary.LittleEndian.PutUint64(data, name.Low)
	binary.LittleEndian.PutUint64(data[8:], name.High)
}

// The domains of permuteName are odd, and otherwise arbitrary.
const (
	domainTag      = 0x9e3779b97f4a7c15
	domainType     = 0xc2b2ae3d27d4eb4f
	domainPosition = 0xd6e8feb86659fd93
)

// permuteName is a Feistel network, and so maps distinct names of a domain to distinct results.
func permuteName(name Fingerprint, domain uint64) Fingerprint {
	for range 3 {
		high, low := bits.Mul64(name.Low^domain, domain)
		name.Low, name.High = name.High^high^low, name.Low
	}
	return name
}

func addNames(left, right Fingerprint) Fingerprint {
	return Fingerprint{High: left.High + right.High, Low: left.Low + right.Low}
}

func sumTypeNames(types []Fingerprint) (sum Fingerprint) {
	for _, eventType := range types {
		sum = addNames(sum, permuteName(eventType, domainType))
	}
	return sum
}

// computeQueryName names the set of tags and types of query, with after in place of its own. The
// elements are distinct keyed hashes, so two sums collide no more often than two fingerprints.
func computeQueryName(query *Query, after uint64) Fingerprint {
	name := sumTypeNames(query.Types)
	for _, tag := range query.Tags {
		name = addNames(name, permuteName(tag, domainTag))
	}
	if after != 0 {
		name = addNames(name, computePositionName(after))
	}
	return name
}

func computePositionName(position uint64) Fingerprint {
	return permuteName(Fingerprint{Low: position}, domainPosition)
}

package protocol

import (
	"cmp"
	"slices"
)

// TokenBinding is the namespace of a token's secret. A client cannot tell that two nodes give its secret
// different namespaces, so its resend of a committed key would commit again.
type TokenBinding struct {
	// Digest is the first 8 bytes of the SHA-256 of the secret. A collision can only refuse a token.
	Digest uint64
	// Namespace is empty for a token without one.
	Namespace string
}

// TokenBindings is sorted by Digest, has each digest once, and is immutable. Cluster versions below 7 have none.
type TokenBindings []TokenBinding

// FindNamespace returns the namespace to which digest is bound.
func (b TokenBindings) FindNamespace(digest uint64) (namespace string, isBound bool) {
	index, isBound := slices.BinarySearchFunc(b, digest, func(binding TokenBinding, digest uint64) int { return cmp.Compare(binding.Digest, digest) })
	if !isBound {
		return "", false
	}
	return b[index].Namespace, true
}

// ListUnbound returns the elements of others whose digests b lacks.
func (b TokenBindings) ListUnbound(others TokenBindings) (unbound TokenBindings) {
	for _, binding := range others {
		if _, isBound := b.FindNamespace(binding.Digest); !isBound {
			unbound = append(unbound, binding)
		}
	}
	return unbound
}

// AddBindings returns the union of b and added, which may be in any order. The first binding of a digest stays.
func (b TokenBindings) AddBindings(added []TokenBinding) TokenBindings {
	if len(added) == 0 {
		return b
	}
	union := slices.Concat(b, added)
	slices.SortStableFunc(union, func(x, y TokenBinding) int { return cmp.Compare(x.Digest, y.Digest) })
	return slices.CompactFunc(union, func(x, y TokenBinding) bool { return x.Digest == y.Digest })
}

// Code implements Codable.
func (b *TokenBindings) Code(c *Codec) {
	if c.GetVersion() >= ClusterVersion7 {
		CodeSlice(c, b, func(binding *TokenBinding, c *Codec) {
			c.Fixed64(&binding.Digest)
			CodeString(c, &binding.Namespace)
		})
	}
}

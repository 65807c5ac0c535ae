package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

type nameKind uint8

const (
	typeName nameKind = iota
	tagName
)

// fingerprinter hashes the names of one request into a shared buffer. It
// remembers the first names, because a condition usually repeats those of the events.
type fingerprinter struct {
	hasher     protocol.Hasher
	buffer     []protocol.Fingerprint
	known      [4]knownName
	knownCount int
}

type knownName struct {
	name string
	kind nameKind
	// fingerprint points into a buffer, so it also serves as a list of one name.
	fingerprint *[1]protocol.Fingerprint
}

func (f *fingerprinter) findKnown(name string, kind nameKind) *[1]protocol.Fingerprint {
	for index := range f.knownCount {
		if known := &f.known[index]; known.kind == kind && known.name == name {
			return known.fingerprint
		}
	}
	return nil
}

// hashNames returns the distinct fingerprints of names, in the caller's order.
func (f *fingerprinter) hashNames(kind nameKind, names ...string) []protocol.Fingerprint {
	switch len(names) {
	case 0:
		return nil
	case 1:
		if known := f.findKnown(names[0], kind); known != nil {
			return known[:]
		}
	}
	if cap(f.buffer)-len(f.buffer) < len(names) {
		f.buffer = make([]protocol.Fingerprint, 0, max(len(names), 2*cap(f.buffer), 8))
	}
	start := len(f.buffer)
	for _, name := range names {
		f.addName(name, kind, start)
	}
	return slices.Clip(f.buffer[start:])
}

// addName appends the fingerprint of name, unless the buffer has it from index start on.
func (f *fingerprinter) addName(name string, kind nameKind, start int) {
	var fingerprint protocol.Fingerprint
	known := f.findKnown(name, kind)
	switch {
	case known != nil:
		fingerprint = known[0]
	case kind == tagName:
		fingerprint = f.hasher.HashTag(name)
	default:
		fingerprint = f.hasher.HashType(name)
	}
	if slices.Contains(f.buffer[start:], fingerprint) {
		return
	}
	f.buffer = append(f.buffer, fingerprint)
	if known == nil && f.knownCount < len(f.known) {
		f.known[f.knownCount] = knownName{name, kind, (*[1]protocol.Fingerprint)(f.buffer[len(f.buffer)-1:])}
		f.knownCount++
	}
}

func (f *fingerprinter) hashItem(item dcb.QueryItem) protocol.Item {
	return protocol.Item{Types: f.hashNames(typeName, item.Types...), Tags: f.hashNames(tagName, item.Tags...)}
}

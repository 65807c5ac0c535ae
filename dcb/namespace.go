package dcb

import "strings"

// NamespaceMarker, the namespace and a slash precede the stored idempotency keys and checkpoint tags of a token with a namespace.
const NamespaceMarker = "tagstore.ns:"

// CountNamespaceBytes returns the part of GetSize that a namespace has added.
// The sixth release did not count it toward MaxAppendTotalBytes, so the copy of an append does not either.
func (e *Event) CountNamespaceBytes() (byteCount int) {
	if e.Type != CheckpointType {
		return 0
	}
	for _, tag := range e.Tags {
		rest, hasMarker := strings.CutPrefix(tag, NamespaceMarker)
		if length := strings.IndexByte(rest, '/'); hasMarker && 0 < length && length <= MaxNamespaceBytes {
			byteCount += len(NamespaceMarker) + length + len("/")
		}
	}
	return byteCount
}

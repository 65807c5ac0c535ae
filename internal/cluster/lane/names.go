package lane

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// fingerprinter hashes names into a column. It remembers the latest type, which the rows
// of a batch usually share, and the first tags of a row, which its guards usually repeat.
type fingerprinter struct {
	hasher protocol.Hasher
	column []protocol.Fingerprint
	// typeName is a copy, and typeList has its fingerprint unless it is nil.
	typeName []byte
	typeList []protocol.Fingerprint
	// tags alias the current request.
	tags     [6]knownTag
	tagCount int
	// sortedNames is only kept for its memory.
	sortedNames []string
}

type knownTag struct {
	name        string
	fingerprint protocol.Fingerprint
}

// startColumn invalidates all earlier results.
func (f *fingerprinter) startColumn(hasher protocol.Hasher) {
	f.hasher, f.column, f.typeList = hasher, f.column[:0], nil
}

func (f *fingerprinter) forgetTags() { f.tagCount = 0 }

// hashType returns a list of one fingerprint.
func (f *fingerprinter) hashType(name string) []protocol.Fingerprint {
	if f.typeList == nil || string(f.typeName) != name {
		f.column = append(f.column, f.hasher.HashType(name))
		f.typeName, f.typeList = append(f.typeName[:0], name...), f.column[len(f.column)-1:]
	}
	return f.typeList[:1:1]
}

func (f *fingerprinter) hashTag(name string) protocol.Fingerprint {
	for index := range f.tags[:f.tagCount] {
		if known := &f.tags[index]; known.name == name {
			return known.fingerprint
		}
	}
	fingerprint := f.hasher.HashTag(name)
	if f.tagCount < len(f.tags) {
		f.tags[f.tagCount] = knownTag{name, fingerprint}
		f.tagCount++
	}
	return fingerprint
}

// addDistinct appends name, unless the column has it from index start on.
func (f *fingerprinter) addDistinct(name protocol.Fingerprint, start int) {
	if !slices.Contains(f.column[start:], name) {
		f.column = append(f.column, name)
	}
}

// hashTags returns the distinct fingerprints of names, in the caller's order.
func (f *fingerprinter) hashTags(names []string) []protocol.Fingerprint {
	start := len(f.column)
	for _, name := range names {
		f.addDistinct(f.hashTag(name), start)
	}
	return slices.Clip(f.column[start:])
}

// hashEventTags is hashTags in the order of an encoded event, from which a node derives the tags of a logged block.
func (f *fingerprinter) hashEventTags(names []string) []protocol.Fingerprint {
	f.sortedNames = append(f.sortedNames[:0], names...)
	slices.Sort(f.sortedNames)
	defer clear(f.sortedNames)
	return f.hashTags(f.sortedNames)
}

func (f *fingerprinter) hashItem(item dcb.QueryItem) protocol.Item {
	if len(item.Types) == 1 {
		return protocol.Item{Types: f.hashType(item.Types[0]), Tags: f.hashTags(item.Tags)}
	}
	start := len(f.column)
	for _, name := range item.Types {
		f.addDistinct(f.hasher.HashType(name), start)
	}
	types := slices.Clip(f.column[start:])
	return protocol.Item{Types: types, Tags: f.hashTags(item.Tags)}
}

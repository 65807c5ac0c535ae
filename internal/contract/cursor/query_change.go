package cursor

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// QueryChange finds the events that a subscriber would skip because some of its marks were written for other queries.
type QueryChange struct {
	// Reads return every such event, and may return others.
	Reads []dcb.ReadRequest

	start *Resumption
	// unconditional holds the marks and origins that hold for the subscriber's query.
	unconditional *Resumption
	earlier       []earlierQuery
}

// earlierQuery holds the marks with one signature.
type earlierQuery struct {
	query signedQuery
	marks *Resumption
}

// ApplyQuery signs the subscriber's own marks with query, which is valid. They are true only if the result finds no skipped event.
func (r *Resumption) ApplyQuery(query dcb.Query) *QueryChange {
	var origins, current []Mark
	var signatures []Signature
	r.Query = SignQuery(query)
	for _, mark := range r.given {
		origins = append(origins, Mark{Position: mark.getOrigin(), Member: mark.Member})
		if mark.Query == "" || mark.Query == r.Query {
			current = append(current, mark)
		} else if !slices.Contains(signatures, mark.Query) {
			signatures = append(signatures, mark.Query)
		}
	}
	r.Origin = mergeMarks(origins, r.member).Start
	change := &QueryChange{start: r, unconditional: mergeMarks(append(current, origins...), r.member)}
	for _, signature := range signatures {
		marks := slices.DeleteFunc(slices.Clone(r.given), func(mark Mark) bool { return mark.Query != signature })
		earlier := earlierQuery{query: signature.decodeQuery(query), marks: mergeMarks(marks, r.member)}
		change.earlier = append(change.earlier, earlier)
		after, through := change.unconditional.Start, max(earlier.marks.Start, earlier.marks.end)
		if added, exists := earlier.query.subtractFrom(query); exists && after < through {
			change.Reads = append(change.Reads, dcb.ReadRequest{Query: added, Group: r.member, After: after, Before: through + 1})
		}
	}
	return change
}

// IsSkipped reports whether the subscriber would omit event, which one of Reads has returned, although no mark covers it.
func (c *QueryChange) IsSkipped(event dcb.SequencedEvent) bool {
	if !c.start.isDelivered(event) || c.unconditional.isDelivered(event) {
		return false
	}
	tagHashes := hashNames(event.Tags, tagFlag)
	return !slices.ContainsFunc(c.earlier, func(earlier earlierQuery) bool {
		return earlier.marks.isDelivered(event) && earlier.query.matchesEvent(&event.Event, tagHashes)
	})
}

package gateway

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The first exactSampleCount commits of a period are all counted; after
	// that, one in samplingStride is.
	exactSampleCount = 256
	samplingStride   = 61
	maxSampledTags   = 4096
	hotTagCount      = 10
)

// hotTagSampler estimates the most frequently appended tags, for operators.
type hotTagSampler struct {
	commitCount int
	counts      map[string]*int
	published   []dcb.HotTag
}

// recordCommit samples the tags of one event of a committed append.
func (s *hotTagSampler) recordCommit(events []dcb.Event) {
	s.commitCount++
	weight := 1
	if s.commitCount > exactSampleCount {
		if s.commitCount%samplingStride != 0 {
			return
		}
		weight = samplingStride
	}
	if s.counts == nil {
		s.counts = map[string]*int{}
	}
	for _, tag := range events[s.commitCount%len(events)].Tags {
		if count := s.counts[tag]; count != nil {
			*count += weight
		} else if len(s.counts) < maxSampledTags {
			// The tag may alias a large request buffer.
			s.counts[strings.Clone(tag)] = new(weight)
		}
	}
}

// publishRates ends a sampling period that lasted for elapsed.
func (s *hotTagSampler) publishRates(elapsed time.Duration) {
	tags := make([]dcb.HotTag, 0, len(s.counts))
	for tag, count := range s.counts {
		tags = append(tags, dcb.HotTag{Tag: tag, AppendsPerSecond: float64(*count) / elapsed.Seconds()})
	}
	slices.SortFunc(tags, func(a, b dcb.HotTag) int {
		return cmp.Or(cmp.Compare(b.AppendsPerSecond, a.AppendsPerSecond), cmp.Compare(a.Tag, b.Tag))
	})
	*s = hotTagSampler{published: tags[:min(len(tags), hotTagCount)]}
}

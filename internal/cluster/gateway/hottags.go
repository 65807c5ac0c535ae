package gateway

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// The first minSampleCount commits of a period are sampled, and after that one in samplingStride.
	minSampleCount = 64
	samplingStride = 61
	maxSampledTags = 4096
	candidateCount = 32
	hotTagCount    = 10
)

// hotTagSampler finds the most frequently appended tags, for operators. Samples
// only choose the candidates of the next period, whose appends are counted exactly.
type hotTagSampler struct {
	commitCount         int
	candidates, sampled map[string]*tagCounter
	published           []dcb.HotTag
}

type tagCounter struct {
	tag string
	// lastCommit is the commitCount of the last append that appendCount includes.
	appendCount, lastCommit int
}

func (s *hotTagSampler) recordCommit(events []dcb.Event) {
	s.commitCount++
	isSampled := s.sampled != nil && (s.commitCount <= minSampleCount || s.commitCount%samplingStride == 0)
	for i := range events {
		for _, tag := range events[i].Tags {
			counter := s.candidates[tag]
			if counter == nil && isSampled {
				if counter = s.sampled[tag]; counter == nil && len(s.sampled) < maxSampledTags {
					// The tag may alias a large request buffer.
					counter = &tagCounter{tag: strings.Clone(tag)}
					s.sampled[counter.tag] = counter
				}
			}
			if counter != nil && counter.lastCommit != s.commitCount {
				counter.appendCount, counter.lastCommit = counter.appendCount+1, s.commitCount
			}
		}
	}
}

// publishRates ends a period that lasted for elapsed. The published tags stay candidates.
func (s *hotTagSampler) publishRates(elapsed time.Duration) {
	kept := slices.DeleteFunc(selectMostFrequent(s.candidates, hotTagCount), func(counter *tagCounter) bool { return counter.appendCount == 0 })
	added := selectMostFrequent(s.sampled, candidateCount-len(kept))
	*s = hotTagSampler{candidates: map[string]*tagCounter{}, sampled: map[string]*tagCounter{}}
	for _, counter := range kept {
		s.published = append(s.published, dcb.HotTag{Tag: counter.tag, AppendsPerSecond: float64(counter.appendCount) / elapsed.Seconds()})
	}
	for _, counter := range slices.Concat(kept, added) {
		s.candidates[counter.tag] = &tagCounter{tag: counter.tag}
	}
}

func selectMostFrequent(counters map[string]*tagCounter, count int) []*tagCounter {
	return slices.SortedFunc(maps.Values(counters), func(a, b *tagCounter) int {
		return cmp.Or(cmp.Compare(b.appendCount, a.appendCount), cmp.Compare(a.lastCommit, b.lastCommit), cmp.Compare(a.tag, b.tag))
	})[:min(len(counters), count)]
}

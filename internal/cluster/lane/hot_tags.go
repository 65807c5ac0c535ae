package lane

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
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
	candidates, sampled map[uint64]*tagCounter
	published           []dcb.HotTag
}

type tagCounter struct {
	tag  string
	hash uint64
	// lastCommit is the commitCount of the last append that appendCount includes.
	appendCount, lastCommit int
}

// recordCommit decodes the events of r only for a sample.
func (s *hotTagSampler) recordCommit(r *row) {
	s.commitCount++
	for index := range r.commit.Events {
		for _, tag := range r.commit.Events[index].Tags {
			s.candidates[tag.Low].countCommit(s.commitCount)
		}
	}
	if s.sampled == nil || s.commitCount > minSampleCount && s.commitCount%samplingStride != 0 {
		return
	}
	_, offset := binary.Uvarint(r.events)
	for range r.commit.Events {
		var encoded protocol.EncodedEvent
		encoded, offset = r.readEvent(offset)
		event, _ := encoded.Decode() // The lane has encoded it.
		for _, tag := range event.Tags {
			hash := r.batch.identity.hasher.HashTag(tag).Low
			if s.candidates[hash] == nil && s.sampled[hash] == nil && len(s.sampled) < maxSampledTags {
				// The tag aliases the batch.
				s.sampled[hash] = &tagCounter{tag: strings.Clone(tag), hash: hash}
			}
			s.sampled[hash].countCommit(s.commitCount)
		}
	}
}

// countCommit accepts a nil counter.
func (c *tagCounter) countCommit(commitCount int) {
	if c != nil && c.lastCommit != commitCount {
		c.appendCount, c.lastCommit = c.appendCount+1, commitCount
	}
}

// publishRates ends a period that lasted for elapsed. The published tags stay candidates.
func (s *hotTagSampler) publishRates(elapsed time.Duration) {
	kept := slices.DeleteFunc(selectMostFrequent(s.candidates, hotTagCount), func(counter *tagCounter) bool { return counter.appendCount == 0 })
	added := selectMostFrequent(s.sampled, candidateCount-len(kept))
	*s = hotTagSampler{candidates: map[uint64]*tagCounter{}, sampled: map[uint64]*tagCounter{}}
	for _, counter := range kept {
		s.published = append(s.published, dcb.HotTag{Tag: counter.tag, AppendsPerSecond: float64(counter.appendCount) / elapsed.Seconds()})
	}
	for _, counter := range slices.Concat(kept, added) {
		s.candidates[counter.hash] = &tagCounter{tag: counter.tag, hash: counter.hash}
	}
}

func selectMostFrequent(counters map[uint64]*tagCounter, count int) []*tagCounter {
	return slices.SortedFunc(maps.Values(counters), func(a, b *tagCounter) int {
		return cmp.Or(cmp.Compare(b.appendCount, a.appendCount), cmp.Compare(a.lastCommit, b.lastCommit), cmp.Compare(a.tag, b.tag))
	})[:min(len(counters), count)]
}

package api

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	wordPositionCount = 64
	positionWordBytes = 16
)

// positionWord has a bit for each position from index * wordPositionCount on.
type positionWord struct{ index, bits uint64 }

// positionSet is a sparse bitmap of bounded size, whose positions are added in ascending order.
type positionSet struct {
	maxWordCount int
	words        []positionWord
}

// addPosition returns false if the set is full.
func (s *positionSet) addPosition(position uint64) bool {
	if index := position / wordPositionCount; len(s.words) == 0 || s.words[len(s.words)-1].index != index {
		if len(s.words) == s.maxWordCount {
			return false
		}
		s.words = append(s.words, positionWord{index: index})
	}
	s.words[len(s.words)-1].bits |= 1 << (position % wordPositionCount)
	return true
}

func (s *positionSet) findWord(position uint64) (int, bool) {
	return slices.BinarySearchFunc(s.words, position/wordPositionCount, func(word positionWord, index uint64) int { return cmp.Compare(word.index, index) })
}

func (s *positionSet) removePosition(position uint64) {
	if index, exists := s.findWord(position); exists {
		s.words[index].bits &^= 1 << (position % wordPositionCount)
	}
}

func (s *positionSet) containsPosition(position uint64) bool {
	index, exists := s.findWord(position)
	return exists && s.words[index].bits&(1<<(position%wordPositionCount)) != 0
}

func (s *positionSet) measurePositions() (count, first, last uint64) {
	for _, word := range s.words {
		if start := word.index * wordPositionCount; word.bits != 0 {
			count += uint64(bits.OnesCount64(word.bits))
			first, last = cmp.Or(first, start+uint64(bits.TrailingZeros64(word.bits))), start+uint64(bits.Len64(word.bits))-1
		}
	}
	return count, first, last
}

package sequencer

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// sequenceSetWords lets a lease remember its latest 262,144 sequences.
const sequenceSetWords = 1 << 12

// sequenceSet is a bitmap of recent sequences. It forgets old ones, but never
// contains a sequence that was not added.
type sequenceSet []sequenceWord

// sequenceWord holds sequences 64*number to 64*number+63.
type sequenceWord struct{ number, bits uint64 }

func (s *sequenceSet) addSequence(sequence uint64) {
	if *s == nil {
		*s = make(sequenceSet, sequenceSetWords)
	}
	word := &(*s)[sequence/64%sequenceSetWords]
	if word.number != sequence/64 {
		*word = sequenceWord{number: sequence / 64}
	}
	word.bits |= 1 << (sequence % 64)
}

// addCommits adds the sequences of commits, which follow sequence, and returns the last.
func (s *sequenceSet) addCommits(sequence uint64, commits []protocol.PackedCommit) uint64 {
	for index := range commits {
		sequence += commits[index].GetSequenceDifference()
		s.addSequence(sequence)
	}
	return sequence
}

func (s sequenceSet) containsAll(sequences []uint64) bool {
	for _, sequence := range sequences {
		if s == nil {
			return false
		}
		if word := s[sequence/64%sequenceSetWords]; word.number != sequence/64 || word.bits&(1<<(sequence%64)) == 0 {
			return false
		}
	}
	return true
}

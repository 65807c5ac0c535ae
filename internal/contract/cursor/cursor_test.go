package cursor

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestStoredTextRemainsReadable(t *testing.T) {
	const text = "7@ab,9@ab.1.4.c2hvdzo"
	parsed, err := Parse(" 7@ab\r\n,9@ab.1.4.c2hvdzo\n")
	require.NoError(t, err)
	marks := []Mark{{Position: 7}, {Position: 9, Member: &dcb.Group{TagPrefix: "show:", MemberCount: 4, MemberIndex: 1}}}
	require.Equal(t, Cursor{"ab", marks, []Bound{{"the cursor", 9, "ab"}}}, parsed)
	require.Equal(t, text, parsed.String())
}

func TestMalformedCursorsAreRefused(t *testing.T) {
	var distinctMarks strings.Builder
	for position := 10; distinctMarks.Len() <= maxCursorBytes; position++ {
		fmt.Fprintf(&distinctMarks, "%d@ab,", position)
	}
	oversized := distinctMarks.String()
	for _, text := range []string{
		"", "7", "-1@ab", "7@ab,", "7@ab,8", "7@ab.1", "7@ab.4.4.YQ", "7@ab.0.257.YQ", "7@ab.0.1.", "7@ab.0.1.*",
		oversized + "7@ab", "7@ab~", "7@ab~~0-7", "7@ab~AAAAAAAA", "7@ab~AAAA~0-7", "7@ab~AAAAAAAA~8-7", "7@ab~AAAAAAAA~7",
	} {
		_, err := Parse(text)
		require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), "%.40q", text)
	}
}

func TestMarkIsAcceptedOnlyIfItCoversTheMember(t *testing.T) {
	marks := []Mark{{Position: 5, Member: &dcb.Group{TagPrefix: "a", MemberCount: 2, MemberIndex: 1}}}
	for member, expected := range map[*dcb.Group]bool{
		{TagPrefix: "a", MemberCount: 2, MemberIndex: 1}: true,
		{TagPrefix: "a", MemberCount: 4, MemberIndex: 3}: true,
		{TagPrefix: "a", MemberCount: 2, MemberIndex: 0}: false,
		{TagPrefix: "a", MemberCount: 3, MemberIndex: 1}: false,
		{TagPrefix: "b", MemberCount: 2, MemberIndex: 1}: false,
		nil: false,
	} {
		_, err := Resume(marks, member)
		require.Equal(t, expected, err == nil, "%+v: %v", member, err)
	}
}

// Each generation has another division, and its members stop at random positions, also before they pass their predecessors.
func TestChangingGroupsReceiveEachEventOnce(t *testing.T) {
	const eventCount, generationCount = 300, 5
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		events := make([]dcb.SequencedEvent, eventCount)
		for index := range events {
			tags := []string{fmt.Sprint("a", random.IntN(50)), fmt.Sprint("b", random.IntN(50))}
			events[index] = dcb.SequencedEvent{Position: uint64(index + 1), Event: dcb.Event{Tags: tags[:random.IntN(3)]}}
		}
		deliveryCounts, cursors := make([]int, eventCount), []string{"0@c"}
		for generation := range generationCount {
			previous, err := Parse(strings.Join(cursors, ","))
			require.NoError(t, err)
			division := dcb.Group{TagPrefix: []string{"a", "b"}[random.IntN(2)], MemberCount: 1 + random.Uint32N(6)}
			cursors = nil
			for division.MemberIndex = range division.MemberCount {
				member := new(division)
				if division.MemberCount == 1 {
					member = nil
				}
				start, err := Resume(previous.Marks, member)
				require.NoError(t, err)
				update := dcb.Update{Position: eventCount}
				if generation < generationCount-1 {
					update.Position = min(start.Start+random.Uint64N(eventCount/2), eventCount)
				}
				for _, event := range events[start.Start:update.Position] {
					if member.Includes(event.Tags) {
						update.Events = append(update.Events, event)
					}
				}
				update = start.CompleteUpdate(update, "c")
				for _, event := range update.Events {
					deliveryCounts[event.Position-1]++
				}
				cursors = append(cursors, update.Cursor)
			}
		}
		for index, count := range deliveryCounts {
			require.Equal(t, 1, count, "seed %d, position %d", seed, index+1)
		}
	}
}

package dcb_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// The expected values are from Python's zlib.crc32. A change would invalidate stored cursors.
func TestMemberOfAnEventIsStable(t *testing.T) {
	group := &dcb.Group{TagPrefix: "show:", MemberCount: 100}
	for expected, tags := range map[uint32][]string{
		31: {"show:1"},
		30: {"customer:1", "show:9", "show:10", "seat:1", "show:2"},
		93: {"show:é"},
		81: {"customer:1", "Show:1", "show"},
		0:  nil,
	} {
		require.Equal(t, expected, group.FindMember(tags), tags)
	}
}

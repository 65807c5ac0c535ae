package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestResultsOfLongReadsAvoidTheControlConnection(t *testing.T) {
	for isLongRead, expected := range map[bool]trafficClass{false: classControl, true: classPayload} {
		class, _ := classifyMessage(&protocol.EventReply{IsLongRead: isLongRead})
		require.Equal(t, expected, class)
	}
}

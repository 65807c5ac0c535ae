package breadth

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/plain"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestEveryRowRunsOnARealStore(t *testing.T) {
	suite, err := NewSuite(Options{Rows: regexp.MustCompile(""), RowDuration: time.Millisecond, EventCount: 1001, SubscriberCount: 40})
	require.NoError(t, err)
	var table strings.Builder
	require.NoError(t, suite.Run(t.Context(), client.Config{Endpoints: tagstoretest.Start(t).Client.Gateways()}, &table))
	for _, r := range suite.rows {
		require.Contains(t, table.String(), "\n| "+r.name+" | ")
	}
}

func TestWrongReadsAreDetected(t *testing.T) {
	d := &dataset{payloads: [][]byte{nil, nil, []byte("data")}, indexes: []int{0, 1, 2}}
	for message, positions := range map[string][]uint64{
		"unexpected position 3": {1, 3}, "unexpected position 1": {1, 1}, "returned 2 events": {1, 2}, "position 3 differs": {1, 2, 3},
	} {
		_, err := d.checkRead([]uint64{1, 2, 3}, func(visit plain.EventVisitor) error {
			var events []dcb.SequencedEvent
			for _, position := range positions {
				events = append(events, dcb.SequencedEvent{Position: position})
			}
			return plain.VisitEvents(events, visit)
		})
		require.ErrorContains(t, err, message)
	}
}

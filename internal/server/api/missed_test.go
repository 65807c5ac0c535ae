package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestMissedPageDoesNotEndBeforeAPositionInsideAnAppend(t *testing.T) {
	const after = 50
	buildPage := func() dcb.ReadPage {
		page := dcb.ReadPage{Position: after + 100, Head: 200, PartialEventCount: 100}
		for index := range page.PartialEventCount {
			page.Events = append(page.Events, dcb.SequencedEvent{
				Event: dcb.Event{Type: strings.Repeat("t", dcb.MaxNameBytes)}, Position: after + 1 + uint64(index), IndexInAppend: after + uint32(index),
			})
		}
		return page
	}
	truncated := buildPage()
	truncateMissedEvents(&truncated, after)
	attached := dcb.ConvertError(attachMissedEvents(&dcb.Error{Code: dcb.CodeConflict}, &dcb.ReadRequest{After: after}, buildPage(), nil)).Missed
	for _, page := range []*dcb.ReadPage{&truncated, attached} {
		require.Empty(t, page.Events)
		require.EqualValues(t, after, page.Position)
		require.True(t, page.HasMore)
	}
}

package paging_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/paging"
)

// Each offset puts the end of the first range at another event of two large appends. They end the read, whose last page holds back nothing.
func TestPageHasAtMostOneLargeAppend(t *testing.T) {
	const firstRangeEnd, appendEventCount = 4096, 8
	data := make([]byte, 1<<20)
	for offset := range uint64(appendEventCount) {
		largeAfter := firstRangeEnd - 1 - offset
		head := largeAfter + 2*appendEventCount
		events := make([]dcb.SequencedEvent, head)
		for index := range head {
			if events[index].Position = index + 1; index >= largeAfter {
				events[index].Data, events[index].IndexInAppend = data, uint32(index-largeAfter)%appendEventCount
			}
		}
		readPage := func(request *dcb.ReadRequest) (dcb.ReadPage, error) {
			last := min(head, request.Before-1)
			page, byteCount := dcb.ReadPage{Position: request.After, Head: head}, 0
			for ; page.Position < last && (byteCount < 4<<20 || events[page.Position].IndexInAppend > 0); page.Position++ {
				page.Events, byteCount = append(page.Events, events[page.Position]), byteCount+len(events[page.Position].Data)
			}
			page.HasMore = page.Position < last
			return page, nil
		}
		var position uint64
		for page, err := range new(paging.Reader).IteratePages(dcb.ReadRequest{Head: head}, paging.Source{ReadPage: readPage}) {
			require.NoError(t, err)
			byteCount := 0
			for _, event := range page.Events {
				position, byteCount = position+1, byteCount+len(event.Data)
				require.Equal(t, position, event.Position)
			}
			require.Equal(t, position, page.Position)
			require.True(t, position == head || events[position].IndexInAppend == 0, "the page ends inside an append")
			require.Less(t, byteCount, 2*appendEventCount*len(data), "offset %d", offset)
		}
		require.Equal(t, head, position)
	}
}

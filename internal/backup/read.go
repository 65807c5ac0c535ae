package backup

import (
	"context"
	"fmt"

	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// readWindowBytes bounds the decoded pages that are read ahead.
const readWindowBytes = 32 << 20

// readAppends passes the appends in (after, through] to visit, in order and in non-empty pages.
// Both positions must end an append. It fails unless every position is delivered exactly once.
func (s *Store) readAppends(ctx context.Context, after, through uint64, visit func([]*storedAppend) error) error {
	reader := transfer.RangeReader{ReadPage: s.readReservedPage}
	reader.GetNextRange = func(_ context.Context, position uint64) (uint64, uint64, error) { return position, through, nil }
	position := after
	err := reader.ReadAppends(ctx, transfer.NewWindow(memory.NewFixedShare(readWindowBytes), readWindowBytes), after, func(page []*storedAppend) error {
		if err := transfer.AdvancePosition(&position, page); err != nil {
			return err
		}
		s.reportProgress(position-after, through-after)
		return visit(page)
	})
	if err == nil && position != through {
		return fmt.Errorf("the appends end at position %d; expected %d", position, through)
	}
	return err
}

func (s *Store) readPage(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
	return s.readReservedPage(ctx, after, through, func(int64) bool { return true })
}

// readReservedPage implements transfer.RangeReader.ReadPage.
func (s *Store) readReservedPage(ctx context.Context, after, through uint64, reserve func(decodedBytes int64) bool) (page *tagstorev1.ReadAppendsResponse, err error) {
	err = s.retryOnConnections(ctx, func(ctx context.Context, connection grpc.ClientConnInterface, _ func()) (err error) {
		page, _, err = transfer.ReceivePage(ctx, connection, &tagstorev1.ReadAppendsRequest{After: after, Through: through}, reserve, 0)
		return err
	})
	return page, err
}

func (s *Store) readAppendAt(ctx context.Context, position uint64) (*storedAppend, error) {
	return transfer.PageReader(s.readPage).ReadAppendAt(ctx, position)
}

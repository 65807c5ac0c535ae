package backup

import (
	"context"

	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const maxPrefetchedRanges = 8

// readAppends passes the appends in (after, through] to visit, in order and in non-empty pages. Both positions must end an append.
func (s *Store) readAppends(ctx context.Context, after, through uint64, visit func([]*storedAppend) error) error {
	reader := transfer.RangeReader{ReadPage: s.readPage, MaxRangeCount: maxPrefetchedRanges, GetEnd: func(context.Context, uint64) (uint64, error) { return through, nil }}
	return reader.ReadAppends(ctx, after, func(page []*storedAppend) error {
		s.reportProgress(page[len(page)-1].GetLastPosition()-after, through-after)
		return visit(page)
	})
}

func (s *Store) readPage(ctx context.Context, after, through uint64) (page *tagstorev1.ReadAppendsResponse, err error) {
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) (err error) {
		page, err = service.ReadAppends(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: through})
		return err
	})
	return page, err
}

func (s *Store) readAppendAt(ctx context.Context, position uint64) (*storedAppend, error) {
	return transfer.PageReader(s.readPage).ReadAppendAt(ctx, position)
}

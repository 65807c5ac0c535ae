package backup

import (
	"cmp"
	"context"
	"fmt"

	"github.com/wildgate/tagstore/dcb"
)

const restoreAdvice = "restore into an empty cluster"

// RestoreBackup commits the appends of the backup in path that end at or before
// through, or all of them if through is 0. The store must hold a prefix of the
// backup, which may be empty.
func (s *Store) RestoreBackup(ctx context.Context, path string, through uint64) (Summary, error) {
	d, err := openBackup(path, through)
	if err != nil {
		return Summary{}, err
	}
	through = cmp.Or(through, d.Position)
	head, err := s.Client.Head(ctx)
	if err != nil {
		return Summary{}, err
	}
	if head > through {
		return Summary{}, fmt.Errorf("the store has %d events, more than the %d to restore; %s", head, through, restoreAdvice)
	}
	if err := s.compareHistory(ctx, d, head, restoreAdvice); err != nil {
		return Summary{}, err
	}
	if err := d.verifyChecksums(ctx, head, through); err != nil {
		return Summary{}, fmt.Errorf("%w; nothing was restored", err)
	}
	summary, err := s.writeAppends(ctx, through-head, func(emit func(*storedAppend) error) error {
		return d.readAppends(head, through, func(stored *storedAppend) error {
			if stored.GetLastPosition() > through {
				return nil
			}
			return emit(stored)
		})
	})
	summary.SkippedCount += head
	summary.Position = summary.SkippedCount + summary.EventCount
	if dcb.GetCode(err) == dcb.CodeConflict {
		return summary, fmt.Errorf("another client appended at position %d; stop all writers and %s", summary.Position+1, restoreAdvice)
	}
	return summary, err
}

package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

// Each key check in flight counts as at least minKeyCheckBytes of maxUnacknowledgedBytes.
const minKeyCheckBytes = 4 << 10

// keyUses holds the first use of each idempotency key of a file, by the key's digest.
type keyUses map[[16]byte]keyUse

type keyUse struct {
	lineNumber int
	recordHash uint64
}

// addAppend refuses a key that the store would refuse because of an earlier
// line. An exact repetition is a duplicate, unless it has a position of its own.
func (u keyUses) addAppend(lineNumber int, stored *storedAppend, record []byte) error {
	if stored.IdempotencyKey == "" {
		return nil
	}
	digest := sha256.Sum256([]byte(stored.IdempotencyKey))
	use := keyUse{lineNumber: lineNumber, recordHash: xxhash.Sum64(slices.Concat(record, stored.Result)) ^ stored.CommandHash}
	switch first, exists := u[[16]byte(digest[:])]; {
	case !exists:
		u[[16]byte(digest[:])] = use
	case first.recordHash != use.recordHash || stored.Position != 0:
		return fmt.Errorf("line %d: idempotencyKey %q belongs to another append at line %d; the lines of one append must be consecutive",
			lineNumber, stored.IdempotencyKey, first.lineNumber)
	}
	return nil
}

// checkStoredKeys fails if the store has a key of the file for another append.
//
// It sends each append with a limit that cannot hold: a minimum quantity for a
// random tag. The store tests the key first, and a refusal leaves it unused.
func (s *Store) checkStoredKeys(ctx context.Context, plan *importPlan) error {
	head, err := s.Client.Head(ctx)
	if err != nil || head == 0 || !plan.hasKeys {
		return err
	}
	limits := []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{"import:" + rand.Text()}}, After: head, MinQuantity: new(int64(1))}}
	group, ctx := errgroup.WithContext(ctx)
	budget := semaphore.NewWeighted(maxUnacknowledgedBytes)
	var eventCount uint64
	group.Go(func() error {
		return plan.parseInput(func(lineNumber int, stored *storedAppend) error {
			eventCount += uint64(len(stored.Events))
			if s.reportProgress(eventCount, 0); stored.IdempotencyKey == "" {
				return nil
			}
			weight := int64(min(max(stored.SizeVT(), minKeyCheckBytes), maxUnacknowledgedBytes))
			if err := budget.Acquire(ctx, weight); err != nil {
				return err
			}
			group.Go(func() error {
				defer budget.Release(weight)
				return s.checkStoredKey(ctx, lineNumber, stored, limits)
			})
			return nil
		})
	})
	return group.Wait()
}

func (s *Store) checkStoredKey(ctx context.Context, lineNumber int, stored *storedAppend, limits []dcb.Limit) error {
	request := stored.ToDCB()
	request.Limits = limits
	switch result, err := s.Client.Append(resend.TrustPositions(ctx), request); {
	case dcb.GetCode(err) == dcb.CodeLimitExceeded:
		return nil
	case err != nil && ctx.Err() != nil:
		return context.Cause(ctx)
	case err != nil:
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case stored.Position != 0 && result.FirstPosition != stored.Position:
		return fmt.Errorf("line %d: the store has idempotencyKey %q at position %d; expected position %d",
			lineNumber, stored.IdempotencyKey, result.FirstPosition, stored.Position)
	}
	return nil
}

package api

import (
	"context"
	"math"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An erasure reads the matching events, and appends a tombstone for each. The commit of a
// tombstone is what erases its event, so a repeated call continues where a failed one has stopped.

const (
	// maxTombstoneCount and maxTombstoneBytes end an append, which every storage node logs.
	maxTombstoneCount = 1024
	maxTombstoneBytes = 1 << 20
	// maxErasePassCount ends an erasure whose matching events keep arriving.
	maxErasePassCount = 8
	// maxOrphanWordCount holds between 65,536 and 4 million positions, in 1 MiB.
	maxOrphanWordCount = 1 << 16
)

// erasure is a request with its selection among the matching events.
type erasure struct {
	*dcb.EraseRequest
	// keepsIntactEvents selects only the erased events without a tombstone.
	keepsIntactEvents bool
}

func (s *Server) eraseEvents(ctx context.Context, request *dcb.EraseRequest) (result dcb.EraseResult, err error) {
	if err := s.admitRequest(getCaller(ctx), RightAdmin, request); err != nil {
		return result, err
	}
	if request.Confirm {
		defer func() { s.LogAdminAction(ctx, "erase", request.Query.Items, err) }()
	}
	// Without a tombstone, nothing else would remove the refused or repeated appends that match the query.
	if result, err = s.runErasePasses(ctx, erasure{EraseRequest: request}); err == nil && request.Confirm && result.EventCount == 0 {
		if _, err := backend.Await(ctx, s.config.Archive.SubmitPurges, backend.PurgeOptions{}, dcb.CodeUnavailable); err != nil {
			return dcb.EraseResult{}, err
		}
	}
	return result, err
}

func (s *Server) appendMissingTombstones(ctx context.Context, query dcb.Query) error {
	request := &dcb.EraseRequest{Query: query, Confirm: true}
	if err := s.admitRequest(getCaller(ctx), RightBackup, request); err != nil {
		return err
	}
	state, err := backend.Await(ctx, s.config.Archive.SubmitRestoreChanges, nil, dcb.CodeUnavailable)
	if err != nil {
		return err
	}
	if state.Standby != nil {
		return s.config.RequestSourceTombstones(ctx, state.Standby, query)
	}
	result, err := s.runErasePasses(ctx, erasure{EraseRequest: request, keepsIntactEvents: true})
	if result.EventCount > 0 {
		s.LogAdminAction(ctx, "append-missing-tombstones", query.Items, err)
	}
	return err
}

func (s *Server) runErasePasses(ctx context.Context, request erasure) (result dcb.EraseResult, err error) {
	orphanCredit := s.pools.calls.OpenAccount(newClient(ctx, nil))
	defer orphanCredit.Close()
	if s.findLatestFork() > 0 {
		if err := orphanCredit.Acquire(ctx, maxOrphanWordCount*positionWordBytes, creditTimeout); err != nil {
			return result, err
		}
	}
	// Each further pass covers the events that have committed during the previous one.
	for range maxErasePassCount {
		earlierCount := result.EventCount
		if err := s.runErasePass(ctx, request, &result); err != nil {
			return dcb.EraseResult{}, err
		}
		if !request.Confirm || result.EventCount == earlierCount {
			break
		}
	}
	return result, nil
}

// runErasePass advances result to a fresh head.
func (s *Server) runErasePass(ctx context.Context, request erasure, result *dcb.EraseResult) error {
	for isComplete := false; !isComplete; {
		// An event through copiedThrough may have been copied after its erasure, without the tombstone that deletes its other copies.
		// orphans has each such event, until the read finds its tombstone. If it fills up, the events after it wait for the next read.
		copiedThrough, orphans, fullAt := s.findLatestFork(), positionSet{maxWordCount: maxOrphanWordCount}, uint64(0)
		read := dcb.ReadRequest{Query: dcb.Query{Items: request.Query.Items, IncludesErasures: copiedThrough > result.Position}, After: result.Position}
		head, err := s.eraseSelectedEvents(ctx, read, request.Confirm, &result.EventCount, func(event *dcb.SequencedEvent) bool {
			switch erasure, isTombstone := event.GetErasure(); {
			case isTombstone && read.Query.IncludesErasures:
				orphans.removePosition(erasure.Position)
			case fullAt != 0:
			case !event.Erased:
				return !request.keepsIntactEvents
			case event.Position <= copiedThrough && !orphans.addPosition(event.Position):
				fullAt = event.Position
			default:
				result.AlreadyErasedCount++
			}
			return false
		})
		if err != nil {
			return err
		}
		orphanCount, first, last := orphans.measurePositions()
		if result.AlreadyErasedCount -= orphanCount; !request.Confirm {
			result.EventCount += orphanCount
		} else if orphanCount > 0 {
			// Their tags would not fit in memory, so they are read again.
			read = dcb.ReadRequest{Query: dcb.Query{Items: request.Query.Items}, After: first - 1, Before: last + 1}
			isOrphan := func(event *dcb.SequencedEvent) bool { return orphans.containsPosition(event.Position) }
			if _, err := s.eraseSelectedEvents(ctx, read, true, &result.EventCount, isOrphan); err != nil {
				return err
			}
		}
		if result.Position, isComplete = head, fullAt == 0; !isComplete {
			result.Position = fullAt - 1
		}
	}
	return nil
}

// eraseSelectedEvents adds the selected events of read to count, and erases them if isConfirmed is set. It returns the end of the read.
func (s *Server) eraseSelectedEvents(
	ctx context.Context, read dcb.ReadRequest, isConfirmed bool, count *uint64, isSelected func(*dcb.SequencedEvent) bool,
) (position uint64, err error) {
	lane, account := s.selectLane(&s.unaryCallCount), s.readBudget.OpenAccount(newClient(ctx, nil))
	defer account.Close()
	for readPage := s.newPageReader(ctx, account); s.lifetime.Err() == nil; account.DisableTimeout() {
		page, err := readPage(new(read))
		if err != nil {
			return 0, err
		}
		var tombstones []dcb.Event
		for index := range page.Events {
			if event := &page.Events[index]; isSelected(event) {
				if *count++; isConfirmed {
					tombstones = append(tombstones, dcb.NewTombstone(event))
				}
			}
		}
		if err := s.appendTombstones(ctx, lane, tombstones); err != nil || !page.HasMore {
			return page.Position, err
		}
		account.ReleasePage(&page)
		read = read.ContinueAfter(&page)
	}
	return 0, newShutdownError()
}

// findLatestFork returns a position beyond which this cluster has committed every event itself.
func (s *Server) findLatestFork() (position uint64) {
	histories, _, isFinal := s.config.GetHistories()
	if !isFinal {
		return math.MaxUint64
	}
	for _, history := range histories {
		position = max(position, history.ForkPosition)
	}
	return position
}

func (s *Server) appendTombstones(ctx context.Context, lane backend.Backend, tombstones []dcb.Event) error {
	for len(tombstones) > 0 {
		count := 0
		for byteCount := 0; count < min(len(tombstones), maxTombstoneCount) && byteCount < maxTombstoneBytes; count++ {
			byteCount += tombstones[count].GetSize()
		}
		request := &dcb.AppendRequest{Events: tombstones[:count]}
		cost := estimateAppendCost(request)
		if _, err := runCall(ctx, s.pools.selectAppendPool(cost), cost, lane.SubmitAppends, request, dcb.CodeOutcomeUnknown); err != nil {
			return err
		}
		tombstones = tombstones[count:]
	}
	return nil
}

func (e *eventStoreService) Erase(ctx context.Context, message *tagstorev1.EraseRequest) (*tagstorev1.EraseResponse, error) {
	result, err := e.server.eraseEvents(ctx, message.ToDCB())
	return tagstorev1.FromEraseResult(result), tagstorev1.ToGRPCError(err)
}

func (b *backupService) AppendMissingTombstones(ctx context.Context, request *tagstorev1.AppendMissingTombstonesRequest) (*tagstorev1.AppendMissingTombstonesResponse, error) {
	return &tagstorev1.AppendMissingTombstonesResponse{}, tagstorev1.ToGRPCError(b.server.appendMissingTombstones(ctx, request.Query.ToDCB()))
}

package projection

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/resend"
)

// This file replaces the division of a projection while its instances run. Two steps make those wait:
//
// A pause stops an instance without a group, whose checkpoints would make the first split conflict for as long as it is busy.
// It has no position. Earlier releases refuse it, where they would take an outdated position for the start.
//
// A tentative split makes the previous members' checkpoints final for the check of a changed query. A further split
// confirms it, or restores the previous division. Earlier releases take each for an ordinary split.

const (
	// initialTakeoverTimeout ends the wait for a takeover whose process may have died. It doubles each time, so that a slow one completes.
	initialTakeoverTimeout = 10 * time.Second
	// firstSplitQuantity exceeds any number of checkpoints, so that a limit can tell whether a split is among them.
	firstSplitQuantity int64 = 1 << 40
)

// errTakeoverPending ends a pass that must wait for a takeover.
var errTakeoverPending = fmt.Errorf("%w: another instance is taking over", errRestart)

// takeoverWait is the state of one Run.
type takeoverWait struct {
	startTime    time.Time
	expiredCount int
}

// hasExpired starts the wait, unless it is in progress.
func (w *takeoverWait) hasExpired() bool {
	if w.startTime.IsZero() {
		w.startTime = time.Now()
	}
	if time.Since(w.startTime) < initialTakeoverTimeout<<w.expiredCount {
		return false
	}
	w.expiredCount++
	return true
}

// joinDivision returns the checkpoint under the projection's own tag, once that has the division of p.
// It replaces another division only if maySplit is set, so that running instances of two divisions do not alternate.
func (p *pass) joinDivision(ctx context.Context, maySplit bool, wait *takeoverWait) (checkpoint, error) {
	latest, err := readProjectionCheckpoint(ctx, p.store, p.Name, p.Group)
	switch isMember := latest.Split.hasMember(p.Group); {
	case err != nil:
	case isMember && latest.Split == nil && latest.isPaused && !wait.hasExpired():
		return latest, errTakeoverPending
	case isMember:
	case maySplit:
		err = p.takeOver(ctx, &latest)
	case !latest.Split.tentativelyReplaces(p.Group):
		err = latest.Split.newMismatchError()
	case wait.hasExpired():
		err = commitSplit(ctx, p.store, &latest, newSplit(p.Group))
	default:
		return latest, errTakeoverPending
	}
	if wait.startTime = (time.Time{}); err == nil && latest.Split.isTentative() {
		err = p.resolveSplit(ctx, &latest)
	}
	return latest, err
}

// takeOver commits the split of the division of p, which is tentative if its query has changed.
func (p *pass) takeOver(ctx context.Context, latest *checkpoint) error {
	split := newSplit(p.Group)
	if isQueryChanged, err := p.checkQuery(ctx, *latest); err != nil {
		return err
	} else if latest.Split.isTentative() && isQueryChanged {
		split.Replaces = latest.Split.Replaces
	} else if isQueryChanged {
		split.Replaces = new(newSplit(latest.Split.getMember(0)))
	}
	conflict := commitSplit(ctx, p.store, latest, split)
	if dcb.GetCode(conflict) != dcb.CodeConflict || latest.Split != nil {
		return conflict
	}
	// The limit of a pause does not notice the split of an earlier release, whose members would then refuse the pause.
	var err error
	if *latest, err = readProjectionCheckpoint(ctx, p.store, p.Name, p.Group); err == nil && latest.Split == nil {
		if err = commitPause(ctx, p.store, latest); err == nil {
			*latest, err = readProjectionCheckpoint(ctx, p.store, p.Name, p.Group)
		}
	}
	if dcb.GetCode(err) == dcb.CodeLimitExceeded || err == nil && latest.Split != nil {
		return conflict // Another member has committed its split.
	} else if err != nil {
		return err
	}
	return commitSplit(ctx, p.store, latest, split)
}

// commitPause fails with dcb.CodeLimitExceeded if a split has followed latest.
func commitPause(ctx context.Context, store *client.Client, latest *checkpoint) error {
	_, err := store.Append(resend.TrustPositions(ctx), dcb.AppendRequest{
		Events: []dcb.Event{latest.buildEvent(checkpointData{IsPause: true})},
		Limits: []dcb.Limit{{Item: selectCheckpoints(latest.tag).Items[0], After: latest.readPosition, MaxQuantity: new(firstSplitQuantity - 1)}},
	})
	return err
}

// resolveSplit confirms the tentative split latest, or restores the previous division and returns the refusal of the query.
func (p *pass) resolveSplit(ctx context.Context, latest *checkpoint) error {
	_, err := p.checkQuery(ctx, *latest)
	if err == nil {
		return commitSplit(ctx, p.store, latest, newSplit(p.Group))
	}
	if errors.Is(err, errChangedQuery) {
		if restoreError := commitSplit(ctx, p.store, latest, *latest.Split.Replaces); restoreError != nil {
			return restoreError
		}
	}
	return err
}

// checkQuery lets the store check a changed query. It covers the events of all members, since the split of one stops the predecessors of all.
func (p *pass) checkQuery(ctx context.Context, latest checkpoint) (isQueryChanged bool, err error) {
	stored, err := readProgress(ctx, p.store, latest, nil)
	if err != nil {
		return false, err
	}
	whole := pass{Projection: p.Projection, progress: stored, store: p.store, signature: p.signature}
	whole.Group = nil
	start, isQueryChanged, err := whole.formatStart()
	if err != nil || !isQueryChanged {
		return false, err
	}
	for update, err := range p.store.Subscribe(ctx, client.SubscribeRequest{Query: p.Query, Cursor: start}) {
		if dcb.GetCode(err) == dcb.CodeInvalidArgument {
			return true, explainChangedQuery(err)
		}
		// An update at the start may precede the check. A later one follows, since a checkpoint event is after the position that it names.
		if err != nil || update.Position > stored.start.Start {
			return true, err
		}
	}
	return true, errRestart
}

package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A promotion has two durable steps: the source names the standby as its successor, and the standby ends at the source's head.
// Each is conditional on a version. A promotion reads the standby's before it changes the source, and a cancellation reads
// the source's before it changes the standby. So the two cannot both succeed, and at most one cluster accepts appends.

const (
	// The source stays writable until the standby reaches a recent head of it within maxCatchUpDuration.
	maxCatchUpDuration = 2 * time.Second
	headPollInterval   = 20 * time.Millisecond
	// A promotion fences every call that may have begun before it. Within commitWait, gateways and connected clients get a token that passes the fence.
	// A call without that token passes if any of its replies takes less than commitWait. See journal/bug-first-append-after-promotion.md.
	commitWait = 500 * time.Millisecond
)

// PromoteOptions configures Promote.
type PromoteOptions struct {
	// Link needs a token with the admin right. Without Endpoints, those of the standby apply, and without UsesTLS its TLS settings.
	Link protocol.SourceLink
	// AcceptsDataLoss allows a promotion without all events of the source.
	AcceptsDataLoss bool
	// OnProgress, if set, receives the heads while the standby catches up.
	OnProgress func(standbyHead, sourceHead uint64)
}

// Promotion describes a promoted cluster.
type Promotion struct {
	ClusterID string
	// ForkPosition is the last position that it shares with its source.
	ForkPosition uint64
	// IsComplete is set if the source has answered this command that it is read-only at ForkPosition.
	IsComplete bool
	// SourceHead is valid if SourceError is nil. Otherwise the source may still accept appends.
	SourceHead  uint64
	SourceError error
	// SourceLink has the settings with which the command has tried the source, without the token, if SourceError is set.
	// The promoted cluster no longer has them.
	SourceLink protocol.SourceLink
}

// ErrSourceNotContacted is the SourceError of a repeated promotion without the source's endpoints.
var ErrSourceNotContacted = errors.New("this command has not contacted it")

var errUnfinishedRestore = errors.New("the source has an unfinished restore or import")

type promoter struct {
	PromoteOptions
	standby, source *remoteCluster
	// mayHaveSuccessor is set once the source may be read-only.
	mayHaveSuccessor bool
	// retired is the state in which the source was read-only when takeOver ended the standby, or nil.
	retired *tagstorev1.RestoreState
	// comparedVersion is that of the standby's state for which compareErasures has succeeded.
	comparedVersion uint64
}

// Promote ends the standby of config. After an interruption it resumes, and on a promoted cluster it only makes the source read-only.
// It returns commitWait after the cluster has begun to accept appends.
func Promote(ctx context.Context, config client.Config, options PromoteOptions) (Promotion, error) {
	promotion, err := (&promoter{PromoteOptions: options}).promoteCluster(ctx, config)
	if err == nil {
		_ = waitFor(ctx, commitWait) // The promotion has taken effect, also if ctx ends.
	}
	return promotion, err
}

func (p *promoter) promoteCluster(ctx context.Context, config client.Config) (_ Promotion, err error) {
	if p.standby, err = dialCluster(standbyRole, config, standbyTimeout); err != nil {
		return Promotion{}, err
	}
	defer p.standby.closeConnections()
	own, err := p.standby.getState(ctx)
	switch {
	case err != nil:
		return Promotion{}, err
	case own.SuccessorId != "":
		return Promotion{}, fmt.Errorf("cluster %s is no standby: cluster %s takes over from it", own.ClusterId, own.SuccessorId)
	case own.Standby == nil && own.PredecessorId == "":
		return Promotion{}, fmt.Errorf("cluster %s is no standby; --endpoints must lead to the standby", own.ClusterId)
	case own.Standby == nil && len(p.Link.Endpoints) == 0:
		return p.describePromotion(own, nil, ErrSourceNotContacted), nil
	}
	p.Link = completeLink(p.Link, own.Standby.GetLink())
	if p.source, err = dialSource(p.Link); err != nil {
		return Promotion{}, err
	}
	defer p.source.closeConnections()
	if own.Standby == nil {
		promotion := p.finishPromotion(ctx, own)
		return promotion, promotion.SourceError
	}
	return p.promoteStandby(ctx)
}

// completeLink takes the settings that link omits from stored.
func completeLink(link protocol.SourceLink, stored *tagstorev1.SourceLink) protocol.SourceLink {
	if len(link.Endpoints) == 0 {
		link.Endpoints = stored.GetEndpoints()
	}
	if !link.UsesTLS {
		link.UsesTLS, link.Authority = stored.GetUsesTls(), stored.GetAuthority()
	}
	return link
}

func dialSource(link protocol.SourceLink) (*remoteCluster, error) {
	config, err := BuildClientConfig(link)
	if err != nil {
		return nil, err
	}
	return dialCluster(sourceRole, config, sourceTimeout)
}

// describePromotion takes the state in which the source has answered that it is read-only, or else sourceError.
// The promoted cluster's own state proves nothing about the source: `restore --complete` also sets dcb.History.IsComplete.
func (p *promoter) describePromotion(promoted, retired *tagstorev1.RestoreState, sourceError error) Promotion {
	history, _ := promoted.Histories.ToDCB().Find(promoted.PredecessorId)
	promotion := Promotion{ClusterID: promoted.ClusterId, ForkPosition: history.ForkPosition, SourceError: sourceError}
	if sourceError != nil {
		promotion.SourceLink = p.Link
		promotion.SourceLink.Token = ""
		return promotion
	}
	promotion.SourceHead = retired.Head
	promotion.IsComplete = history.IsComplete && retired.ClusterId == promoted.PredecessorId && retired.Head == history.ForkPosition
	return promotion
}

// finishPromotion makes the source of promoted read-only, unless takeOver has just done that.
func (p *promoter) finishPromotion(ctx context.Context, promoted *tagstorev1.RestoreState) Promotion {
	if p.retired != nil {
		if promotion := p.describePromotion(promoted, p.retired, nil); promotion.IsComplete {
			return promotion
		}
	}
	retired, err := p.retireSource(ctx, promoted)
	return p.describePromotion(promoted, retired, err)
}

func (p *promoter) promoteStandby(ctx context.Context) (Promotion, error) {
	promoted, err := p.promoteWithoutLoss(ctx)
	switch {
	case err == nil:
		return p.finishPromotion(ctx, promoted), nil
	case p.AcceptsDataLoss && !isCredentialError(err) && ctx.Err() == nil:
	case p.mayHaveSuccessor:
		return Promotion{}, fmt.Errorf("%w; the source may be read-only now: repeat this command, or undo it with `tagstore standby cancel-promotion`", err)
	case isCredentialError(err) || ctx.Err() != nil:
		return Promotion{}, fmt.Errorf("%w; nothing has changed", err)
	default:
		return Promotion{}, fmt.Errorf("%w; nothing has changed. --accept-data-loss promotes the standby with the events that it has", err)
	}
	promoted, forceError := p.promoteWithLoss(ctx)
	if forceError != nil && p.mayHaveSuccessor {
		return Promotion{}, fmt.Errorf("%w; the source may be read-only now: repeat this command", forceError)
	} else if forceError != nil {
		return Promotion{}, forceError
	}
	if p.source.clusterID == "" {
		return p.describePromotion(promoted, nil, err), nil
	}
	return p.finishPromotion(ctx, promoted), nil
}

func (p *promoter) promoteWithoutLoss(ctx context.Context) (*tagstorev1.RestoreState, error) {
	// catchUpContext bounds the waits for a source that still accepts appends, behind which the standby may stay for ever.
	catchUpContext := ctx
	if p.AcceptsDataLoss {
		var cancel context.CancelFunc
		catchUpContext, cancel = context.WithTimeoutCause(ctx, sourceTimeout, fmt.Errorf("the standby has not caught up within %v", sourceTimeout))
		defer cancel()
	}
	for voidCount := 0; voidCount < maxChangeAttemptCount; {
		own, err := p.standby.getState(ctx)
		if err != nil || own.Standby == nil {
			return own, err
		}
		source, err := p.source.getState(ctx)
		if err == nil {
			p.mayHaveSuccessor, err = isSameCluster(own, source.SuccessorId), checkPromotion(own, source)
		}
		if err == nil {
			err = compareAppends(ctx, p.standby.readPage, p.source.readPage, own.Head)
		}
		// Only a writable source can append tombstones, and the run that has made it read-only has compared.
		if err == nil && source.SuccessorId == "" && !p.AcceptsDataLoss && own.Version != p.comparedVersion {
			if err = p.compareErasures(ctx, own); err == nil {
				p.comparedVersion = own.Version
				continue
			}
		}
		startTime := time.Now()
		if err == nil && source.SuccessorId == "" && own.Head < source.Head {
			err = p.waitForHead(catchUpContext, source.Head)
		}
		if err != nil {
			return nil, err
		}
		if time.Since(startTime) > maxCatchUpDuration {
			continue
		}
		if own, err = p.takeOver(ctx, own, source); err != nil || own.Standby == nil {
			return own, err
		}
		voidCount++
	}
	return nil, errConcurrentChange
}

// compareErasures repeats the standby's own comparison, whose progress only one of its gateways knows.
func (p *promoter) compareErasures(ctx context.Context, own *tagstorev1.RestoreState) error {
	comparison := erasureComparison{
		readStandby: p.standby.readPage, readSource: p.source.readSelectedPage, requestTombstones: p.source.requestTombstones,
		waitForSource: func(ctx context.Context) error {
			source, err := p.source.getState(ctx)
			if err != nil {
				return err
			}
			return p.waitForHead(ctx, source.Head)
		},
	}
	var err error
	for after, through := uint64(0), findLastSuspectPosition(own.Histories.ToDCB(), own.Standby.SourceId, own.ChangePosition); after < through && err == nil; {
		after, err = comparison.comparePage(ctx, after, through)
	}
	if _, isMissing := errors.AsType[*missingTombstoneError](err); isMissing {
		return fmt.Errorf("%w; %s", err, missingTombstoneAction)
	}
	return err
}

// takeOver performs the two steps. It returns a state with a standby if either was void.
func (p *promoter) takeOver(ctx context.Context, own, source *tagstorev1.RestoreState) (*tagstorev1.RestoreState, error) {
	p.mayHaveSuccessor = true
	retired, err := p.source.setSuccessor(ctx, source, own.ClusterId)
	if err != nil || retired.Version == source.Version || retired.SuccessorId != own.ClusterId {
		return own, err
	}
	if err := p.waitForHead(ctx, retired.Head); err != nil {
		return nil, err
	}
	own, err = p.standby.changeState(ctx, newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE, own, retired))
	if err == nil && own.Standby == nil {
		p.retired = retired
	}
	return own, err
}

func (c *remoteCluster) setSuccessor(ctx context.Context, state *tagstorev1.RestoreState, successorID string) (*tagstorev1.RestoreState, error) {
	return c.changeState(ctx, &tagstorev1.ChangeStandbyStateRequest{
		ExpectedVersion: state.Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR, ClusterId: successorID,
	})
}

// checkPromotion requires that own was read before source.
func checkPromotion(own, source *tagstorev1.RestoreState) error {
	switch {
	case source.ClusterId != own.Standby.SourceId:
		return fmt.Errorf("the source's endpoints lead to cluster %s, but the standby follows cluster %s; see `tagstore status`", source.ClusterId, own.Standby.SourceId)
	case source.Head < own.Head:
		return fmt.Errorf("%w: it ends at position %d, and the standby at position %d", errDiverged, source.Head, own.Head)
	}
	return checkRetirement(own, source)
}

// checkRetirement fails unless source may name own as its successor.
func checkRetirement(own, source *tagstorev1.RestoreState) error {
	switch {
	case source.Standby != nil:
		return fmt.Errorf("the source is itself a standby of cluster %s; promote it first, or follow that cluster with `tagstore standby start`", source.Standby.SourceId)
	case source.SourceId != 0:
		return errUnfinishedRestore
	case source.SuccessorId != "" && !isSameCluster(own, source.SuccessorId):
		return fmt.Errorf("cluster %s takes over from the source; follow it with `tagstore standby start`", source.SuccessorId)
	}
	return nil
}

// waitForHead fails if the standby stops before head.
func (p *promoter) waitForHead(ctx context.Context, head uint64) error {
	for reached, reachedAt := uint64(0), time.Now(); ; {
		own, err := p.standby.getState(ctx)
		switch {
		case err != nil || own.Head >= head || own.Standby == nil:
			return err
		case own.Head > reached:
			reached, reachedAt = own.Head, time.Now()
		case time.Since(reachedAt) > standbyTimeout:
			return fmt.Errorf("the standby has stayed at position %d of %d for %v; see `tagstore status`", reached, head, standbyTimeout)
		}
		if p.OnProgress != nil {
			p.OnProgress(reached, head)
		}
		if err := waitFor(ctx, headPollInterval); err != nil {
			return err
		}
	}
}

func (p *promoter) promoteWithLoss(ctx context.Context) (*tagstorev1.RestoreState, error) {
	own, err := p.standby.getState(ctx)
	for err == nil && own.Standby != nil {
		own, err = p.standby.changeState(ctx, newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE_WITH_LOSS, own, nil))
	}
	return own, err
}

// retireSource makes the source of promoted read-only, and returns the state in which it is.
func (p *promoter) retireSource(ctx context.Context, promoted *tagstorev1.RestoreState) (*tagstorev1.RestoreState, error) {
	source, err := p.source.getState(ctx)
	for ; err == nil; source, err = p.source.setSuccessor(ctx, source, promoted.ClusterId) {
		if !continuesHistory(source, promoted.PredecessorId) || continuesHistory(source, promoted.ClusterId) {
			return nil, fmt.Errorf("the source's endpoints lead to cluster %s; expected cluster %s", source.ClusterId, promoted.PredecessorId)
		}
		if err := checkRetirement(promoted, source); err != nil || source.SuccessorId != "" {
			return source, err
		}
	}
	return nil, err
}

// CancelPromotion makes the source writable again. If standbyConfig is nil, the caller states that the standby will never serve again.
func CancelPromotion(ctx context.Context, standbyConfig *client.Config, link protocol.SourceLink) error {
	source, err := dialSource(link)
	if err != nil {
		return err
	}
	defer source.closeConnections()
	retired, err := source.getState(ctx)
	if err == nil {
		err = checkWritable(retired)
	}
	if err == nil && standbyConfig != nil {
		err = fenceStandby(ctx, *standbyConfig, retired)
	}
	if err != nil || retired.SuccessorId == "" {
		return err
	}
	if retired, err = source.setSuccessor(ctx, retired, ""); err == nil && retired.SuccessorId != "" {
		return errConcurrentChange
	}
	return cmp.Or(err, checkWritable(retired))
}

// checkWritable fails if the cluster with state refuses appends for another reason than a successor.
func checkWritable(state *tagstorev1.RestoreState) error {
	switch {
	case state.GetStandby() != nil:
		return fmt.Errorf("--source-endpoints leads to the standby %s", state.ClusterId)
	case state.GetSourceId() != 0:
		return errUnfinishedRestore
	}
	return nil
}

// fenceStandby voids the promotions of the successor of source that have begun. It fails if one has taken effect.
func fenceStandby(ctx context.Context, config client.Config, source *tagstorev1.RestoreState) error {
	standby, err := dialCluster(standbyRole, config, standbyTimeout)
	if err != nil {
		return err
	}
	defer standby.closeConnections()
	own, err := standby.getState(ctx)
	switch {
	case err != nil:
		return err
	case source.SuccessorId == "" && own.PredecessorId != "" && own.ClusterId != source.ClusterId && continuesHistory(source, own.PredecessorId):
		return fmt.Errorf("cluster %s has been promoted already, and the source accepts appends too; make it read-only with `tagstore standby promote --source-endpoints`", own.ClusterId)
	case source.SuccessorId == "":
		return nil
	case !isSameCluster(own, source.SuccessorId):
		return fmt.Errorf("the source is read-only in favour of cluster %s, but --endpoints leads to cluster %s", source.SuccessorId, own.ClusterId)
	}
	own, err = standby.changeState(ctx, newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_FENCE, own, nil))
	if err == nil && own.Standby == nil {
		return fmt.Errorf("cluster %s has been promoted already; to fail back, start an empty cluster as its standby", own.ClusterId)
	}
	return err
}

package standby

import (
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
	// IsComplete is set if the source was read-only at ForkPosition.
	IsComplete bool
	// SourceHead is valid if SourceError is nil. Otherwise the source may still accept appends.
	SourceHead  uint64
	SourceError error
}

type promoter struct {
	PromoteOptions
	standby, source *remoteCluster
	// mayHaveSuccessor is set once the source may be read-only.
	mayHaveSuccessor bool
}

// Promote ends the standby of config. After an interruption it resumes, and on a promoted cluster it only makes the source read-only.
func Promote(ctx context.Context, config client.Config, options PromoteOptions) (Promotion, error) {
	p := &promoter{PromoteOptions: options}
	var err error
	if p.standby, err = dialCluster("the standby", config, standbyTimeout); err != nil {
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
	case own.Standby == nil && (describePromotion(own).IsComplete || len(options.Link.Endpoints) == 0):
		return describePromotion(own), nil
	}
	if p.source, err = dialSource(options.Link, own.Standby.GetLink()); err != nil {
		return Promotion{}, err
	}
	defer p.source.closeConnections()
	if own.Standby == nil {
		promotion := describePromotion(own)
		promotion.SourceHead, promotion.SourceError = p.retireSource(ctx, own.PredecessorId)
		return promotion, promotion.SourceError
	}
	return p.promoteStandby(ctx, own.Standby.SourceId)
}

func dialSource(link protocol.SourceLink, stored *tagstorev1.SourceLink) (*remoteCluster, error) {
	if len(link.Endpoints) == 0 {
		link.Endpoints = stored.GetEndpoints()
	}
	if !link.UsesTLS {
		link.UsesTLS, link.Authority = stored.GetUsesTls(), stored.GetAuthority()
	}
	config, err := BuildClientConfig(link)
	if err != nil {
		return nil, err
	}
	return dialCluster("the source", config, sourceTimeout)
}

func describePromotion(promoted *tagstorev1.RestoreState) Promotion {
	history, _ := promoted.Histories.ToDCB().Find(promoted.PredecessorId)
	promotion := Promotion{ClusterID: promoted.ClusterId, ForkPosition: history.ForkPosition, IsComplete: history.IsComplete, SourceHead: history.ForkPosition}
	if !history.IsComplete {
		promotion.SourceError = errors.New("this command has not contacted it")
	}
	return promotion
}

func (p *promoter) promoteStandby(ctx context.Context, sourceID string) (Promotion, error) {
	promoted, err := p.promoteWithoutLoss(ctx)
	switch {
	case err == nil:
		return describePromotion(promoted), nil
	case p.AcceptsDataLoss && !isCredentialError(err) && ctx.Err() == nil:
	case p.mayHaveSuccessor:
		return Promotion{}, fmt.Errorf("%w; the source may be read-only now: repeat this command, or undo it with `tagstore standby cancel-promotion`", err)
	case isCredentialError(err) || ctx.Err() != nil:
		return Promotion{}, fmt.Errorf("%w; nothing has changed", err)
	default:
		return Promotion{}, fmt.Errorf("%w; nothing has changed. --accept-data-loss promotes the standby with the events that it has", err)
	}
	promoted, forceError := p.promoteWithLoss(ctx)
	if forceError != nil {
		return Promotion{}, forceError
	}
	promotion := describePromotion(promoted)
	if promotion.SourceError = err; p.source.clusterID != "" {
		promotion.SourceHead, promotion.SourceError = p.retireSource(ctx, sourceID)
	}
	return promotion, nil
}

func (p *promoter) promoteWithoutLoss(ctx context.Context) (*tagstorev1.RestoreState, error) {
	for voidCount := 0; voidCount < maxChangeAttemptCount; {
		own, err := p.standby.getState(ctx)
		if err != nil || own.Standby == nil {
			return own, err
		}
		source, err := p.source.getState(ctx)
		if err == nil {
			p.mayHaveSuccessor, err = source.SuccessorId == own.ClusterId, checkPromotion(own, source)
		}
		if err == nil {
			err = compareAppends(ctx, p.standby.readPage, p.source.readPage, own.Head)
		}
		startTime := time.Now()
		if err == nil {
			err = p.waitForHead(ctx, source.Head)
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
	return p.standby.changeState(ctx, newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE, own, retired))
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
		return errors.New("the source has an unfinished restore or import")
	case source.SuccessorId != "" && source.SuccessorId != own.ClusterId:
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

// retireSource makes the source of a promoted cluster read-only, and returns its last position.
func (p *promoter) retireSource(ctx context.Context, sourceID string) (head uint64, err error) {
	own, err := p.standby.getState(ctx)
	if err != nil {
		return 0, err
	}
	source, err := p.source.getState(ctx)
	for ; err == nil; source, err = p.source.setSuccessor(ctx, source, own.ClusterId) {
		if !continuesHistory(source, sourceID) || continuesHistory(source, own.ClusterId) {
			return 0, fmt.Errorf("the source's endpoints lead to cluster %s; expected cluster %s", source.ClusterId, sourceID)
		}
		if err := checkRetirement(own, source); err != nil || source.SuccessorId != "" {
			return source.Head, err
		}
	}
	return 0, err
}

// CancelPromotion makes the source writable again. If standbyConfig is nil, the caller states that the standby will never serve again.
func CancelPromotion(ctx context.Context, standbyConfig *client.Config, link protocol.SourceLink) error {
	source, err := dialSource(link, nil)
	if err != nil {
		return err
	}
	defer source.closeConnections()
	retired, err := source.getState(ctx)
	if err != nil || retired.SuccessorId == "" {
		return errors.Join(err, checkWritable(retired))
	}
	if standbyConfig != nil {
		if err := fenceStandby(ctx, *standbyConfig, retired.SuccessorId); err != nil {
			return err
		}
	}
	if retired, err = source.setSuccessor(ctx, retired, ""); err == nil && retired.SuccessorId != "" {
		return errConcurrentChange
	}
	return err
}

func checkWritable(state *tagstorev1.RestoreState) error {
	if state.GetStandby() != nil {
		return fmt.Errorf("--source-endpoints leads to the standby %s", state.ClusterId)
	}
	return nil
}

// fenceStandby voids the promotions of the standby successorID that have begun.
func fenceStandby(ctx context.Context, config client.Config, successorID string) error {
	standby, err := dialCluster("the standby", config, standbyTimeout)
	if err != nil {
		return err
	}
	defer standby.closeConnections()
	own, err := standby.getState(ctx)
	if err == nil && own.ClusterId != successorID {
		return fmt.Errorf("the source is read-only in favour of cluster %s, but --endpoints leads to cluster %s", successorID, own.ClusterId)
	}
	if err == nil {
		own, err = standby.changeState(ctx, newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_FENCE, own, nil))
	}
	if err == nil && own.Standby == nil {
		return fmt.Errorf("cluster %s has been promoted already; to fail back, start an empty cluster as its standby", own.ClusterId)
	}
	return err
}

package gateway

import (
	"sort"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// This file marks the start of a call that has a caller's key and no fence token. Such a call begins
// when the node receives it, which may be long before the lane does. It gets the token of that moment.

// maxTokenHistoryLength bounds the remembered tokens. A call that is older than all gets the first
// possible token, which is correct and at worst costs a second commit request.
const maxTokenHistoryLength = 1024

// learnedToken is a token that the lane has known since learnedAt.
type learnedToken struct {
	token     dcb.FenceToken
	learnedAt time.Time
}

// recordFenceToken must follow each change of the lane's token.
func (g *Gateway) recordFenceToken() {
	history, token := &g.tokenHistory, g.getFenceToken()
	if history.getElement(history.getEnd()-1).token == token {
		return
	}
	if history.length == maxTokenHistoryLength {
		history.popFront()
	}
	history.pushBack(learnedToken{token, g.env.WallTime()})
	g.publishedToken.Store(new(token))
}

// GetFenceToken returns a token for calls that begin afterwards, or zero. It is safe for concurrent use.
func (g *Gateway) GetFenceToken() (token dcb.FenceToken) {
	if published := g.publishedToken.Load(); published != nil {
		token = *published
	}
	return token
}

// findFenceTokenBefore returns a token that the lane knew before moment.
func (g *Gateway) findFenceTokenBefore(moment time.Time) dcb.FenceToken {
	history := &g.tokenHistory
	knownCount := sort.Search(int(history.length), func(offset int) bool {
		return !history.getElement(history.start + uint64(offset)).learnedAt.Before(moment)
	})
	return history.getElement(history.start + uint64(knownCount) - 1).token.Max(dcb.NewFenceToken(0))
}

// markCallStart gives a a token, if it has none and another call or a lookup can fence its key.
func (g *Gateway) markCallStart(a *appendOperation) {
	if !a.commit.FenceToken.IsZero() || !a.commit.FencesRefusal && (a.hasGeneratedKey || len(a.commit.Events) == 0) {
		return
	}
	a.fence.Token, a.arrivedAt, a.commit.CallScope, a.commit.CallID = g.getFenceToken(), g.now, 0, 0
	if !a.call.ReceivedAt.IsZero() {
		a.fence.Token = g.findFenceTokenBefore(a.call.ReceivedAt)
	}
	if a.commit.FenceToken = a.fence.Token; a.commit.FencesRefusal {
		a.commit.CallID = g.env.Random().Uint32()
	}
}

// getCallAge requires markCallStart. In a node, both times of the subtraction have a monotonic reading.
func (g *Gateway) getCallAge(a *appendOperation) time.Duration {
	if a.call.ReceivedAt.IsZero() {
		return g.env.Now() - a.arrivedAt
	}
	return g.env.WallTime().Sub(a.call.ReceivedAt)
}

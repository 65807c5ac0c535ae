package dispatch

import (
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxGroupSessionCount is low because each arrival and departure is announced to all sessions of its group.
	maxGroupSessionCount = 512
	// maxTokenSessionCount leaves half of the broker's sessions to other tokens.
	maxTokenSessionCount = 4096
)

// sessionLimits counts the sessions that a node serves or proxies. It is safe for concurrent use.
type sessionLimits struct {
	mutex  sync.Mutex
	counts map[sessionOwner]int
}

// sessionOwner is a group, or a token if it has only credentials.
type sessionOwner struct{ credentials, scope, decider, version string }

// admitSession takes a valid request. credentials is empty on a node without tokens.
func (l *sessionLimits) admitSession(credentials string, request *tagstorev1.SessionRequest) (release func(), err error) {
	token, group := sessionOwner{credentials: credentials}, sessionOwner{credentials, request.Scope, request.Decider, request.Version}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.counts[group] >= maxGroupSessionCount:
		return nil, status.Errorf(codes.ResourceExhausted, "decider %q has reached its limit of %d routing sessions on this node", request.Decider, maxGroupSessionCount)
	case credentials != "" && l.counts[token] >= maxTokenSessionCount:
		return nil, status.Errorf(codes.ResourceExhausted, "this token has reached its limit of %d routing sessions on this node", maxTokenSessionCount)
	}
	l.addCounts(1, token, group)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.addCounts(-1, token, group)
	}, nil
}

func (l *sessionLimits) addCounts(change int, owners ...sessionOwner) {
	if l.counts == nil {
		l.counts = map[sessionOwner]int{}
	}
	for _, owner := range owners {
		if l.counts[owner] += change; l.counts[owner] == 0 {
			delete(l.counts, owner)
		}
	}
}

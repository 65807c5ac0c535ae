package api

import (
	"context"
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/time/rate"

	"github.com/wildgate/tagstore/dcb"
)

// auditKind is a kind of log record. Each token name has its own rate for each kind, so that no flood hides other records.
type auditKind struct {
	message   string
	level     slog.Level
	perSecond rate.Limit
	burst     int
}

var (
	auditDenial      = auditKind{"denied a call", slog.LevelWarn, 1, 50}
	auditBackupCall  = auditKind{"backup call", slog.LevelInfo, 0.1, 5}
	auditAdminCall   = auditKind{"admin call", slog.LevelInfo, 100, 10_000}
	auditAdminResult = auditKind{"admin action", slog.LevelInfo, 100, 10_000}
)

// auditLog records denials and privileged calls.
type auditLog struct {
	logger *slog.Logger
	mutex  sync.Mutex
	rates  map[auditKey]*auditRate
}

type auditKey struct{ tokenName, message string }

type auditRate struct {
	*rate.Limiter
	omittedCount int
}

func (a *auditLog) logRecord(kind auditKind, caller *Token, attributes ...any) {
	key := auditKey{caller.Name, kind.message}
	a.mutex.Lock()
	limit := a.rates[key]
	if limit == nil {
		limit = &auditRate{Limiter: rate.NewLimiter(kind.perSecond, kind.burst)}
		a.rates[key] = limit
	}
	omittedCount, isAllowed := limit.omittedCount, limit.Allow()
	if limit.omittedCount++; isAllowed {
		limit.omittedCount = 0
	}
	a.mutex.Unlock()
	if !isAllowed {
		return
	}
	if omittedCount > 0 {
		attributes = append(attributes, "omitted_count", omittedCount)
	}
	a.logger.With("token", caller.Name).Log(context.Background(), kind.level, kind.message, attributes...)
}

// logDenial ignores an error that does not concern the caller's token.
func (a *auditLog) logDenial(caller *Token, err error, attributes ...any) {
	if code := dcb.GetCode(err); code == dcb.CodePermissionDenied || code == dcb.CodeUnauthenticated {
		a.logRecord(auditDenial, caller, append(attributes, "reason", err.Error())...)
	}
}

// LogAdminAction records the parameters and the outcome of an action of the caller of ctx. err is nil after a success.
func (s *Server) LogAdminAction(ctx context.Context, action string, request any, err error) {
	outcome := "ok"
	if err != nil {
		outcome = err.Error()
	}
	s.audit.logRecord(auditAdminResult, getCaller(ctx), "action", action, "request", fmt.Sprintf("%.1000s", fmt.Sprintf("%+v", request)), "outcome", outcome)
}

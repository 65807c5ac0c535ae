package backend

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Observer receives the calls that are traced or slow. The rules of Call.Done apply to its functions.
type Observer struct {
	// AcceptsTraces is false if Call.TraceParent is ignored.
	AcceptsTraces bool
	// SlowThreshold is the duration from which a call is slow, or 0 if none is.
	SlowThreshold time.Duration
	// AdmitSlowCall bounds the rate of slow calls that cost an Observation.
	AdmitSlowCall func() bool
	RecordCall    func(*Observation)
}

// IsInterested reports whether a call that has lasted for duration may need an Observation.
func (o *Observer) IsInterested(traceParent string, duration time.Duration) bool {
	return o != nil && (o.AcceptsTraces && traceParent != "" || o.isSlow(duration))
}

func (o *Observer) isSlow(duration time.Duration) bool {
	return o.SlowThreshold > 0 && duration >= o.SlowThreshold
}

// StartObservation returns nil unless the call must be passed to RecordCall. IsInterested must hold.
func (o *Observer) StartObservation(traceParent string, duration time.Duration) *Observation {
	isSlow := o.isSlow(duration) && o.AdmitSlowCall()
	if !isSlow && (!o.AcceptsTraces || traceParent == "") {
		return nil
	}
	return &Observation{TraceParent: traceParent, IsSlow: isSlow}
}

// Observation describes a finished call. It has no type, tag, data or error message, which may quote those.
type Observation struct {
	// Operation is append, check, read, count or key.
	Operation, TokenName, TraceParent string
	IsSlow                            bool
	StartTime, EndTime                time.Time
	// Stages are consecutive from StartTime. Only a call that a verdict has finished has any, and the last one is its commit.
	Stages []StageDuration
	// Code is empty after a success.
	Code           dcb.Code
	IdempotencyKey string
	Partitions     []int
	// Position is the last one of a committed append, and otherwise that of the result.
	Position uint64
	// ItemCount counts the items of the query, or those of the condition and the limits.
	EventCount, ItemCount int
}

// StageDuration is the time that a call spent in one stage.
type StageDuration struct {
	Name     string
	Duration time.Duration
}

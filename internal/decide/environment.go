package decide

import "time"

// environment is what all parts of an executor share: its configuration, its clocks and its output.
type environment struct {
	config Config
	now    time.Duration
	// clock orders the arrivals of commands, the starts of requests and the creation of versions.
	clock uint64
	// seenPosition is the highest position that is known to have committed.
	seenPosition uint64
	// requestCount counts the appends, lookups and item reads in flight.
	requestCount, acquisitionCount int
	// output collects the work for the next Flush.
	output Output
}

// ObservePosition reports a position that has committed.
func (e *environment) ObservePosition(position uint64) {
	e.seenPosition = max(e.seenPosition, position)
}

// GetPosition returns the highest position that is known to have committed.
func (e *environment) GetPosition() uint64 { return e.seenPosition }

// exchangesStates reports whether the states of fold pass between this process and others.
func (e *environment) exchangesStates(fold *Fold) bool {
	return e.config.StateCodec != nil && fold.IsPortable
}

func (e *environment) takeStamp() uint64 {
	e.clock++
	return e.clock
}

func (e *environment) sendRequest(request Request) {
	e.output.Requests = append(e.output.Requests, request)
}

func (e *environment) recordProbe(name string) {
	if e.config.Probe != nil {
		e.config.Probe(name)
	}
}

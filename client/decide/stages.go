package decide

import "time"

// Stages shows where the commands that a process submits or runs have spent their time.
type Stages struct {
	// Intake is the wait of a command for the decider's router, in the caller's process and again in the owner's.
	// It grows when the process lacks processor time.
	Intake Stage `json:"intake"`
	// Transit is the time that a forwarded command needs to reach its owner, plus that of the answer to return.
	Transit Stage `json:"transit"`
	// Execution is the time from the intake to the answer in the process that runs the command: queues, locks, reads and appends.
	Execution Stage `json:"execution"`
}

// Stage sums the durations of one stage.
type Stage struct {
	Count uint64        `json:"count"`
	Total time.Duration `json:"totalNanoseconds"`
	Max   time.Duration `json:"maxNanoseconds"`
}

// Stages returns the sums since Register.
func (h *Handle[Command, Result]) Stages() Stages {
	timers := h.driver.GetTimers()
	return Stages{Stage(timers.Intake), Stage(timers.Transit), Stage(timers.Execution)}
}

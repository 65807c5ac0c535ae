package dcb

import "time"

// DeciderStatus describes the processes and workers, its members, that run a decider
// under one name. Rates and LockWaitSeconds are means over the last 5 s.
type DeciderStatus struct {
	Name string `json:"name"`
	// Stalled is true if Status.Problems names the decider.
	Stalled     bool `json:"stalled"`
	MemberCount int  `json:"memberCount"`
	OwnerCount  int  `json:"ownerCount"`
	WorkerCount int  `json:"workerCount"`
	// PendingCount counts the unanswered calls. QueueDelaySeconds is the largest of any member.
	PendingCount       int     `json:"pendingCount"`
	QueueDelaySeconds  float64 `json:"queueDelaySeconds"`
	CommittedPerSecond float64 `json:"committedPerSecond"`
	RefusedPerSecond   float64 `json:"refusedPerSecond"`
	FailedPerSecond    float64 `json:"failedPerSecond"`
	LockWaitsPerSecond float64 `json:"lockWaitsPerSecond"`
	LockWaitSeconds    float64 `json:"lockWaitSeconds"`
	// LastError may quote an idempotency key, so only a token with the backup right sees it.
	LastError   string    `json:"lastError,omitempty"`
	LastErrorAt time.Time `json:"lastErrorAt,omitzero"`
	// Members has the 16 members with the longest queue delays, in descending order.
	Members []DeciderMember `json:"members"`
}

// DeciderMember describes one process or worker of a decider.
type DeciderMember struct {
	// Name is HOST/PID for a Go process, and the address from which a worker registered.
	Name         string `json:"name"`
	Version      string `json:"version"`
	Owner        bool   `json:"owner"`
	Worker       bool   `json:"worker"`
	PendingCount int    `json:"pendingCount"`
	// QueueDelaySeconds is the longest time that a sampled call of the last second
	// has waited for its answer, including a call that still waits.
	QueueDelaySeconds float64 `json:"queueDelaySeconds"`
}

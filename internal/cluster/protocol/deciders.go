package protocol

import (
	"cmp"
	"slices"
)

// maxListedMemberCount bounds DeciderReport.Members.
const maxListedMemberCount = 16

// DeciderWindowSeconds is the time that DeciderReport.Counts covers.
const DeciderWindowSeconds = 5

// DeciderReport sums the reports of some members of one decider, of any version.
type DeciderReport struct {
	Name                                               string
	MemberCount, OwnerCount, WorkerCount, PendingCount uint64
	Counts                                             DeciderCounts
	// Members has those with the longest queue delays, in descending order.
	Members []DeciderMember
	// LastError was reported at LastErrorAt, in microseconds since the Unix epoch.
	LastError   string
	LastErrorAt int64
}

// DeciderCounts counts the answers and lock waits of a period.
type DeciderCounts struct{ Committed, Refused, Failed, LockWaits, LockWaitMicroseconds uint64 }

// DeciderMember is the latest report of one process or worker.
type DeciderMember struct {
	Name, Version                        string
	IsOwner, IsWorker                    bool
	PendingCount, QueueDelayMicroseconds uint64
}

// Add adds other to c.
func (c *DeciderCounts) Add(other DeciderCounts) {
	c.Committed += other.Committed
	c.Refused += other.Refused
	c.Failed += other.Failed
	c.LockWaits += other.LockWaits
	c.LockWaitMicroseconds += other.LockWaitMicroseconds
}

// AddMember counts member, and lists it if it is among the slowest.
func (r *DeciderReport) AddMember(member DeciderMember) {
	r.MemberCount++
	r.PendingCount += member.PendingCount
	if member.IsOwner {
		r.OwnerCount++
	}
	if member.IsWorker {
		r.WorkerCount++
	}
	r.listMember(member)
}

func (r *DeciderReport) listMember(member DeciderMember) {
	index, _ := slices.BinarySearchFunc(r.Members, member, func(a, b DeciderMember) int {
		return cmp.Or(cmp.Compare(b.QueueDelayMicroseconds, a.QueueDelayMicroseconds), cmp.Compare(a.Name, b.Name))
	})
	r.Members = slices.Insert(r.Members, index, member)
	r.Members = r.Members[:min(len(r.Members), maxListedMemberCount)]
}

// Merge adds the report of another gateway, and shares no memory with it.
func (r *DeciderReport) Merge(other *DeciderReport) {
	r.MemberCount += other.MemberCount
	r.OwnerCount += other.OwnerCount
	r.WorkerCount += other.WorkerCount
	r.PendingCount += other.PendingCount
	r.Counts.Add(other.Counts)
	for _, member := range other.Members {
		r.listMember(member)
	}
	if other.LastErrorAt > r.LastErrorAt {
		r.LastError, r.LastErrorAt = other.LastError, other.LastErrorAt
	}
}

// GetQueueDelaySeconds returns the longest queue delay of a member.
func (r *DeciderReport) GetQueueDelaySeconds() float64 {
	if len(r.Members) == 0 {
		return 0
	}
	return float64(r.Members[0].QueueDelayMicroseconds) / 1e6
}

// Code implements Codable.
func (r *DeciderReport) Code(c *Codec) {
	CodeString(c, &r.Name)
	for _, count := range []*uint64{
		&r.MemberCount, &r.OwnerCount, &r.WorkerCount, &r.PendingCount,
		&r.Counts.Committed, &r.Counts.Refused, &r.Counts.Failed, &r.Counts.LockWaits, &r.Counts.LockWaitMicroseconds,
	} {
		c.Uvarint(count)
	}
	CodeSlice(c, &r.Members, func(member *DeciderMember, c *Codec) {
		CodeString(c, &member.Name)
		CodeString(c, &member.Version)
		c.Bool(&member.IsOwner, &member.IsWorker)
		c.Uvarint(&member.PendingCount)
		c.Uvarint(&member.QueueDelayMicroseconds)
	})
	CodeString(c, &r.LastError)
	c.Varint(&r.LastErrorAt)
}

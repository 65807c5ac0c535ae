package backend

import "github.com/wildgate/tagstore/dcb"

// Caller describes the token of a call. The zero value suits the server's own calls.
type Caller struct {
	// ID is equal for equal token names and scopes. Locks are fair between IDs, and keep their notes apart.
	ID uint64
	// MayRead allows a conflict to reserve its item for the caller's next read and retry.
	MayRead bool
	// Name is that of the token.
	Name string
}

// LockClient is one connection or engine whose chains hold locks on one lane.
type LockClient struct {
	Caller Caller
	// Yield asks a chain to release a lock. The rules of Call.Done apply, but it may run any number of times.
	Yield func(chainID uint64, name dcb.LockName)
}

// LockCall acquires a lock if Request is set, and releases one if Release is set.
// With neither, it releases all locks of Client and fails its requests.
type LockCall struct {
	Client *LockClient
	// Done answers Request, as in Call. ReturnMissedEvents is left to the caller.
	Request *dcb.LockRequest
	Done    func(dcb.LockGrant, error)
	// Release must be submitted after the append that it names.
	Release *dcb.LockRelease
}

// GetMissedRead returns the read of the events that the recipient of grant lacks, or nil.
func GetMissedRead(request *dcb.LockRequest, grant *dcb.LockGrant) *dcb.ReadRequest {
	after := max(request.After, grant.Note.Position)
	if after >= grant.ChangedAt {
		return nil
	}
	return &dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{request.GetItem()}, IncludesErasures: request.IncludesErasures}, After: after, Head: grant.Position}
}

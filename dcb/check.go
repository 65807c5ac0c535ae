package dcb

// CheckRequest tests a key, a condition and limits at one position, and writes no event. All fields are optional.
//
// If the key has committed, the result reports that, whatever the guards say. Otherwise a guard that fails gives
// the error of a provisional append, and fences nothing. If all hold, the key is fenced: no earlier call with it commits.
type CheckRequest struct {
	// Condition must have no Chain.
	Condition      *AppendCondition
	Limits         []Limit
	IdempotencyKey string
	// CallID and CallScope are those of the appends of the call that ends with this check, or 0.
	CallID    uint32
	CallScope uint64
}

// CheckResult is the answer to a check whose key has committed, or whose guards have held.
type CheckResult struct {
	// Position is the head at which the guards held and the key was unused. It is 0 if Key.Committed is set.
	Position uint64
	Key      KeyStatus
}

// ToAppend returns the provisional append without events that has the key and the guards of r.
func (r *CheckRequest) ToAppend() *AppendRequest {
	return &AppendRequest{Condition: r.Condition, Limits: r.Limits, IdempotencyKey: r.IdempotencyKey, CallID: r.CallID, CallScope: r.CallScope, IsProvisional: true}
}

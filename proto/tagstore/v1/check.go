package tagstorev1

import "github.com/wildgate/tagstore/dcb"

// ToCheck returns the check with the key and the guards of the message, whose memory it shares.
func (m *AppendRequest) ToCheck() *CheckRequest {
	return &CheckRequest{Condition: m.Condition, Limits: m.Limits, IdempotencyKey: m.IdempotencyKey, CallId: m.CallId, CallScope: m.CallScope}
}

// ToDCB converts the message. It fails for a condition without a query.
func (m *CheckRequest) ToDCB() (*dcb.CheckRequest, error) {
	guards, err := (&AppendRequest{Condition: m.Condition, Limits: m.Limits}).ToDCB()
	if err != nil {
		return nil, err
	}
	return &dcb.CheckRequest{Condition: guards.Condition, Limits: guards.Limits, IdempotencyKey: m.IdempotencyKey, CallID: m.CallId, CallScope: m.CallScope}, nil
}

// FromCheckResult converts result to a message.
func FromCheckResult(result dcb.CheckResult) *CheckResponse {
	if result.Key.Committed {
		return &CheckResponse{Key: FromKeyStatus(result.Key)}
	}
	return &CheckResponse{Position: result.Position}
}

// ToDCB converts the message.
func (m *CheckResponse) ToDCB() dcb.CheckResult {
	return dcb.CheckResult{Position: m.GetPosition(), Key: m.GetKey().ToDCB()}
}

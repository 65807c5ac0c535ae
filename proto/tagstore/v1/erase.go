package tagstorev1

import "github.com/wildgate/tagstore/dcb"

// FromEraseRequest converts request to a message.
func FromEraseRequest(request *dcb.EraseRequest) *EraseRequest {
	return &EraseRequest{Query: FromQuery(request.Query), Confirm: request.Confirm}
}

// ToDCB converts the message.
func (m *EraseRequest) ToDCB() *dcb.EraseRequest {
	return &dcb.EraseRequest{Query: m.Query.ToDCB(), Confirm: m.Confirm}
}

// FromEraseResult converts result to a message.
func FromEraseResult(result dcb.EraseResult) *EraseResponse {
	return &EraseResponse{Position: result.Position, EventCount: result.EventCount, AlreadyErasedCount: result.AlreadyErasedCount}
}

// ToDCB converts the message, which may be nil.
func (m *EraseResponse) ToDCB() dcb.EraseResult {
	return dcb.EraseResult{Position: m.GetPosition(), EventCount: m.GetEventCount(), AlreadyErasedCount: m.GetAlreadyErasedCount()}
}

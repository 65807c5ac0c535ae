package tagstorev1

import "github.com/wildgate/tagstore/dcb"

// FromKeyRequest converts request to a message.
func FromKeyRequest(request *dcb.KeyRequest) *LookupKeyRequest {
	return &LookupKeyRequest{IdempotencyKey: request.IdempotencyKey, Fence: request.Fence, CallId: request.CallID, CallScope: request.CallScope, RequiredTags: request.RequiredTags}
}

// ToDCB converts the message.
func (m *LookupKeyRequest) ToDCB() *dcb.KeyRequest {
	return &dcb.KeyRequest{IdempotencyKey: m.IdempotencyKey, Fence: m.Fence, CallID: m.CallId, CallScope: m.CallScope, RequiredTags: m.RequiredTags}
}

// FromKeyStatus converts status to a message.
func FromKeyStatus(status dcb.KeyStatus) *LookupKeyResponse {
	return &LookupKeyResponse{
		Committed: status.Committed, FirstPosition: status.FirstPosition, LastPosition: status.LastPosition,
		Result: status.Receipt.Result, CommandHash: status.Receipt.CommandHash, Erased: status.Receipt.IsErased, ErasedCopy: status.IsErasedCopy,
	}
}

// ToDCB converts the message.
func (m *LookupKeyResponse) ToDCB() dcb.KeyStatus {
	return dcb.KeyStatus{
		Committed: m.GetCommitted(), FirstPosition: m.GetFirstPosition(), LastPosition: m.GetLastPosition(),
		Receipt: dcb.Receipt{Result: m.GetResult(), CommandHash: m.GetCommandHash(), IsErased: m.GetErased()}, IsErasedCopy: m.GetErasedCopy(),
	}
}

// SetToken converts token into the message. It returns the message, or nil for the zero token.
func (m *FenceToken) SetToken(token dcb.FenceToken) *FenceToken {
	if token.IsZero() {
		return nil
	}
	m.Position, m.LogIndex = token.Position, token.LogIndex
	return m
}

// ToDCB converts the message. A nil message is the zero token.
func (m *FenceToken) ToDCB() dcb.FenceToken {
	return dcb.FenceToken{Position: m.GetPosition(), LogIndex: m.GetLogIndex()}
}

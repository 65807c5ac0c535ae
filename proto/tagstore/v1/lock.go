package tagstorev1

import "github.com/wildgate/tagstore/dcb"

// FromLockRequest converts request to a message.
func FromLockRequest(request *dcb.LockRequest) *AcquireLockRequest {
	return &AcquireLockRequest{
		ChainId: request.ChainID, Tag: request.Name.Tag, Type: request.Name.Type, Types: request.Types, After: request.After,
		NoteFormat: request.NoteFormat, AcceptsHandoff: request.AcceptsHandoff, ReturnMissedEvents: request.ReturnMissedEvents,
		ContinuesSet: request.ContinuesSet, AwaitsVerdict: request.AwaitsVerdict, ClusterId: request.ClusterID, IncludesErasures: request.IncludesErasures,
	}
}

// ToDCB converts the message.
func (m *AcquireLockRequest) ToDCB() *dcb.LockRequest {
	return &dcb.LockRequest{
		ChainID: m.ChainId, Name: dcb.LockName{Tag: m.Tag, Type: m.Type}, Types: m.Types, After: m.After,
		NoteFormat: m.NoteFormat, AcceptsHandoff: m.AcceptsHandoff, ReturnMissedEvents: m.ReturnMissedEvents,
		ContinuesSet: m.ContinuesSet, AwaitsVerdict: m.AwaitsVerdict, ClusterID: m.ClusterId, IncludesErasures: m.IncludesErasures,
	}
}

// FromLockGrant converts grant to a message. Its missed events belong in PipelineResult.Read.
func FromLockGrant(grant dcb.LockGrant) *AcquireLockResponse {
	return &AcquireLockResponse{
		ChangedAt: grant.ChangedAt, Position: grant.Position, MustYield: grant.MustYield,
		Note: grant.Note.Data, NotePosition: grant.Note.Position, HandoffId: grant.Note.HandoffID,
	}
}

// ToLockGrant converts the result of a lock request. m may be nil.
func (m *PipelineResult) ToLockGrant() dcb.LockGrant {
	response := m.GetAcquireLock()
	grant := dcb.LockGrant{
		ChangedAt: response.GetChangedAt(), Position: response.GetPosition(), MustYield: response.GetMustYield(),
		Note: dcb.LockNote{Data: response.GetNote(), Position: response.GetNotePosition(), HandoffID: response.GetHandoffId()},
	}
	if missed := m.GetRead(); missed != nil {
		grant.Missed = new(missed.ToDCB())
	}
	return grant
}

// FromLockRelease converts release to a message.
func FromLockRelease(release *dcb.LockRelease) *ReleaseLockRequest {
	return &ReleaseLockRequest{
		ChainId: release.ChainID, Tag: release.Name.Tag, Type: release.Name.Type,
		LastIndex: release.LastIndex, Note: release.Note, NotePosition: release.NotePosition,
	}
}

// ToDCB converts the message.
func (m *ReleaseLockRequest) ToDCB() *dcb.LockRelease {
	return &dcb.LockRelease{
		ChainID: m.ChainId, Name: dcb.LockName{Tag: m.Tag, Type: m.Type}, LastIndex: m.LastIndex, Note: m.Note, NotePosition: m.NotePosition,
	}
}

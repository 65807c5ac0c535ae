package tagstorev1

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// MaxBatchAppends bounds the appends of one AppendBatch sent to WriteAppends.
const MaxBatchAppends = 2048

// FromEvents converts events to messages.
func FromEvents(events []dcb.Event) []*Event { return buildMessages(events, fillEvent) }

// ToDCB returns the unconditional request that commits the append.
func (m *StoredAppend) ToDCB() dcb.AppendRequest {
	return dcb.AppendRequest{
		IdempotencyKey: m.GetIdempotencyKey(), Events: buildValues(m.GetEvents(), (*Event).ToDCB),
		Receipt: dcb.Receipt{Result: m.GetResult(), CommandHash: m.GetCommandHash()},
	}
}

// GetLastPosition returns the position of the append's last event.
func (m *StoredAppend) GetLastPosition() uint64 { return m.Position + uint64(len(m.Events)) - 1 }

// HasErasedEvent reports whether any event of m is erased.
func (m *StoredAppend) HasErasedEvent() bool {
	return slices.ContainsFunc(m.Events, (*Event).GetErased)
}

// HasSameTarget compares all but the tokens. Either message may be nil.
func (m *SourceLink) HasSameTarget(other *SourceLink) bool {
	return slices.Equal(m.GetEndpoints(), other.GetEndpoints()) && m.GetUsesTls() == other.GetUsesTls() && m.GetAuthority() == other.GetAuthority()
}

// FromHistories converts histories to a message, which is never nil.
func FromHistories(histories dcb.Histories) *Histories {
	return &Histories{Histories: buildMessages(histories, func(message *History, history *dcb.History) {
		message.ClusterId, message.ForkPosition, message.IsComplete = history.ClusterID, history.ForkPosition, history.IsComplete
	})}
}

// ToDCB converts the message, which may be nil.
func (m *Histories) ToDCB() dcb.Histories {
	return buildValues(m.GetHistories(), func(history *History) dcb.History {
		return dcb.History{ClusterID: history.GetClusterId(), ForkPosition: history.GetForkPosition(), IsComplete: history.GetIsComplete()}
	})
}

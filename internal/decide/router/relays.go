package router

import (
	"slices"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The cost of a relay is its frames, and so the number of its senders plus that of its recipients. The active relays
// therefore form a grid, in which the sender of a message selects the row and its recipient the column. So
// a reply takes another relay than its command. The origin chooses both, since it must know when either is lost.

func (n *network) chooseLink(recipientID uint64) *link {
	return n.findLink(recipientID, n.locateRelay(n.memberID, recipientID))
}

func (n *network) chooseReplyLink(senderID uint64) *link {
	return n.findLink(senderID, n.locateRelay(senderID, n.memberID))
}

// locateRelay returns an index in the active relays, modulo their number.
func (n *network) locateRelay(senderID, recipientID uint64) int {
	getIndex := func(memberID uint64) int {
		if index := slices.Index(n.table.GetOwners(), memberID); index >= 0 {
			return index
		}
		return int(memberID >> 40)
	}
	columnCount := tagstorev1.GetRelayColumnCount(int(n.table.GetActiveRelayCount()))
	return getIndex(senderID)*columnCount + getIndex(recipientID)%columnCount
}

// countSenders estimates the members that send through the relay of s.
func (n *network) countSenders(s *session) int {
	relayCount := max(int(n.table.GetActiveRelayCount()), 1)
	return (len(s.links) + 1) * tagstorev1.GetRelayColumnCount(relayCount) / relayCount
}

// findLink prefers the relay with the index first, then the other active ones, then the standby. It may return nil.
func (n *network) findLink(peerID uint64, first int) *link {
	activeCount := int(n.table.GetActiveRelayCount())
	for i := range n.table.GetRelays() {
		if i < activeCount {
			// The senders of a lost relay spread over the others.
			if i > 0 {
				i = 1 + (i+first/activeCount)%(activeCount-1)
			}
			i = (i + first) % activeCount
		}
		for _, l := range slices.Backward(n.linksByMember[peerID]) {
			if l.session.gateway.Id == n.table.Relays[i].Id {
				return l
			}
		}
	}
	return nil
}

// findReplyLink returns the link with id to the member of arrival. If this end does not have it, that is arrival.
func (n *network) findReplyLink(arrival *link, id uint32) *link {
	for _, l := range n.linksByMember[arrival.memberID] {
		if l.id == id {
			return l
		}
	}
	return arrival
}

package membership

// Two calls of Initialize can choose their voters at once, each from a reply that predates the other's
// choice. With a voter in common, one cluster yields. Otherwise both would form. So a call first chooses,
// which its replies then show, and afterwards asks every other initializer again before it claims a
// voter. At least one of two calls sees the other's choice. A call stores its choice before the first
// claim, since the voters can form their cluster after it has ended, or its node has restarted.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// listOtherInitializers returns the nodes that have begun an initialization, according to any reply.
func (call *initialization) listOtherInitializers() (ids []protocol.NodeID) {
	for _, reply := range call.replies {
		ids = append(ids, reply.Initializers...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id protocol.NodeID) bool { return id == call.agent.config.Info.ID })
}

// checkSingleCluster fails if, according to the replies of the discovery, another call could succeed too.
func (call *initialization) checkSingleCluster(voters []protocol.Voter) error {
	for _, id := range slices.Sorted(maps.Keys(call.replies)) {
		if err := checkCommonVoter(call.replies[id], voters); err != nil {
			return err
		}
	}
	return nil
}

func checkCommonVoter(reply *protocol.DiscoverReply, voters []protocol.Voter) error {
	isDisjoint := func(otherVoters []protocol.NodeID) bool {
		return len(otherVoters) > 0 && !slices.ContainsFunc(voters, func(voter protocol.Voter) bool { return slices.Contains(otherVoters, voter.Node) })
	}
	if isDisjoint(reply.InitialVoters) {
		return fmt.Errorf("node %s is creating a cluster with the voters %v: %w", reply.Info.ID, reply.InitialVoters, ErrAlreadyInitialized)
	}
	if index := slices.IndexFunc(reply.EarlierVoters, isDisjoint); index >= 0 {
		return fmt.Errorf("node %s may have created a cluster with the voters %v: start or reconnect them, "+
			"or restart all other nodes on empty directories if they are permanently lost", reply.Info.ID, reply.EarlierVoters[index])
	}
	return nil
}

// storeChosenVoters reports whether the voters of the call are durable, and otherwise starts that write.
func (call *initialization) storeChosenVoters() (areStored bool) {
	a := call.agent
	d := &a.discovery
	voters := call.listVoterNodes()
	if slices.ContainsFunc(d.chosenVoters, func(stored []protocol.NodeID) bool { return slices.Equal(stored, voters) }) {
		return true
	}
	voterSets := append(slices.Clone(d.chosenVoters), voters)
	if a.config.StoreChosenVoters == nil {
		d.chosenVoters = voterSets
		return true
	}
	if !d.isStoring {
		d.isStoring = true
		a.config.StoreChosenVoters(voterSets, func(err error) {
			if d.isStoring = false; err == nil {
				d.chosenVoters, call.resendAt = voterSets, distantPast
			} else if a.initialization == call {
				a.finishInitialization(0, fmt.Errorf("store the initial voters %v: %w", voters, err))
			}
		})
	}
	return false
}

func (call *initialization) queryInitializers() {
	for _, id := range call.uncheckedInitializers {
		call.agent.env.Send(protocol.GetAgentAddress(id), &protocol.Discover{Advertisement: call.agent.buildAdvertisement(id), IncludePeers: true, Nonce: call.initialMap.ClusterID})
	}
}

// recordInitializerReply handles an answer to queryInitializers. Of two calls that both still check, that of the higher node ID ends.
func (a *Agent) recordInitializerReply(reply *protocol.DiscoverReply) {
	call := a.initialization
	if call == nil || !slices.Contains(call.uncheckedInitializers, reply.Info.ID) || reply.Nonce != call.initialMap.ClusterID || reply.ClusterID != 0 {
		return
	}
	if err := checkCommonVoter(reply, call.initialMap.Voters); err == nil {
		call.uncheckedInitializers = slices.DeleteFunc(call.uncheckedInitializers, func(id protocol.NodeID) bool { return id == reply.Info.ID })
		call.resendAt = distantPast
	} else if !reply.IsCheckingInitializers || reply.Info.ID < a.config.Info.ID {
		a.finishInitialization(0, err)
	}
}

package protocol

import "github.com/cespare/xxhash/v2"

// NodeID identifies a node by its advertised peer address, "host:port".
type NodeID string

// GetGatewayID returns the number, never 0, by which deciders know node's gateway.
func GetGatewayID(node NodeID) uint64 { return xxhash.Sum64String(string(node)) | 1 }

// Actor identifies a state machine within a node.
type Actor uint8

// The actors. Gateway lane i is ActorGateway+i; each lane has its own lease.
const (
	ActorMembership Actor = iota
	ActorSequencer
	ActorReplica
	ActorRouter
	ActorGateway
)

// Address identifies a state machine in the cluster.
type Address struct {
	Node  NodeID
	Actor Actor
	// Via, if set, is the router through which messages travel. It is not encoded. See package forwarding.
	Via NodeID
}

// GetSequencerAddress returns the address of node's sequencer.
func GetSequencerAddress(node NodeID) Address { return Address{Node: node, Actor: ActorSequencer} }

// GetAgentAddress returns the address of node's membership agent, and of the machines that are attached to it.
func GetAgentAddress(node NodeID) Address { return Address{Node: node, Actor: ActorMembership} }

// WithRouter returns the address of the same machine with Via set to router.
func (a Address) WithRouter(router NodeID) Address {
	a.Via = router
	return a
}

// Message is a pointer to one of this package's message structs.
type Message any

// PartitionID is an index into ClusterMap.Partitions.
type PartitionID uint16

// MaxPartitionCount bounds the partition count of a cluster.
const MaxPartitionCount = 1024

// PartitionSet is a bitmap of partitions. The zero value is empty.
type PartitionSet []uint64

// Contains reports whether partition is in the set.
func (s PartitionSet) Contains(partition PartitionID) bool {
	return int(partition/64) < len(s) && s[partition/64]&(1<<(partition%64)) != 0
}

// Add inserts partition.
func (s *PartitionSet) Add(partition PartitionID) {
	for int(partition/64) >= len(*s) {
		*s = append(*s, 0)
	}
	(*s)[partition/64] |= 1 << (partition % 64)
}

// LeaseID is the index of the log entry that granted a gateway lease, plus History.LeaseOffset.
type LeaseID uint64

// AttemptID identifies one prepared record. Sequence counts from 1 per lease.
type AttemptID struct {
	Lease    LeaseID
	Sequence uint64
}

package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

type testVersionStore struct {
	supported protocol.VersionRange
	version   atomic.Uint32
}

func (s *testVersionStore) GetVersion() protocol.ClusterVersion {
	return protocol.ClusterVersion(s.version.Load())
}

func (s *testVersionStore) AdoptVersion(version protocol.ClusterVersion) (err error) {
	if version > s.GetVersion() {
		if err = s.supported.CheckVersion(version); err == nil {
			s.version.Store(uint32(version))
		}
	}
	return err
}

type versionedNode struct {
	*testNode
	store *testVersionStore
}

func startVersionedNode(t *testing.T, clusterID uint64, minVersion, maxVersion, version protocol.ClusterVersion) versionedNode {
	store := &testVersionStore{supported: protocol.VersionRange{Min: minVersion, Max: maxVersion}}
	store.version.Store(uint32(version))
	return versionedNode{startTestNode(t, clusterID, func(config *Config) { config.Versions, config.VersionStore = store.supported, store }), store}
}

func (n versionedNode) deliverTo(t *testing.T, receiver versionedNode, from protocol.Actor) {
	n.Send(from, receiver.address, &protocol.HeadRequest{})
	receiver.receiveDelivery(t)
}

// awaitRefusals sends until the handshake has failed at both ends.
func (n versionedNode) awaitRefusals(t *testing.T, receiver versionedNode, expected string) {
	require.Eventually(t, func() bool {
		n.Send(protocol.ActorReplica, receiver.address, &protocol.HeadRequest{})
		return n.GetVersionRefusal() != nil && receiver.GetVersionRefusal() != nil
	}, testTimeout, time.Millisecond)
	require.ErrorContains(t, n.GetVersionRefusal(), expected)
	require.ErrorContains(t, receiver.GetVersionRefusal(), expected)
	require.Empty(t, receiver.deliveries)
}

func TestReceiverAdoptsARaisedVersionBeforeTheDelivery(t *testing.T) {
	sender, receiver := startVersionedNode(t, 1, 6, 7, 6), startVersionedNode(t, 1, 6, 7, 6)
	sender.deliverTo(t, receiver, protocol.ActorReplica)
	require.EqualValues(t, 6, receiver.store.GetVersion())
	require.NoError(t, sender.store.AdoptVersion(7))
	sender.deliverTo(t, receiver, protocol.ActorReplica)
	require.EqualValues(t, 7, receiver.store.GetVersion())
}

func TestDiscoveryLeavesAnEmptyNodeWithoutAVersion(t *testing.T) {
	sender, receiver := startVersionedNode(t, 1, 7, 8, 7), startVersionedNode(t, 0, 6, 7, 0)
	sender.deliverTo(t, receiver, protocol.ActorMembership)
	require.Zero(t, receiver.store.GetVersion())
	sender.deliverTo(t, receiver, protocol.ActorSequencer)
	require.EqualValues(t, 7, receiver.store.GetVersion())
}

func TestRaiseEndsTheConnectionsOfAPeerThatCannotFollow(t *testing.T) {
	for _, isRaisedNodeSending := range []bool{true, false} {
		sender, receiver := startVersionedNode(t, 1, 6, 6, 6), startVersionedNode(t, 1, 6, 7, 6)
		raised := receiver
		if isRaisedNodeSending {
			sender, receiver = receiver, sender
		}
		sender.deliverTo(t, receiver, protocol.ActorReplica)
		require.NoError(t, raised.store.AdoptVersion(7))
		sender.awaitRefusals(t, receiver, "install a release that supports version 7")
	}
}

func TestReleaseThatSkipsAVersionIsRefused(t *testing.T) {
	startVersionedNode(t, 0, 7, 8, 0).awaitRefusals(t, startVersionedNode(t, 1, 6, 7, 6), "`tagstore raise-version 7`")
	startVersionedNode(t, 0, 7, 8, 0).awaitRefusals(t, startVersionedNode(t, 0, 6, 6, 0), "install the same release on both")
}

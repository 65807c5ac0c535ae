package transport

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// testRecord is the DNS record of every name.
type testRecord struct{ addresses atomic.Pointer[[]string] }

func (r *testRecord) setAddresses(targets ...protocol.Address) {
	var addresses []string
	for _, target := range targets {
		addresses = append(addresses, string(target.Node))
	}
	r.addresses.Store(&addresses)
}

func (r *testRecord) installResolver(config *Config) {
	config.Resolve = func(context.Context, string) ([]string, error) { return *r.addresses.Load(), nil }
}

var namedAddress = protocol.Address{Node: "name.invalid:7402"}

func setNamedID(config *Config) { config.Node = namedAddress.Node }

// sendUntilDelivered repeats message, as the state machines do.
func sendUntilDelivered(t *testing.T, sender *testNode, message protocol.Message, receivers ...*testNode) {
	for _, receiver := range receivers {
		require.Eventually(t, func() bool {
			sender.Send(protocol.ActorMembership, namedAddress, message)
			return len(receiver.deliveries) > 0
		}, testTimeout, 10*time.Millisecond)
	}
}

func TestStaleNameDeliversNothingToAnotherNodeAndRecovers(t *testing.T) {
	var record testRecord
	sender := startTestNode(t, 1, record.installResolver, func(config *Config) { config.Seeds = []string{string(namedAddress.Node)} })
	other, expected := startTestNode(t, 1), startTestNode(t, 1, setNamedID)
	record.setAddresses(other.address)
	sender.Send(protocol.ActorGateway, namedAddress, &protocol.HeadRequest{})
	require.Eventually(t, func() bool { return sender.Statistics.DroppedMessages.Load() == 1 }, testTimeout, time.Millisecond)

	record.setAddresses(expected.address)
	sendUntilDelivered(t, sender, &protocol.HeadRequest{}, expected)
	require.Empty(t, other.deliveries)
}

func TestNodeIsFoundAmongUnresponsiveAndForeignAddresses(t *testing.T) {
	var record testRecord
	sender, other, expected := startTestNode(t, 1, record.installResolver), startTestNode(t, 1), startTestNode(t, 1, setNamedID)
	_, unresponsive := openListener(t)
	record.setAddresses(unresponsive, other.address, expected.address)
	// Without a configured seed, this is an invitation for one member.
	sender.Send(protocol.ActorMembership, namedAddress, &protocol.Discover{})
	expected.receiveDelivery(t)
	require.Empty(t, other.deliveries)
}

func TestSeedNameReachesEveryAddressAndIsResolvedAgain(t *testing.T) {
	var record testRecord
	sender := startTestNode(t, 0, record.installResolver, func(config *Config) { config.Seeds = []string{string(namedAddress.Node)} })
	_, unresponsive := openListener(t)
	var receivers []*testNode
	addresses := []protocol.Address{unresponsive}
	for range maxSeedFanOut + 2 {
		added := startTestNode(t, 0)
		receivers, addresses = append(receivers, added), append(addresses, added.address)
	}
	record.setAddresses(addresses...)
	sendUntilDelivered(t, sender, &protocol.Discover{}, receivers...)

	replacement := startTestNode(t, 0)
	record.setAddresses(replacement.address)
	sendUntilDelivered(t, sender, &protocol.Discover{}, replacement)
}

func TestSeedIsIdentifiedOnlyByAMajorityOfOneAddressFamily(t *testing.T) {
	var record testRecord
	sender, first, second := startTestNode(t, 0, record.installResolver), startTestNode(t, 0), startTestNode(t, 0)
	listener, closed := openListener(t)
	require.NoError(t, listener.Close())
	identifySeed := func(addresses ...protocol.Address) []protocol.NodeID {
		record.setAddresses(addresses...)
		results := make(chan []protocol.NodeID)
		sender.IdentifySeed(namedAddress.Node, func(nodes []protocol.NodeID) { results <- nodes })
		return <-results
	}
	require.Empty(t, identifySeed(first.address, closed))
	require.ElementsMatch(t, []protocol.NodeID{first.address.Node, second.address.Node}, identifySeed(first.address, closed, second.address))
	closedIPv6 := protocol.Address{Node: protocol.NodeID(strings.Replace(string(closed.Node), "127.0.0.1", "[::ffff:127.0.0.1]", 1))}
	require.Equal(t, []protocol.NodeID{first.address.Node}, identifySeed(first.address, closedIPv6))
}

package transport

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/ports"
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
	// Without a configured seed, this is the discovery of one member.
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

func TestEachSeedScopeAwaitsItsAddresses(t *testing.T) {
	const seed = protocol.NodeID("seed.invalid:7402")
	var record testRecord
	sender := startTestNode(t, 0, func(config *Config) {
		config.Resolve = func(_ context.Context, name string) ([]string, error) {
			if name == string(seed) {
				return *record.addresses.Load(), nil
			}
			return []string{name}, nil
		}
	})
	first, second, proxied := startTestNode(t, 0).address, startTestNode(t, 0).address, startTestNode(t, 0, setNamedID)
	proxy := protocol.Address{Node: protocol.NodeID(proxied.config.Listener.Addr().String())}
	var closedAddress string
	ports.ReserveForTest(t, &closedAddress)
	closed := protocol.Address{Node: protocol.NodeID(closedAddress), Actor: protocol.ActorReplica}
	toIPv6 := func(address protocol.Address) protocol.Address {
		return protocol.Address{Node: protocol.NodeID(strings.Replace(string(address.Node), "127.0.0.1", "[::ffff:127.0.0.1]", 1))}
	}
	type nodes = []protocol.NodeID
	for name, test := range map[string]struct {
		scope     protocol.SeedScope
		addresses []protocol.Address
		expected  nodes
	}{
		"half is no majority":           {protocol.SeedMajority, []protocol.Address{first, closed}, nil},
		"majority":                      {protocol.SeedMajority, []protocol.Address{first, closed, second}, nodes{first.Node, second.Node}},
		"majority of either family":     {protocol.SeedMajority, []protocol.Address{toIPv6(first), closed}, nodes{first.Node}},
		"all":                           {protocol.SeedAll, []protocol.Address{first, proxy, second}, nodes{first.Node, second.Node, namedAddress.Node}},
		"a majority is not all":         {protocol.SeedAll, []protocol.Address{first, closed, second}, nil},
		"all of the own family":         {protocol.SeedAll, []protocol.Address{first, toIPv6(closed), toIPv6(second)}, nodes{first.Node}},
		"all of the other family":       {protocol.SeedAll, []protocol.Address{toIPv6(first), closed}, nil},
		"all of the only family":        {protocol.SeedAll, []protocol.Address{toIPv6(first)}, nodes{first.Node}},
		"direct omits a proxied node":   {protocol.SeedDirect, []protocol.Address{first, proxy}, nodes{first.Node}},
		"direct omits the other family": {protocol.SeedDirect, []protocol.Address{proxy, toIPv6(first)}, nodes{}},
		"direct omits a closed address": {protocol.SeedDirect, []protocol.Address{first, closed, second}, nodes{first.Node, second.Node}},
		"direct needs one answer":       {protocol.SeedDirect, []protocol.Address{closed}, nil},
	} {
		record.setAddresses(test.addresses...)
		results := make(chan nodes)
		sender.IdentifySeed(seed, test.scope, func(identified nodes) { results <- identified })
		identified := <-results
		require.ElementsMatch(t, test.expected, identified, name)
		require.Equal(t, test.expected == nil, identified == nil, name)
	}
}

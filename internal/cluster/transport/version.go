package transport

// Every frame names the cluster version of its encodings, which is at least the one that its sender has adopted.
// The receiver adopts that before it delivers a message. So whatever path the data of a new version takes,
// each data directory is marked before the data reaches it.

import (
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

// VersionStore holds the highest cluster version that a node has learned. It is safe for concurrent use.
type VersionStore interface {
	// GetVersion returns 0 until the node has learned one.
	GetVersion() protocol.ClusterVersion
	// AdoptVersion makes a higher version durable. It fails, and stops the node, if the binary does not support version.
	AdoptVersion(version protocol.ClusterVersion) error
}

// unstoredVersion is the VersionStore of a transport without a data directory.
type unstoredVersion struct{}

func (unstoredVersion) GetVersion() protocol.ClusterVersion        { return 0 }
func (unstoredVersion) AdoptVersion(protocol.ClusterVersion) error { return nil }

// GetVersionRefusal returns the reason of the latest handshake that failed for its versions, or nil.
func (t *Transport) GetVersionRefusal() error {
	if refusal := t.versionRefusal.Load(); refusal != nil {
		return *refusal
	}
	return nil
}

// negotiateVersions returns the versions that the frames of a connection may have. Both ends get the same result.
func (t *Transport) negotiateVersions(own, peer handshake.Hello) (common protocol.VersionRange, err error) {
	ownRange, peerRange := own.Versions.Normalize(), peer.Versions.Normalize()
	common = protocol.VersionRange{Min: max(ownRange.Min, peerRange.Min, own.ClusterVersion, peer.ClusterVersion), Max: min(ownRange.Max, peerRange.Max)}
	if own.ClusterID != 0 && own.ClusterID == peer.ClusterID && peer.ClusterVersion > own.ClusterVersion {
		err = t.config.VersionStore.AdoptVersion(peer.ClusterVersion)
	}
	version := max(own.ClusterVersion, peer.ClusterVersion)
	switch {
	case err != nil:
	case version != 0 && !ownRange.Contains(version):
		err = fmt.Errorf("node %s refuses this node: %w", peer.Node, ownRange.CheckVersion(version))
	case version != 0 && !peerRange.Contains(version):
		err = fmt.Errorf("node %s is refused: %w", peer.Node, peerRange.CheckVersion(version))
	case common.Min > common.Max:
		err = fmt.Errorf("node %s supports %s, and this node %s: install the same release on both", peer.Node, peerRange, ownRange)
	}
	if err != nil {
		t.versionRefusal.Store(&err)
	}
	return common, err
}

// getFrameLabel returns the label of the next frame. After a raise beyond the
// peer's range it fails, and the next handshake tells that peer the reason.
func (c *connection) getFrameLabel() (frameLabel, error) {
	label := frameLabel{clusterID: c.transport.clusterID.Load(), version: max(c.versions.Min, c.transport.config.VersionStore.GetVersion())}
	return label, c.versions.CheckVersion(label.version)
}

// adoptFrameVersion precedes the delivery of received. A node that is still looking for
// a cluster stores nothing from an agent, and must not carry one cluster's version into another.
func (t *Transport) adoptFrameVersion(label frameLabel, received envelope) error {
	isJoining := label.clusterID == 0 || t.clusterID.Load() == 0
	if isJoining && (received.from == protocol.ActorMembership || received.to == protocol.ActorMembership) {
		return nil
	}
	return t.config.VersionStore.AdoptVersion(label.version)
}

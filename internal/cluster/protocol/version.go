package protocol

import (
	"fmt"
	"slices"
)

// ClusterVersion selects the encodings that nodes send and write. It is replicated
// in the map, and only an operator raises it. The package comment has the rules for a new one.
type ClusterVersion uint16

// FirstClusterVersion continues the numbers of data formats 1 to 5, whose releases could not run together.
const FirstClusterVersion ClusterVersion = 6

// ClusterVersion7 gates the encodings and effects that the sixth release lacks.
const ClusterVersion7 ClusterVersion = 7

// SupportedVersions are those at which this binary can be a member of a cluster. It reads the stored data of all earlier ones too.
var SupportedVersions = VersionRange{Min: FirstClusterVersion, Max: ClusterVersion7}

// VersionRange is inclusive. A zero bound, as in the registrations of data formats 1 to 5, means FirstClusterVersion.
type VersionRange struct{ Min, Max ClusterVersion }

// Normalize replaces zero bounds.
func (r VersionRange) Normalize() VersionRange {
	return VersionRange{Min: max(r.Min, FirstClusterVersion), Max: max(r.Max, FirstClusterVersion)}
}

// Contains reports whether version is in r.
func (r VersionRange) Contains(version ClusterVersion) bool {
	r = r.Normalize()
	return r.Min <= version && version <= r.Max
}

func (r VersionRange) String() string {
	if r = r.Normalize(); r.Min == r.Max {
		return fmt.Sprintf("cluster version %d", r.Min)
	}
	return fmt.Sprintf("cluster versions %d to %d", r.Min, r.Max)
}

// CheckVersion returns an error that names the operator's step, unless a binary with r can run at version.
func (r VersionRange) CheckVersion(version ClusterVersion) error {
	switch r = r.Normalize(); {
	case version > r.Max:
		return fmt.Errorf("the cluster version is %d, but the binary supports %s: install a release that supports version %d; a raised version cannot be rolled back", version, r, version)
	case version < r.Min:
		return fmt.Errorf("the cluster version is %d, but the binary supports %s: first run a release that supports versions %d and %d, and then `tagstore raise-version %d`",
			version, r, version, version+1, version+1)
	}
	return nil
}

// GetClusterVersion returns the version whose encodings a machine with this map may use.
func (m *ClusterMap) GetClusterVersion() ClusterVersion {
	return max(m.ClusterVersion, FirstClusterVersion)
}

// CheckRaise returns an error unless the cluster version may become version.
func (m *ClusterMap) CheckRaise(version ClusterVersion) error {
	if current := m.GetClusterVersion(); version < current {
		return fmt.Errorf("the cluster version is %d, and cannot be lowered to %d", current, version)
	}
	index := slices.IndexFunc(m.Nodes, func(node Node) bool { return !node.Dead && !node.Versions.Contains(version) })
	if index < 0 {
		return nil
	}
	node := &m.Nodes[index]
	return fmt.Errorf("node %s supports %s: start it and every other node with a release that supports version %d, or drain it", node.ID, node.Versions, version)
}

// VersionRaise asks the leader to raise the cluster version. The sender learns the outcome from the map.
type VersionRaise struct {
	Version ClusterVersion
	// MapVersion must be that of the latest map. So a request that was reported as refused never takes effect later.
	MapVersion uint64
}

// Code implements Codable.
func (m *VersionRaise) Code(c *Codec) {
	CodeUint(c, &m.Version)
	c.Uvarint(&m.MapVersion)
}

// GetVersion returns the version of the encoding. A Code method tests it before each field that a later version added.
func (c *Codec) GetVersion() ClusterVersion { return c.version }

// CodeVersion starts a stored value. It codes the version of the encoding, which applies to the remaining fields, and returns it.
func (c *Codec) CodeVersion() ClusterVersion {
	CodeUint(c, &c.version)
	c.Require(1 <= c.version && c.version <= SupportedVersions.Max)
	return c.version
}

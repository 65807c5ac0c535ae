package protocol

// Code implements Codable.
func (id *NodeID) Code(c *Codec) {
	CodeString(c, id)
}

// Code implements Codable.
func (id *PartitionID) Code(c *Codec) {
	CodeUint(c, id)
	c.Require(*id < MaxPartitionCount)
}

// Code implements Codable.
func (s *PartitionSet) Code(c *Codec) {
	CodeSlice(c, s, func(word *uint64, c *Codec) { c.Fixed64(word) })
}

// Code implements Codable.
func (a *Address) Code(c *Codec) {
	a.Node.Code(c)
	CodeUint(c, &a.Actor)
}

// Code implements Codable.
func (n *NodeInfo) Code(c *Codec) {
	n.ID.Code(c)
	CodeString(c, &n.GRPCAddress)
	CodeString(c, &n.HTTPAddress)
	CodeString(c, &n.Zone)
	CodeString(c, &n.Machine)
	CodeUint(c, &n.Roles)
	if c.version >= FirstClusterVersion {
		CodeString(c, &n.Release)
		CodeUint(c, &n.Versions.Min)
		CodeUint(c, &n.Versions.Max)
		CodeUint(c, &n.CoreCount)
	}
}

// Code implements Codable.
func (n *Node) Code(c *Codec) {
	n.NodeInfo.Code(c)
	c.Fixed64(&n.Nonce)
	c.Uvarint(&n.Incarnation)
	c.Position(&n.StartPosition)
	c.Bool(&n.Down, &n.Dead, &n.Draining)
}

// Code implements Codable.
func (p *Partition) Code(c *Codec) {
	CodeSlice(c, &p.Replicas, (*NodeID).Code)
	p.Learner.Code(c)
	p.Source.Code(c)
	p.Outgoing.Code(c)
	c.Position(&p.SwapPosition)
	c.Uvarint(&p.ChangedVersion)
}

// Code implements Codable.
func (v *Voter) Code(c *Codec) {
	v.Node.Code(c)
	c.Uvarint(&v.MemberID)
	if c.GetVersion() >= ClusterVersion7 {
		c.Bool(&v.Learner, &v.IsLatestPromotion)
	} else {
		c.Bool(&v.Learner)
	}
}

// Code implements Codable.
func (m *ClusterMap) Code(c *Codec) {
	m.CodePlacement(c)
	m.History.Code(c)
	m.Restore.Code(c)
}

// CodePlacement codes the fields that every version of a sequencer snapshot has.
func (m *ClusterMap) CodePlacement(c *Codec) {
	c.Fixed64(&m.ClusterID)
	c.Fixed64(&m.Hasher.Secret[0])
	c.Fixed64(&m.Hasher.Secret[1])
	CodeUint(c, &m.Hasher.PartitionCount)
	c.Uvarint(&m.Version)
	CodeSlice(c, &m.Nodes, (*Node).Code)
	CodeSlice(c, &m.Partitions, (*Partition).Code)
	CodeSlice(c, &m.Voters, (*Voter).Code)
	if c.version >= FirstClusterVersion {
		CodeUint(c, &m.ClusterVersion)
		c.Uvarint(&m.PurgeVersion)
	}
	m.TokenBindings.Code(c)
}

// Code implements Codable.
func (m *Register) Code(c *Codec) {
	m.Info.Code(c)
	c.Fixed64(&m.Nonce)
	c.Uvarint(&m.MapVersion)
}

// Code implements Codable.
func (m *Heartbeat) Code(c *Codec) {
	c.Uvarint(&m.MapVersion)
	CodeSlice(c, &m.Relayed, (*NodeID).Code)
	CodeSlice(c, &m.Registrations, (*Register).Code)
	CodeSlice(c, &m.Progress, (*NodeProgress).Code)
	m.TokenBindings.Code(c)
}

// Code implements Codable.
func (p *NodeProgress) Code(c *Codec) {
	p.Node.Code(c)
	p.Report.Code(c)
}

// Code implements Codable.
func (m *MapUpdate) Code(c *Codec) {
	c.Fixed64(&m.ClusterID)
	m.Recoveries.Code(c)
	m.Leader.Code(c)
	c.Uvarint(&m.Term)
	CodeOptional(c, &m.Map, (*ClusterMap).Code)
	CodeOptional(c, &m.Delta, (*MapDelta).Code)
}

// Code implements Codable.
func (d *MapDelta) Code(c *Codec) {
	c.Uvarint(&d.BaseVersion)
	c.Uvarint(&d.Version)
	CodeUint(c, &d.ClusterVersion)
	c.Uvarint(&d.PurgeVersion)
	CodeSlice(c, &d.Nodes, (*Node).Code)
	CodeSlice(c, &d.Removed, (*NodeID).Code)
	CodeSlice(c, &d.Partitions, (*ChangedPartition).Code)
	CodeSlice(c, &d.Voters, (*Voter).Code)
	d.Restore.Code(c)
	d.TokenBindings.Code(c)
}

// Code implements Codable.
func (p *ChangedPartition) Code(c *Codec) {
	p.ID.Code(c)
	p.Placement.Code(c)
}

// Code implements Codable.
func (m *Drain) Code(c *Codec) {
	m.Node.Code(c)
	c.Uvarint(&m.MapVersion)
}

// Code implements Codable.
func (m *Bootstrap) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
	CodeOptional(c, &m.Map, (*ClusterMap).Code)
	c.Require(m.Map != nil)
}

// Code implements Codable.
func (m *BootstrapReply) Code(c *Codec) {
	c.Fixed64(&m.Nonce)
	c.Fixed64(&m.ClusterID)
}

// Code implements Codable.
func (a *Advertisement) Code(c *Codec) {
	a.Info.Code(c)
	c.Fixed64(&a.ClusterID)
	CodeSlice(c, &a.Contacts, (*Address).Code)
}

// Code implements Codable.
func (m *Discover) Code(c *Codec) {
	m.Advertisement.Code(c)
	c.Bool(&m.IncludePeers)
	c.Uvarint(&m.Nonce)
}

// Code implements Codable.
func (m *DiscoverReply) Code(c *Codec) {
	m.Advertisement.Code(c)
	c.Bool(&m.IncludesPeers, &m.IsCheckingInitializers)
	c.Uvarint(&m.Nonce)
	CodeSlice(c, &m.Peers, (*NodeID).Code)
	CodeSlice(c, &m.Initializers, (*NodeID).Code)
	CodeSlice(c, &m.Seeds, (*NodeID).Code)
	CodeUint(c, &m.RetryDelayMilliseconds)
	CodeSlice(c, &m.InitialVoters, (*NodeID).Code)
	CodeSlice(c, &m.EarlierVoters, func(voters *[]NodeID, c *Codec) { CodeSlice(c, voters, (*NodeID).Code) })
}

// Code implements Codable.
func (m *MapChange) Code(c *Codec) {
	CodeSlice(c, &m.Registrations, (*Register).Code)
	CodeSlice(c, &m.Nodes, (*NodeChange).Code)
	CodeSlice(c, &m.Moves, (*Move).Code)
	if c.version >= FirstClusterVersion {
		CodeOptional(c, &m.Raise, (*VersionRaise).Code)
		CodeOptional(c, &m.Purge, (*PurgeRequest).Code)
	}
	m.TokenBindings.Code(c)
}

// Code implements Codable.
func (n *NodeChange) Code(c *Codec) {
	CodeUint(c, &n.Kind)
	n.Node.Code(c)
	c.Uvarint(&n.Incarnation)
}

// Code implements Codable.
func (m *Move) Code(c *Codec) {
	CodeUint(c, &m.Kind)
	m.Partition.Code(c)
	m.Learner.Code(c)
	m.Source.Code(c)
	c.Uvarint(&m.ChangedVersion)
}

// Code implements Codable.
func (*ClusterQuery) Code(*Codec) {}

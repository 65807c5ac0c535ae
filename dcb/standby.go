package dcb

// StandbyStatus describes a cluster that follows another.
type StandbyStatus struct {
	SourceID        string   `json:"sourceId"`
	SourceEndpoints []string `json:"sourceEndpoints"`
	// SourcePosition is the latest head that the source has reported, or 0.
	SourcePosition uint64 `json:"sourcePosition"`
	// LagSeconds bounds the staleness: the standby has every event that the source had committed so long ago.
	// It is nil while no node that has answered knows a bound.
	LagSeconds *float64 `json:"lagSeconds,omitempty"`
}

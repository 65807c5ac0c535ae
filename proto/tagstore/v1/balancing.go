package tagstorev1

// BalancingHeader is the request header with which a Pipeline stream declares
// that its client follows PipelineResponse.move_to and fallback_gateway.
const BalancingHeader = "tagstore-balancing"

// The values of BalancingHeader.
const (
	// BalancingUnassigned lets the first response name a gateway with fewer clients.
	BalancingUnassigned = "unassigned"
	// BalancingAssigned is for a stream that follows advice or replaces a failed one.
	BalancingAssigned = "assigned"
)

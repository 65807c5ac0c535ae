package protocol

// SeedScope selects the nodes that the identification of a seed returns. The result is nil if too few addresses answer.
type SeedScope int

const (
	// SeedMajority selects the nodes at more than half of the IPv4 or of the IPv6 addresses.
	// The families count separately because a node may have both and listen on one.
	SeedMajority SeedScope = iota
	// SeedAll selects the nodes at all addresses of one family, which does not depend on who answers:
	// IPv6 if the seed has no other address, or if it has one and this node listens on one IPv6 address.
	SeedAll
	// SeedDirect needs one answer at the addresses of SeedAll. It selects the nodes whose own ID resolves to the address
	// at which they answered, possibly none. Behind another address, such as a load balancer's, the next dial may reach another node.
	SeedDirect
)

// CountRequiredAnswers returns how many of addressCount addresses of one family must answer.
func (s SeedScope) CountRequiredAnswers(addressCount int) int {
	switch s {
	case SeedMajority:
		return addressCount/2 + 1
	case SeedDirect:
		return 1
	default:
		return addressCount
	}
}

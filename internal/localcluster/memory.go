package localcluster

// minAvailableBytesPerNode is what a single node with the default --memory requires for preallocation.
const minAvailableBytesPerNode = 12 << 30

// limitPreallocation clears PreallocateMemory unless availableBytes suffice for all nodes together.
// A node's own check is insufficient: nodes that start concurrently all count the same available memory.
func (c *Config) limitPreallocation(nodeCount int, availableBytes int64) {
	c.PreallocateMemory = c.PreallocateMemory && availableBytes >= int64(nodeCount)*minAvailableBytesPerNode
}

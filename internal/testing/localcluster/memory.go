package localcluster

import "github.com/wildgate/tagstore/internal/server/node"

// limitPreallocation clears PreallocatedNodeBytes unless availableBytes suffice for all nodes together.
// A node's own check is insufficient: nodes that start concurrently all count the same available memory.
func (c *Config) limitPreallocation(nodeCount int, availableBytes int64) {
	if availableBytes < int64(nodeCount)*node.MinAvailableMemoryFactor*c.PreallocatedNodeBytes {
		c.PreallocatedNodeBytes = 0
	}
}

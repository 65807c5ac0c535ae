package localcluster

import "github.com/wildgate/tagstore/internal/server/node"

// limitPreallocation clears PreallocateMemory unless availableBytes suffice for all nodes together.
// A node's own check is insufficient: nodes that start concurrently all count the same available memory.
func (c *Config) limitPreallocation(nodeCount int, availableBytes int64) {
	c.PreallocateMemory = c.PreallocateMemory && availableBytes >= int64(nodeCount)*node.DefaultMinAvailableBytes
}

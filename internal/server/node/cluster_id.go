package node

import "fmt"

// getClusterID returns "" until the node has registered.
func (n *Node) getClusterID() string {
	if view := n.view.Load(); view != nil {
		return fmt.Sprintf("%016x", view.Map.ClusterID)
	}
	return ""
}

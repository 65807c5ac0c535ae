package sequencer

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// recordDownNodes follows each change of the nodes in clusterMap. It replaces downSince, which a Controller may share.
func (s *state) recordDownNodes() {
	downSince := map[protocol.NodeID]time.Duration{}
	for index := range s.clusterMap.Nodes {
		if node := &s.clusterMap.Nodes[index]; node.Down {
			since, wasDown := s.downSince[node.ID]
			if !wasDown {
				since = s.getTime()
			}
			downSince[node.ID] = since
		}
	}
	s.downSince = downSince
}

package lane

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

func newLookupTimeoutError(set *replicaSet) *dcb.Error {
	var first protocol.PartitionID
	for !set.partitions.Contains(first) {
		first++
	}
	failure := translate.NewLookupTimeoutError(first)
	failure.IsPartitionDown = set.isDown()
	return failure
}

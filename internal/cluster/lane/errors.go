package lane

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// newUnsupportedError names what only the other write path can do so far.
func newUnsupportedError(feature string) *dcb.Error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "this node was built with the tag columnar, and does not support %s", feature)
}

func newLookupTimeoutError(set *replicaSet) *dcb.Error {
	var first protocol.PartitionID
	for !set.partitions.Contains(first) {
		first++
	}
	return translate.NewLookupTimeoutError(first)
}

package membership

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// RaiseVersion asks the cluster to use version. It calls done once, possibly before
// it returns: with nil as soon as the map has that version, or with a *dcb.Error.
func (a *Agent) RaiseVersion(version protocol.ClusterVersion, done func(error)) {
	var sentMapVersion uint64
	resendAt := distantPast
	a.startOperation("the raise of the cluster version", done, func(now time.Duration) (isFinished bool, err error) {
		if a.clusterMap.GetClusterVersion() == version {
			return true, nil
		}
		if err := a.clusterMap.CheckRaise(version); err != nil {
			return true, dcb.Errorf(dcb.CodeInvalidArgument, "%v", err)
		}
		if now >= resendAt || sentMapVersion != a.clusterMap.Version {
			resendAt, sentMapVersion = now+placement.HeartbeatInterval, a.clusterMap.Version
			a.env.Send(protocol.GetSequencerAddress(a.leader), &protocol.VersionRaise{Version: version, MapVersion: sentMapVersion})
		}
		return false, nil
	})
}

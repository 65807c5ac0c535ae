package node

import (
	"os"
	"runtime"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// minLeaderThreadCount leaves threads to the sockets while the sequencer's loop runs and its log syncs.
// Go preempts neither for a frame that is ready, but the kernel does. See journal/sequencer-throughput.md.
const minLeaderThreadCount = 4

// leaderThreads raises GOMAXPROCS on a small machine while its node leads and hosts no replicas.
type leaderThreads struct{ isRaised bool }

// adoptView affects the whole process. It does nothing if the GOMAXPROCS variable is set.
func (t *leaderThreads) adoptView(view *protocol.View, id protocol.NodeID) {
	switch isNeeded := view.Leader == id && !view.Map.HostsReplicas(id); {
	case isNeeded && runtime.GOMAXPROCS(0) < minLeaderThreadCount && os.Getenv("GOMAXPROCS") == "":
		runtime.GOMAXPROCS(minLeaderThreadCount)
		t.isRaised = true
	case !isNeeded:
		t.restoreDefault()
	}
}

func (t *leaderThreads) restoreDefault() {
	if t.isRaised {
		runtime.SetDefaultGOMAXPROCS()
		t.isRaised = false
	}
}

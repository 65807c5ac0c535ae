package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/balance"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/cputime"
	"github.com/wildgate/tagstore/internal/server/api"
)

// startBalancer reports the clients of server to the leader, and plans the moves while this node leads.
func (n *Node) startBalancer(server *api.Server) {
	balancer := balance.New(n.membership.loop, balance.Config{
		Registry:     server.Clients(),
		CoreCount:    runtime.GOMAXPROCS(0),
		GetBusyTimes: n.getBusyTimes,
		IsReady:      server.AcceptsClients,
		HandOver: func(successors []protocol.NodeID) {
			if n.sequencer.loop != nil {
				n.sequencer.loop.Post(func() { n.sequencer.machine.StartHandoverTo(successors) })
			}
		},
	})
	n.membership.loop.Post(func() { n.membership.machine.AttachMachine(balancer) })
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (n *Node) getBusyTimes(includesMachine bool) balance.BusyTimes {
	times := balance.BusyTimes{Process: getProcessorTime()}
	for _, gateway := range n.lanes {
		times.Lane += gateway.loop.BusyTime() / time.Duration(len(n.lanes))
	}
	if n.sequencer.loop != nil {
		times.Sequencer = n.sequencer.loop.BusyTime()
	}
	if includesMachine {
		times.Machine, times.Stolen = cputime.GetMachineTimes()
	}
	return times
}

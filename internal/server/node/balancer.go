package node

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/wildgate/tagstore/internal/cluster/balance"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/api"
)

// startBalancer reports the clients of server to the leader, and plans the moves while this node leads.
func (n *Node) startBalancer(server *api.Server) {
	startTime := time.Now()
	balancer := balance.New(n.membership.loop, balance.Config{
		Registry:         server.Clients(),
		CoreCount:        runtime.GOMAXPROCS(0),
		GetProcessorTime: getProcessorTime,
		MeasureProcessor: balance.IncludeStolenTime(balance.MeasureProcessor, getStolenTime, func() time.Duration { return time.Since(startTime) }),
		GetSequencerBusyTime: func() time.Duration {
			if n.sequencer.loop == nil {
				return 0
			}
			return n.sequencer.loop.BusyTime()
		},
		GetLaneBusyTime:    n.getLaneBusyTime,
		GetMachineBusyTime: getMachineBusyTime,
		IsReady:            server.AcceptsClients,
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

// getMachineBusyTime includes the time that a hypervisor withheld.
func getMachineBusyTime() time.Duration {
	return readTimePerCore(func(total procfs.CPUStat) float64 {
		return total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ + total.Steal
	})
}

func getStolenTime() time.Duration {
	return readTimePerCore(func(total procfs.CPUStat) float64 { return total.Steal })
}

// readTimePerCore returns 0 without Linux's /proc.
func readTimePerCore(selectSeconds func(procfs.CPUStat) float64) time.Duration {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := fs.Stat()
	if err != nil {
		return 0
	}
	return time.Duration(selectSeconds(statistics.CPUTotal) * float64(time.Second) / float64(max(len(statistics.CPU), 1)))
}

func (n *Node) getLaneBusyTime() (mean time.Duration) {
	for _, gateway := range n.lanes {
		mean += gateway.loop.BusyTime() / time.Duration(len(n.lanes))
	}
	return mean
}

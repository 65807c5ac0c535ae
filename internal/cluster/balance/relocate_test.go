package balance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestMainClientLeavesOnlyASaturatedGateway(t *testing.T) {
	type report = protocol.LoadReport
	saturated := report{BenchmarkTime: 100, Utilization: 800, IsSaturated: true, MainClientID: 7, CallRate: 50}
	unused := report{BenchmarkTime: 100}
	move, reverseMove := protocol.ClientMove{ClientID: 7, Target: "target"}, protocol.ClientMove{ClientID: 8, Target: "source"}
	for name, test := range map[string]struct {
		source, target report
		expectedMoves  []protocol.ClientMove
	}{
		"busy on a slower machine":         {report{BenchmarkTime: 150, Utilization: 400, MainClientID: 7}, unused, nil},
		"saturated":                        {saturated, unused, []protocol.ClientMove{move}},
		"saturated on the fastest machine": {saturated, report{BenchmarkTime: 200}, nil},
		"the target has other work":        {saturated, report{BenchmarkTime: 100, Utilization: 500}, nil},
		"the target has an equal client":   {saturated, report{BenchmarkTime: 100, Utilization: 300, MainClientID: 8, CallRate: 45}, nil},
		"the target is hardly idler":       {saturated, report{BenchmarkTime: 100, Utilization: 550, MainClientID: 8, CallRate: 20}, nil},
		"the target has a lighter client": {
			saturated, report{BenchmarkTime: 100, Utilization: 300, MainClientID: 8, CallRate: 20}, []protocol.ClientMove{move, reverseMove},
		},
	} {
		b := New(machinetest.NewEnvironment(protocol.Address{Node: "leader"}, 1), Config{})
		b.peers["source"], b.peers["target"] = &peer{report: test.source}, &peer{report: test.target}
		source := &plannedGateway{GatewayLoad: protocol.GatewayLoad{Node: "source", ClientCount: 1, Utilization: test.source.Utilization}}
		target := &plannedGateway{GatewayLoad: protocol.GatewayLoad{Node: "target", ClientCount: 1, Utilization: test.target.Utilization}}
		b.relocateClient([]*plannedGateway{source, target})
		require.Equal(t, test.expectedMoves, append(source.moves, target.moves...), name)
	}
}

package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestOverloadOfSmallTasksDoesNotStarveLargeOnes(t *testing.T) {
	env := machinetest.NewEnvironment(protocol.Address{}, 1)
	pool := readPool{node: &node{env: env, config: Config{CoreCount: 1}}}
	const stepCount, smallWork = 400, 200
	runCounts := map[int]int{}
	// Each step adds three tasks, and completes one.
	for step := range stepCount {
		works := []int{smallWork, smallWork, smallWork}
		works[step%len(works)] = maxTaskWork
		for _, work := range works {
			pool.addTask(longClass, readTask{receivedAt: env.Time, work: work, run: func() {}, finish: func(hasRun bool) {
				if hasRun && step >= stepCount/2 {
					runCounts[work]++
				}
			}})
		}
		env.Time += lookupTimeout / 20
		running := env.Tasks[0]
		env.Tasks = env.Tasks[1:]
		running.Done()
	}
	require.Greater(t, runCounts[maxTaskWork], runCounts[smallWork]/3, "a third of the arrivals is large")
}

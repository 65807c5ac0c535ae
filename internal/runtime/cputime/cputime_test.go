package cputime

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMachineTimesAreMeansOverTheCores(t *testing.T) {
	busy, stolen := parseMachineTimes(strings.NewReader("cpu  100 2 30 5000 700 4 4 60 0 0\ncpu0 1\ncpu1 1\nintr 1\n"))
	require.Equal(t, time.Second, busy)
	require.Equal(t, 300*time.Millisecond, stolen)
	busy, stolen = parseMachineTimes(strings.NewReader(""))
	require.Zero(t, busy+stolen)
}

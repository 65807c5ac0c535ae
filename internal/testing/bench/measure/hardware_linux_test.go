package measure

import (
	"bytes"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeakMemoryOmitsThatOfTheParent(t *testing.T) {
	const childVariable, parentBytes = "TAGSTORE_TEST_IS_CHILD", 256 << 20
	if os.Getenv(childVariable) != "" {
		_, peakMemoryBytes := GetProcessUsage()
		require.Positive(t, peakMemoryBytes)
		require.Less(t, peakMemoryBytes, uint64(parentBytes))
		return
	}
	resident := bytes.Repeat([]byte{1}, parentBytes)
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
	runtime.KeepAlive(resident)
}

package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// See journal/bug-restore-with-many-tags-exceeds-memory.md.
func TestMemtablesOfManyPartitionsStayWithinTheirShareOfMemory(t *testing.T) {
	const memoryBytes = 128 << 20 / 3 // Config.MemoryBytes in a node of 256 MiB.
	checkShare := func(partitionCount int64) error {
		if totalBytes := 2 * partitionCount * getMemtableShare(memoryBytes, partitionCount); totalBytes > memoryBytes/2 {
			return fmt.Errorf("the memtables may take %d MiB; expected at most %d", totalBytes>>20, memoryBytes/2>>20)
		}
		return nil
	}
	require.NoError(t, checkShare(64))
	knownbug.Expect(t, "the memtables may take 128 MiB", checkShare(1024))
}

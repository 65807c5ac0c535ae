package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestKnownBugReplicasStayOnADiskThatAppendsHaveFilled(t *testing.T) {
	f := newFixtureWithData(t, sufficientDiskBytes)
	f.fullNode = getNodeID(0)
	storedBytes := f.getStoredBytes(f.fullNode)
	f.diskBytes[f.fullNode] = storedBytes
	f.runFor(time.Minute)
	var checkError error
	if f.getStoredBytes(f.fullNode) >= storedBytes {
		checkError = fmt.Errorf("the full node still stores %d bytes, although the others have space", storedBytes)
	}
	knownbug.Expect(t, "the full node still stores", checkError)
}

package blockstore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// damageColumns flips a bit of their checksum, and returns a function that puts the intact file back.
func (c *faultCluster) damageColumns(extent logExtent) (putBack func()) {
	var checksum [4]byte
	require.NoError(c.t, c.a.store.log.Read(extent.address+recordlog.HeaderBytes+format.BlockHeaderBytes-uint64(len(checksum)), checksum[:]))
	path, _, _ := c.a.store.log.DescribeSegment(extent.address)
	content := c.readFiles(c.a, "log")[path]
	offset := bytes.Index(content, checksum[:])
	require.GreaterOrEqual(c.t, offset, 0)
	c.overwriteFile(c.a, path, offset, []byte{content[offset] ^ 1})
	return func() { c.replaceFile(c.a, path, content) }
}

// countAnswers waits for the requests that startRequests sends, and compares their answers with the model.
func (c *faultCluster) countAnswers(startRequests func()) int {
	c.expectations, c.answeredCount = map[uint64]func(protocol.Message){}, 0
	startRequests()
	c.runUntil("a request has no answer", func() bool { return len(c.expectations) == 0 })
	return c.answeredCount
}

func (c *faultCluster) canReadTags(after uint64) bool {
	return c.countAnswers(func() {
		for range 20 {
			c.startRead(0, protocol.EventRequest{After: after, Through: c.head, Tags: []format.Fingerprint{c.drawTag(3)}})
		}
	}) == 20
}

func (c *faultCluster) canLookUp(request protocol.EpochRequest) bool {
	return c.countAnswers(func() {
		request.ID = c.newID()
		c.expectations[request.ID] = func(protocol.Message) {}
		c.sendToNode(0, laneAddress, &request)
	}) == 1
}

func (c *faultCluster) restartWithDamage() {
	c.trimFeed()
	c.restartAfterPowerLoss(0)
	c.waitForProblem("put an intact copy")
	c.runUntil("the index does not pass the damage", func() bool { return c.a.store.indexer.lagging == nil && c.a.getDurablePosition() == c.head })
	c.runRounds(20)
}

func TestSingleNodeWithADamagedReplayServesAllThatItsColumnsAnswer(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(5)
	intactAfter := c.head
	c.appendEpochs(5)
	c.damageEntry(c.a, listAllReferences(c.a).runs[0].extent)
	for _, lostName := range []string{"unused", "index", checkpointName} {
		c.replaceFile(c.a, c.a.store.getPath(lostName), nil)
		c.restartWithDamage()
		require.True(t, c.canReadTags(intactAfter))
		var requestCount int
		answerCount := c.countAnswers(func() {
			for range 50 {
				c.startRandomLookups(0)
			}
			requestCount = len(c.expectations)
		})
		require.Equal(t, requestCount, answerCount)
		require.False(t, c.readEverything())
		c.appendEpochs(30)
	}
	require.Zero(t, c.probes["blockstore.index_hole"])
}

func TestSingleNodeWithDamagedColumnsRefusesOnlyWhatNeedsThem(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newFaultCluster(t, seed, 1)
			c.appendEpochs(2)
			damagedAfter := c.head
			c.appendEpochs(2)
			intactAfter, runs := c.head, listAllReferences(c.a).runs
			c.appendEpochs(2)
			putBack := c.damageColumns(runs[len(runs)-1].extent)
			// The files of the index get the later entries, and must keep the hole without a checkpoint.
			for _, lostName := range []string{"unused", "unused", checkpointName} {
				c.replaceFile(c.a, c.a.store.getPath(lostName), nil)
				c.restartWithDamage()
				require.True(t, c.canReadTags(intactAfter))
				require.Equal(t, 1, c.countAnswers(func() { c.startRead(0, protocol.EventRequest{Through: damagedAfter, Homes: hostedPartitions}) }))
				names := []format.Fingerprint{c.drawTag(3)}
				require.True(t, c.canLookUp(protocol.EpochRequest{Names: names, Totals: []protocol.TotalLookup{{After: intactAfter, TagCount: 1}}}))
				require.False(t, c.canLookUp(protocol.EpochRequest{Names: names, Totals: []protocol.TotalLookup{{After: damagedAfter, TagCount: 1}}}))
				require.False(t, c.canLookUp(protocol.EpochRequest{Keys: names}))
				require.False(t, c.readEverything())
				c.appendEpochs(90)
				require.Greater(t, c.a.store.indexer.index.GetFlushedPosition(0), intactAfter)
			}
			putBack()
			c.requireComplete()
			c.requireSelfSufficient()
		})
	}
}

func TestIndexThatHasTheEntriesOfDamagedColumnsIsKept(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	c.a.store.indexer.index.RequestFlush()
	c.runRounds(50)
	c.damageColumns(listAllReferences(c.a).runs[0].extent)
	c.restartWithDamage()
	require.True(t, c.canLookUp(protocol.EpochRequest{Keys: []format.Fingerprint{c.drawTag(3)}}))
	c.readEverything()
}

func TestTornCopyOfABlockIsNoPermanentDamage(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(3)
	for _, entry := range listAllReferences(c.a).entries {
		var logged span
		require.NoError(t, entry.extent.decodePayload(c.a.store.log.NewSnapshot(), &logged))
		blocks, isDurable := listDurableBlocks(&logged)
		require.True(t, isDurable)
		if len(blocks) > 0 {
			logged.durableEnd = blocks[0].Start
			_, isDurable = listDurableBlocks(&logged)
			require.False(t, isDurable)
		}
	}
}

func TestDamagedTombstoneOfASingleNodeRevealsNoErasedEvent(t *testing.T) {
	for _, hasColumns := range []bool{true, false} {
		c := addErasures(newFaultCluster(t, 1, 1))
		c.appendEpochs(3)
		erasedThrough := c.head
		for c.a.store.erasures.lastTombstone == 0 {
			c.appendTombstones(1)
		}
		intactAfter, runs := c.head, listAllReferences(c.a).runs
		c.appendEpochs(1)
		putBack := func() {}
		if hasColumns {
			c.damageEntry(c.a, runs[len(runs)-1].extent)
		} else {
			putBack = c.damageColumns(runs[len(runs)-1].extent)
		}
		c.restartWithDamage()
		require.True(t, c.canReadTags(intactAfter))
		require.Equal(t, hasColumns, c.countAnswers(func() { c.startRead(0, protocol.EventRequest{Through: erasedThrough, Homes: hostedPartitions}) }) == 1)
		if putBack(); !hasColumns {
			c.requireComplete()
		}
	}
}

func TestSingleNodeWithADamagedSpanInItsReplayServesTheLaterEvents(t *testing.T) {
	c := newFaultCluster(t, 1, 1)
	c.appendEpochs(2)
	intactAfter, entries := c.head, listAllReferences(c.a).entries
	c.appendEpochs(2)
	c.trimFeed()
	c.damageEntry(c.a, entries[0].extent)
	c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
	c.restartAfterPowerLoss(0)
	c.waitForProblem("put an intact copy")
	c.runRounds(100)
	var checkError error
	if !c.canReadTags(intactAfter) {
		checkError = errors.New("the read of intact positions is refused")
	}
	knownbug.Expect(t, "is refused", checkError)
}

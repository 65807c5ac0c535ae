package sequencer

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func readTestFile(t *testing.T, fs vfs.FS, name string) []byte {
	file, err := fs.Open(testDirectory + "/" + name)
	require.NoError(t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	return content
}

// replaceTestFile removes the file if content is nil.
func replaceTestFile(t *testing.T, fs vfs.FS, name string, content []byte) {
	require.NoError(t, fs.Remove(testDirectory+"/"+name))
	if content != nil {
		file, err := fs.Create(testDirectory+"/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestOnlyVoterHasEveryCommitOrDoesNotLeadAfterAFaultInItsFiles(t *testing.T) {
	c := startCluster(t, 1, Config{SnapshotInterval: 16})
	node := c.nodes[0]
	c.registerClient()
	var oldDisks []*vfs.MemFS
	for range 10 {
		oldDisks = append(oldDisks, node.copyDisk())
		c.commitEvents(3)
	}
	intact := node.copyDisk()
	faults := map[string]map[string][]byte{"log and end are missing": {"log": nil, "end": nil}}
	for _, name := range []string{"log", "snapshot", "end"} {
		faults[name+" is missing"] = map[string][]byte{name: nil}
		for index, disk := range oldDisks {
			faults[fmt.Sprintf("%s is from copy %d", name, index)] = map[string][]byte{name: readTestFile(t, disk, name)}
		}
		content := readTestFile(t, intact, name)
		for offset := 0; offset < len(content); offset += 7 {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1 << (offset % 8)
			faults[fmt.Sprintf("%s ends at %d", name, offset)] = map[string][]byte{name: content[:offset]}
			faults[fmt.Sprintf("%s has a flipped bit at %d", name, offset)] = map[string][]byte{name: flipped}
		}
	}
	leadingCount := 0
	for description, files := range faults {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		for name, content := range files {
			replaceTestFile(t, disk, name, content)
		}
		c.startNode(node, disk)
		if c.runFor(time.Second); node.leader == nil {
			require.Regexp(t, "is damaged|is old or missing", node.Status().Problems[0].Description, description)
		} else {
			leadingCount++
			require.EqualValues(t, 30, node.state.head, description)
		}
	}
	require.Positive(t, leadingCount, "a fault in the end file or in the padding loses nothing")
}

func TestVotersWithOnlyTheBootstrapSnapshotOfAFormedClusterDoNotLead(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := startCluster(t, voterCount, Config{})
		c.registerClient()
		c.commitEvents(1)
		c.config.ClusterID = testClusterID
		for _, node := range c.nodes {
			node.cutPower()
			replaceTestFile(t, node.fs, "log", nil)
			if voterCount == 1 {
				replaceTestFile(t, node.fs, "end", nil)
			}
			c.startNode(node, node.fs)
		}
		c.requireNoLeaderFor(3 * time.Second)
	}
}

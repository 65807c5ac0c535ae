package blockstore

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// fillStore leaves a with compacted and uncompacted segments, index files and unflushed entries. It returns older versions of its files.
func (c *faultCluster) fillStore() (oldFiles map[string][]byte) {
	c.appendEpochs(70)
	oldFiles = c.readFiles(c.a, "")
	c.appendEpochs(20)
	c.runRounds(60)
	for path, content := range c.readFiles(c.a, "") {
		if oldFiles[path] == nil {
			oldFiles[path] = content
		}
	}
	c.appendEpochs(3)
	c.runUntil("background work does not end", func() bool { return len(c.a.env.Tasks) == 0 && !c.a.store.reclaimer.isRunning })
	c.trimFeed()
	return oldFiles
}

// visitFileFaults calls test with a new cluster for each fault of each kind of file. The fault has occurred in path, and a is running.
func visitFileFaults(t *testing.T, replicaCount int, test func(c *faultCluster, path string, intact []byte)) {
	selectors := map[string]func(c *faultCluster) []string{
		"first segment":  func(c *faultCluster) []string { return c.listSegments(c.a)[:1] },
		"middle segment": func(c *faultCluster) []string { return c.listSegments(c.a)[1 : len(c.listSegments(c.a))-1] },
		"last segment":   func(c *faultCluster) []string { return c.listSegments(c.a)[len(c.listSegments(c.a))-1:] },
		"checkpoint":     func(c *faultCluster) []string { return []string{c.a.store.getPath(checkpointName)} },
		"index":          func(c *faultCluster) []string { return slices.Sorted(maps.Keys(c.readFiles(c.a, "index"))) },
	}
	for name, selectPaths := range selectors {
		for faultIndex, fault := range []string{"missing", "truncated", "old", "flipped", "unreadable"} {
			for seed := range max(1, *seedCount/4) * 2 {
				isStopped := seed%2 == 0
				t.Run(fmt.Sprint(name, " ", fault, " ", seed), func(t *testing.T) {
					t.Parallel()
					c := newFaultCluster(t, 5*seed+uint64(faultIndex), replicaCount)
					oldFiles, paths := c.fillStore(), selectPaths(c)
					path := paths[c.random.IntN(len(paths))]
					intact := c.readFiles(c.a, "")[path]
					offset := c.random.IntN(len(bytes.TrimRight(intact, "\x00")))
					switch fault {
					case "missing":
						c.replaceFile(c.a, path, nil)
					case "truncated":
						c.replaceFile(c.a, path, intact[:offset])
					case "old":
						c.replaceFile(c.a, path, oldFiles[path])
					case "flipped":
						c.overwriteFile(c.a, path, offset, []byte{intact[offset] ^ 1<<c.random.IntN(8)})
					case "unreadable":
						c.unreadable.Path, c.unreadable.Offset = path, int64(offset-offset%durablefs.BlockBytes)
					}
					if isStopped {
						c.restartAfterPowerLoss(0)
					}
					// Any answer before the repair has to be correct.
					if c.readEverything(); fault == "unreadable" && !strings.Contains(path, "/log/") {
						c.now += deviceFailureTimeout
						c.runUntil("the unreadable file is still in use", func() bool {
							c.now += deviceRetryInterval / 4
							return name == "checkpoint" || c.probes["blockstore.index_damaged"] > 0 || c.readFiles(c.a, "index")[path] == nil
						})
						// The file that takes this name lies on other sectors.
						c.unreadable.Path = ""
					}
					test(c, path, intact)
				})
			}
		}
	}
}

func TestNodeRepairsEachFaultOfEachFile(t *testing.T) {
	visitFileFaults(t, 3, func(c *faultCluster, _ string, _ []byte) {
		c.appendEpochs(2)
		c.requireSelfSufficient()
		// The replay of the whole log must find the repairs too.
		c.replaceFile(c.a, c.a.store.getPath(checkpointName), nil)
		c.isolatePeers(true)
		c.restartAfterPowerLoss(0)
		c.requireComplete()
	})
}

func TestSingleNodeReportsEachFaultAndUsesTheFileThatIsPutBack(t *testing.T) {
	visitFileFaults(t, 1, func(c *faultCluster, path string, intact []byte) {
		c.waitForScrub()
		c.runRounds(100)
		if !strings.Contains(path, "/log/") {
			c.requireSelfSufficient()
			return
		}
		if !c.readEverything() || !c.a.store.GetHealth().Ready {
			c.waitForProblem("put an intact copy")
			c.restartAfterPowerLoss(0)
			c.waitForProblem("put an intact copy")
			if c.unreadable.Path == "" {
				c.replaceFile(c.a, path, intact)
			}
			c.unreadable.Path = ""
		}
		c.requireComplete()
		c.unreadable.Path = ""
		c.restartAfterPowerLoss(0)
		c.waitForScrub()
		if !c.readEverything() {
			// The memory of the node has hidden the fault.
			c.waitForProblem("put an intact copy")
			c.replaceFile(c.a, path, intact)
		}
		c.appendEpochs(2)
		c.requireSelfSufficient()
	})
}

// Command checkupgrade stops a cluster of an earlier release under load, and starts first that release and then
// the new binary on copies of its data. It compares their logs, and checks the new one's reads, totals and keys against its log.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

var (
	oldBinary   = flag.String("old", "", "binary of an earlier release")
	newBinary   = flag.String("new", "", "binary to upgrade to")
	nodeCount   = flag.Int("nodes", 3, "number of nodes")
	basePort    = flag.Int("base-port", 0, "first port of the nodes")
	duration    = flag.Duration("duration", 6*time.Second, "length of the load")
	onsaleRate  = flag.Int("onsale-rate", 3000, "arrivals per second of the earlier release's bench onsale, which runs beside the checked writers")
	killsNodes  = flag.Bool("kill", false, "stop the nodes with SIGKILL")
	fault       = flag.String("fault", "", "one of: old, empty, index (the first node's storage), bits (that of each node), move (a node joins), crash (kills during the conversion)")
	keepsFiles  = flag.Bool("keep", false, "keep the data and the logs")
	readyWithin = flag.Duration("timeout", time.Minute, "timeout of each start")
)

// oldLauncher drops a flag that the first releases lack.
const oldLauncher = "#!/bin/sh\nfor word; do shift; case $word in --preallocate-memory*) ;; *) set -- \"$@\" \"$word\";; esac; done\nexec '%s' \"$@\"\n"

type upgrade struct {
	*localcluster.Cluster
	directory string
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "upgrade")
	if err == nil {
		err = checkUpgrade(directory)
	}
	if err == nil && !*keepsFiles {
		err = os.RemoveAll(directory)
	}
	if err != nil {
		log.Fatalf("FAILED in %s: %v", directory, err)
	}
}

func checkUpgrade(directory string) error {
	launcher := filepath.Join(directory, "old")
	if err := os.WriteFile(launcher, fmt.Appendf(nil, oldLauncher, *oldBinary), 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), *readyWithin)
	defer cancel()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: launcher, Directory: directory, NodeCount: *nodeCount, BasePort: *basePort, ServeArguments: []string{"--memory", "512MiB"}})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	u := upgrade{cluster, directory}
	acknowledged, err := u.stopUnderLoad()
	if err != nil {
		return err
	}
	before, err := u.readOldCopy()
	if err == nil {
		err = u.upgradeNodes()
	}
	if err == nil {
		err = checkCluster(u.GRPCEndpoints(), before, acknowledged)
	}
	if err != nil || *nodeCount == 1 {
		return err
	}
	// The converted blocks must fill an empty node, which must then serve in place of another.
	if err := errors.Join(u.KillNode(1), os.RemoveAll(u.getStorage(1)), u.startNodes(1), u.KillNode(2)); err != nil {
		return err
	}
	return checkCluster(u.GRPCEndpoints()[:2], before, acknowledged)
}

func (u upgrade) getStorage(index int) string {
	return filepath.Join(u.Nodes()[index].DataDirectory, "replica")
}

func (u upgrade) runOnNodes(run func(index int) error) error {
	var group errgroup.Group
	for index := range u.Nodes() {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// startNodes starts all without indexes.
func (u upgrade) startNodes(indexes ...int) error {
	err := u.runOnNodes(func(index int) error {
		if len(indexes) > 0 && indexes[0] != index {
			return nil
		}
		return u.RestartNode(index)
	})
	ctx, cancel := context.WithTimeout(context.Background(), *readyWithin)
	defer cancel()
	return errors.Join(err, u.WaitUntilReady(ctx))
}

func copyDirectory(from, to string) error {
	return exec.Command("cp", "-a", "--sparse=always", from, to).Run()
}

func replaceDirectory(path, replacement string) error {
	return errors.Join(os.RemoveAll(path), os.Rename(replacement, path))
}

func (u upgrade) stopUnderLoad() (acknowledged map[string]uint64, err error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	waitForLoad := startLoad(ctx, u.GRPCEndpoints())
	time.Sleep(*duration / 2)
	if *fault == "old" {
		err = errors.Join(u.PauseNode(0), copyDirectory(u.getStorage(0), filepath.Join(u.directory, "old-storage")), u.ResumeNode(0))
	}
	time.Sleep(*duration / 2)
	if *fault == "move" {
		_, err = u.AddNode()
		time.Sleep(1500*time.Millisecond + rand.N(time.Second))
	}
	if *killsNodes {
		err = errors.Join(err, u.runOnNodes(u.KillNode))
	} else {
		err = errors.Join(err, u.runOnNodes(u.StopNode))
	}
	cancel()
	return waitForLoad(), err
}

// readOldCopy leaves the data as it was.
func (u upgrade) readOldCopy() (before storedLog, err error) {
	getData := func(index int) string { return u.Nodes()[index].DataDirectory }
	err = u.runOnNodes(func(index int) error { return copyDirectory(getData(index), getData(index)+".saved") })
	if err == nil {
		err = u.startNodes()
	}
	if err == nil {
		before, err = readLog(u.GRPCEndpoints()[0])
	}
	if err != nil {
		return nil, fmt.Errorf("earlier release: %w", err)
	}
	return before, errors.Join(u.runOnNodes(u.KillNode), u.runOnNodes(func(index int) error { return replaceDirectory(getData(index), getData(index)+".saved") }))
}

func (u upgrade) upgradeNodes() error {
	for index := range u.Nodes() {
		u.SetBinary(index, *newBinary)
	}
	if err := u.injectFault(); err != nil {
		return err
	}
	start := time.Now()
	if err := u.startNodes(); err != nil {
		return err
	}
	log.Printf("ready %v after the start", time.Since(start).Round(time.Millisecond))
	if remains, _ := filepath.Glob(filepath.Join(u.directory, "*", "replica", "c*")); len(remains) > 0 {
		return fmt.Errorf("old files remain: %v", remains)
	}
	return nil
}

func (u upgrade) injectFault() error {
	switch *fault {
	case "old":
		return replaceDirectory(u.getStorage(0), filepath.Join(u.directory, "old-storage"))
	case "empty":
		return os.RemoveAll(u.getStorage(0))
	case "index":
		return flipBits(filepath.Join(u.getStorage(0), "*", "partition-*1", "*.run"), 0.999)
	case "bits":
		return u.runOnNodes(func(index int) error {
			return flipBits(filepath.Join(u.getStorage(index), "*", "log", "*"), float64(index+1)/float64(*nodeCount+2))
		})
	case "crash":
		return u.runOnNodes(func(index int) (err error) {
			for range 4 {
				err = errors.Join(err, u.RestartNode(index))
				time.Sleep(time.Second + rand.N(2*time.Second))
			}
			return err
		})
	}
	return nil
}

// flipBits changes the first byte that is not 0 from the given fraction of each file on.
func flipBits(pattern string, fraction float64) error {
	paths, err := filepath.Glob(pattern)
	if len(paths) == 0 {
		return errors.Join(err, fmt.Errorf("no file matches %s", pattern))
	}
	for _, path := range paths {
		content, readError := os.ReadFile(path)
		offset := int(fraction * float64(len(content)))
		for offset < len(content)-1 && content[offset] == 0 {
			offset++
		}
		if err = errors.Join(err, readError); offset < len(content) {
			content[offset] ^= 4
			err = errors.Join(err, os.WriteFile(path, content, 0o600))
		}
	}
	return err
}

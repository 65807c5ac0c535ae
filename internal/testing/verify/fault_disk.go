package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// bitFlipPatterns select the classes of checksummed files in a data directory.
var bitFlipPatterns = []string{"identity*.json", "sequencer/*", "replica/*/log/*", "replica/*/checkpoint", "replica/*/index/*/*"}

const maxFlipsPerFile = 8

func (i *injector) getDataDirectory(node int) string { return i.cluster.Nodes()[node].DataDirectory }

func (i *injector) getCopyDirectory(node int) string { return i.getDataDirectory(node) + ".copy" }

// restartWithChangedData kills node, calls change, and starts it with its usual
// command. It sometimes crashes the node again while it catches up.
func (i *injector) restartWithChangedData(ctx context.Context, node int, duration time.Duration, change func(directory string) error) error {
	if err := errors.Join(i.cluster.KillNode(node), change(i.getDataDirectory(node)), i.holdOutage(ctx, node, duration)); err != nil {
		return err
	}
	if i.random.IntN(3) == 0 {
		return i.crashNodeRepeatedly(ctx, node, duration)
	}
	return i.cluster.RestartNode(node)
}

func (i *injector) wipeNode(ctx context.Context, node int, duration time.Duration) error {
	return i.restartWithChangedData(ctx, node, duration, os.RemoveAll)
}

// killAllAndWipe loses the data of node while no node is running. Voters that restart beside an empty one await
// every seed, so the removed nodes leave join first, as docs/operations.md requires. The other faults keep them there.
func (i *injector) killAllAndWipe(ctx context.Context, node int, duration time.Duration) error {
	for index := range i.cluster.Nodes() {
		if !slices.Contains(i.members, index) {
			i.cluster.DropSeed(index)
		}
	}
	nodes := slices.Insert(i.shuffleOthers(node), i.random.IntN(len(i.members)), node)
	return errors.Join(i.killNodes(nodes), os.RemoveAll(i.getDataDirectory(node)), i.healInTurn(ctx, nodes, duration, i.cluster.RestartNode))
}

// restoreOldCopy uses the copy of an earlier fault, or one that is only duration old.
func (i *injector) restoreOldCopy(ctx context.Context, node int, duration time.Duration) error {
	copyDirectory := i.getCopyDirectory(node)
	if _, err := os.Stat(copyDirectory); err != nil || i.random.IntN(2) == 0 {
		saveCopy := func(directory string) error { return replaceDirectory(copyDirectory, directory) }
		if err := errors.Join(i.restartWithChangedData(ctx, node, 0, saveCopy), i.waitForRecovery(ctx)); err != nil {
			return err
		}
		sleepFor(ctx, duration)
	}
	return i.restartWithChangedData(ctx, node, 0, func(directory string) error { return replaceDirectory(directory, copyDirectory) })
}

func replaceDirectory(target, source string) error {
	return errors.Join(os.RemoveAll(target), os.CopyFS(target, os.DirFS(source)))
}

// wipeAcknowledger isolates another node first, so that recent commits are on a
// bare majority, and reconnects it at the moment when node loses its data. The
// two then form a majority that lacks those commits.
func (i *injector) wipeAcknowledger(ctx context.Context, node int, duration time.Duration) error {
	lagging := i.shuffleOthers(node)[0]
	i.cluster.IsolateNode(lagging)
	return errors.Join(i.holdOutage(ctx, lagging, duration), i.restartWithChangedData(ctx, node, 0, func(directory string) error {
		i.cluster.HealLinks()
		for _, other := range i.shuffleOthers(node) {
			if other != lagging {
				i.separateNodes([]int{other}, []int{node, lagging})
			}
		}
		return os.RemoveAll(directory)
	}), i.healLinksAfter(ctx, duration+maxStepInterval))
}

// corruptNode flips bits in the files of a stopped or of a running node.
func (i *injector) corruptNode(ctx context.Context, node int, duration time.Duration) error {
	damaged := map[string][]byte{}
	i.hasCorruptedFiles = true
	corrupt := func(directory string) error { return i.corruptFiles(directory, damaged) }
	if i.random.IntN(2) == 0 {
		return i.restartWithChangedData(ctx, node, 0, corrupt)
	}
	if err := errors.Join(i.cluster.PauseNode(node), corrupt(i.getDataDirectory(node)), i.cluster.ResumeNode(node)); err != nil {
		return err
	}
	sleepFor(ctx, duration)
	// A voter with a damaged file counts as a lost disk, so the scrub must replace
	// the file before the next fault. Other damage costs only single records.
	return i.waitForStatus(ctx, node, "the voter's damaged file is replaced", func(status *dcb.Status) bool {
		isVoter := slices.ContainsFunc(status.Nodes, func(member dcb.NodeStatus) bool { return member.PeerAddress == status.Node && member.Voter })
		return !isVoter || !hasDamagedSequencerFile(damaged)
	})
}

func hasDamagedSequencerFile(damaged map[string][]byte) bool {
	for path, content := range damaged {
		if filepath.Base(filepath.Dir(path)) == "sequencer" {
			current, _ := os.ReadFile(path) // A deleted file holds no damage.
			return len(content) > 0 && bytes.HasPrefix(current, content)
		}
	}
	return false
}

// corruptFiles damages one file of each class in a random non-empty set of
// classes. It adds their new contents to damaged, by path.
func (i *injector) corruptFiles(directory string, damaged map[string][]byte) error {
	remainingCount := 1 + i.random.IntN(len(bitFlipPatterns))
	for _, class := range i.random.Perm(len(bitFlipPatterns)) {
		names, err := fs.Glob(os.DirFS(directory), bitFlipPatterns[class])
		names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) == ".tmp" })
		if len(names) > 0 && remainingCount > 0 {
			remainingCount--
			path := filepath.Join(directory, names[i.random.IntN(len(names))])
			damaged[path], err = i.flipBits(path)
		}
		// SIGSTOP is asynchronous, so the node may still have deleted the file.
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// flipBits returns the damaged content.
func (i *injector) flipBits(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	content = bytes.TrimRight(content, "\x00") // Preallocated space holds no data.
	if err != nil || len(content) == 0 {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	damaged, offsets := bytes.Clone(content), make([]int, 1+i.random.IntN(maxFlipsPerFile))
	for index := range offsets {
		// The first non-zero byte from a random offset is data, not padding.
		offset := len(content) - len(bytes.TrimLeft(content[i.random.IntN(len(content)):], "\x00"))
		damaged[offset] = content[offset] ^ 1<<i.random.IntN(8)
		_, writeErr := file.WriteAt(damaged[offset:offset+1], int64(offset))
		offsets[index], err = offset, errors.Join(err, writeErr)
	}
	fmt.Fprintf(i.config.Progress, "          flipped bits at offsets %v of %s\n", offsets, path)
	return damaged, errors.Join(err, file.Sync(), file.Close())
}

package raftlog

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func (l testLog) overwriteFile(name string, content []byte) {
	file, err := l.directory.replaceFile(name, slices.Clone(content))
	require.NoError(l.t, err)
	require.NoError(l.t, file.Close())
}

func TestOnlyCopyDetectsLossOfAcknowledgedLastFrame(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs)
	log.SetOnlyCopy(true)
	for index := uint64(1); index <= 2; index++ {
		log.saveEntries(index, 1)
		log.completeWrite()
	}
	intact, err := log.directory.readFile(logFileName)
	require.NoError(t, err)
	intact = intact[:log.frameEnd]
	firstFrame := intact[:measureFrame(intact)]
	for name, content := range map[string][]byte{
		"intact":    intact,
		"modified":  slices.Concat(intact[:len(intact)-1], []byte{0xff}),
		"zeroed":    slices.Concat(firstFrame, make([]byte, len(intact)-len(firstFrame))),
		"truncated": firstFrame,
	} {
		log.overwriteFile(logFileName, content)
		require.Equal(t, name != "intact", openLog(t, fs.CrashClone(vfs.CrashCloneCfg{})).IsDamaged(), name)
	}
}

func TestOnlyCopyAcceptsOneTornFile(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var syncError error
	log := openLog(t, failOperation(fs, errorfs.OpFileSyncData, &syncError))
	log.SetOnlyCopy(true)
	log.saveEntries(1, 1)
	log.completeWrite()

	tornEnd := fs.CrashClone(vfs.CrashCloneCfg{})
	openLog(t, tornEnd).overwriteFile(endFileName, []byte("torn"))
	require.False(t, openLog(t, tornEnd).IsDamaged())

	syncError = syscall.EIO
	log.saveEntries(2, 1, 1, 1)
	log.completeWrite()
	for seed := range uint64(20) {
		require.False(t, openLog(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 60, RNG: rand.New(rand.NewPCG(seed, 0))})).IsDamaged())
	}
}

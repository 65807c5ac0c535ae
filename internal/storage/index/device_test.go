package index

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

func TestScrubFindsDamageBelowThePageCache(t *testing.T) {
	t.Parallel()
	random := newRandom()
	for range 20 {
		device := disk.New(random)
		f := newFlushedFixture(t, device.Mount(func(bool) {}), "/index", 3)
		require.NoError(t, finishScrubPass(f.index, 300))
		require.NotEmpty(t, device.FlipBit("/index"))
		requireIndexDamage(t, finishScrubPass(f.index, 300))
		require.NoError(t, f.openIndex(), "the cached pages are intact")
		require.NoError(t, f.checkAll())
	}
}

// failingReader stands in for the descriptor of an open run.
type failingReader struct{ err error }

func (r failingReader) ReadAt([]byte, int64) (int, error) { return 0, r.err }

func TestFailedReadIsNotDamage(t *testing.T) {
	t.Parallel()
	for _, injected := range []syscall.Errno{syscall.EMFILE, syscall.ENOMEM, syscall.EACCES, syscall.EIO} {
		device := disk.New(newRandom())
		f := newFlushedFixture(t, device.Mount(func(bool) {}), "/index", 3)
		for _, r := range f.index.runs {
			r.reader = failingReader{injected}
			r.keys, r.terms, r.postings = r.newReader(keyTable), r.newReader(termTable), r.newReader(postingTable)
		}
		lookupError, mergeError := f.checkAll(), runJobs(f.index, false)
		device.TransientError, device.TransientErrorPercent = injected, 100
		scrubError := finishScrubPass(f.index, 300)
		for _, err := range []error{lookupError, mergeError, scrubError} {
			require.ErrorIs(t, err, durablefs.ErrReadFailed)
		}
		require.NotErrorAs(t, errors.Join(lookupError, mergeError, scrubError, f.openIndex()), new(*DamageError))

		device.TransientError = 0
		require.NoError(t, f.openIndex())
		require.NoError(t, f.checkAll())
	}
}

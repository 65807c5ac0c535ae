package requestbudget

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testMemoryBytes     = 256 << 20
	testMaxMessageBytes = 24 << 20
)

func runWithBudget(t *testing.T, test func(*testing.T, *Budget)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, New(testMemoryBytes, testMaxMessageBytes))
		time.Sleep(2 * retryDelay)
	})
}

func TestFullPoolRefusesOnlyItsOwnClass(t *testing.T) {
	runWithBudget(t, func(t *testing.T, b *Budget) {
		reserve := func(class *Class, size int) (*Message, error) {
			m := class.NewMessage(func() { t.Error("a complete message was aborted") })
			defer m.FinishUpload(size)
			return m, m.Reserve(t.Context(), int64(size), true)
		}
		largest, err := reserve(b.CallClass, testMaxMessageBytes)
		require.NoError(t, err)
		_, err = reserve(b.CallClass, mediumMessageBytes+1)
		require.True(t, IsRefusal(err))
		for range 8 {
			_, err = reserve(b.CallClass, 1<<20)
			require.NoError(t, err)
		}
		_, err = reserve(b.CallClass, SmallMessageBytes+1)
		require.True(t, IsRefusal(err))
		_, err = reserve(b.CallClass, SmallMessageBytes)
		require.NoError(t, err)

		streams, start := b.NewStreamClass(), time.Now()
		time.AfterFunc(2*waitTimeout, largest.Release)
		for size, expected := range []time.Duration{0, 0, 2 * waitTimeout} {
			_, err = reserve(streams, size<<20)
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(start))
		}
	})
}

func TestOnlySlowUploadsAreAborted(t *testing.T) {
	for bytesPerSecond, expected := range map[int]bool{0: true, minUploadBytesPerSecond / 4: true, minUploadBytesPerSecond: false} {
		runWithBudget(t, func(t *testing.T, b *Budget) {
			aborts := make(chan struct{}, 2)
			upload := b.CallClass.NewMessage(func() { aborts <- struct{}{} })
			require.NoError(t, upload.Reserve(t.Context(), testMaxMessageBytes, true))
			upload.RecordProgress(testMaxMessageBytes / 2)
			reserved := make(chan error)
			go func() { reserved <- b.NewStreamClass().NewMessage(nil).Reserve(t.Context(), testMaxMessageBytes, true) }()
			for range 10 {
				time.Sleep(time.Second)
				upload.RecordProgress(bytesPerSecond)
			}
			require.Equal(t, expected, len(aborts) == 1)
			upload.Release()
			require.NoError(t, <-reserved)
		})
	}
}

func TestCallOutlastsAStalledUpload(t *testing.T) {
	runWithBudget(t, func(t *testing.T, b *Budget) {
		var stalled *Message
		stalled = b.CallClass.NewMessage(func() { go stalled.Release() })
		require.NoError(t, stalled.Reserve(t.Context(), testMaxMessageBytes, true))
		require.NoError(t, b.CallClass.NewMessage(nil).Reserve(t.Context(), testMaxMessageBytes, true))
	})
}

func TestMessageOfUnknownSizeKeepsOnlyItsSize(t *testing.T) {
	b := New(testMemoryBytes, testMaxMessageBytes)
	m := b.CallClass.NewMessage(nil)
	size, err := io.Copy(io.Discard, m.NewReader(t.Context(), bytes.NewReader(make([]byte, 3<<20))))
	require.NoError(t, err)
	require.False(t, b.CallClass.large.free.TryAcquire(1))
	m.FinishUpload(int(size))
	require.True(t, b.CallClass.medium.free.TryAcquire(8<<20))
	require.True(t, b.CallClass.large.free.TryAcquire(5<<20))
	require.False(t, b.CallClass.large.free.TryAcquire(1))
}

func TestTokenLeavesMemoryToOthers(t *testing.T) {
	pool := &New(testMemoryBytes, testMaxMessageBytes).Subscriptions
	heavy := pool.NewAccount("heavy")
	require.NoError(t, heavy.Charge(56<<20))
	require.True(t, IsRefusal(pool.NewAccount("heavy").Charge(1)))
	require.NoError(t, pool.NewAccount("light").Charge(7<<20))
	heavy.Close()
	require.NoError(t, pool.NewAccount("light").Charge(49<<20))
}

package api

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func newTestUpload(t *testing.T, shared pools) *upload {
	return &upload{ctx: t.Context(), client: &credit.Client{Abort: func() {}}, medium: shared.mediumMessages, large: shared.largeMessages}
}

func TestOnlySlowUploadsAreAborted(t *testing.T) {
	for bytesPerSecond, expected := range map[int]bool{0: true, minUploadBytesPerSecond / 4: true, minUploadBytesPerSecond: false} {
		synctest.Test(t, func(t *testing.T) {
			shared, reserved := newPools(memory.NewPlan(256<<20, memory.Roles{}), 1), make(chan error)
			slow := newTestUpload(t, shared)
			require.NoError(t, slow.reserveBytes(tagstorev1.MaxMessageBytes, true))
			slow.recordProgress(tagstorev1.MaxMessageBytes / 2)
			go func() { reserved <- newTestUpload(t, shared).reserveBytes(tagstorev1.MaxMessageBytes, true) }()
			for range 10 {
				time.Sleep(time.Second)
				slow.recordProgress(bytesPerSecond)
			}
			require.Equal(t, expected, slow.client.IsAborted())
			slow.releaseCredit()
			require.NoError(t, <-reserved)
		})
	}
}

func TestMessageOfUnknownSizeKeepsOnlyItsSize(t *testing.T) {
	u := newTestUpload(t, newPools(memory.NewPlan(256<<20, memory.Roles{}), 1))
	size, err := io.Copy(io.Discard, &uploadReader{upload: u, source: bytes.NewReader(make([]byte, 3<<20))})
	require.NoError(t, err)
	require.EqualValues(t, tagstorev1.MaxMessageBytes, u.account.GetConnectionCredit())
	u.finishUpload(int(size))
	require.Equal(t, size, u.account.GetConnectionCredit())
	require.Zero(t, u.medium.OpenAccount(u.client).GetConnectionCredit())
}

func TestCallOutlastsAStalledUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newPools(memory.NewPlan(256<<20, memory.Roles{}), 1)
		stalled, call := newTestUpload(t, shared), newTestUpload(t, shared)
		stalled.client.Abort, call.timeout = func() { go stalled.releaseCredit() }, uploadTimeout
		require.NoError(t, stalled.reserveBytes(tagstorev1.MaxMessageBytes, true))
		require.NoError(t, call.reserveBytes(tagstorev1.MaxMessageBytes, true))
	})
}

func TestFullPoolRefusesOnlyItsOwnClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := newPools(memory.NewPlan(256<<20, memory.Roles{}), 1)
		reserveBytes := func(size int64) error {
			call := newTestUpload(t, shared)
			call.timeout = uploadTimeout
			defer call.finishUpload(int(size))
			return call.reserveBytes(size, true)
		}
		require.NoError(t, reserveBytes(tagstorev1.MaxMessageBytes))
		require.True(t, isRefusal(reserveBytes(mediumMessageBytes+1)))
		for range 8 {
			require.NoError(t, reserveBytes(1<<20))
		}
		require.True(t, isRefusal(reserveBytes(smallMessageBytes+1)))
		require.NoError(t, reserveBytes(smallMessageBytes))
	})
}

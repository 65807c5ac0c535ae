package tcp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInitialSilenceIncludesTheBacklogAndEndsWithAnUnreadByte(t *testing.T) {
	const backlogDuration = 100 * time.Millisecond
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	start := time.Now()
	dialed, err := Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	time.Sleep(2 * backlogDuration)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	age, isSilent := GetInitialSilence(accepted)
	require.True(t, isSilent)
	require.Greater(t, age, backlogDuration)
	require.Less(t, age, time.Since(start)+backlogDuration)

	_, err = dialed.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, isSilent := GetInitialSilence(accepted)
		return !isSilent
	}, time.Minute, time.Millisecond)
}

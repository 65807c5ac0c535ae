package connlimit

import (
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// checkDelayBehindFlood accepts a new client behind connections that were all established at once. The kernel's backlog is first in, first out.
func checkDelayBehindFlood(t *testing.T, areSilent bool) error {
	// These are the limits of a node of 256 MiB with TLS.
	limiter, start := New(Config{MaxCount: 40_000, AnonymousMemory: memory.NewFixedShare(64 << 20), UsesTLS: true}), time.Now()
	limiter.getSilence = func(net.Conn) (time.Duration, bool) { return time.Since(start), areSilent }
	for range 4000 {
		acceptConnection(t, limiter)
	}
	acceptConnection(t, limiter)
	if delay := time.Since(start); delay > minGracePeriod {
		return fmt.Errorf("the new client waited behind the flood for %v; expected at most %v", delay, minGracePeriod)
	}
	return nil
}

func TestSilentConnectionsDoNotDelayANewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { require.NoError(t, checkDelayBehindFlood(t, true)) })
}

func TestUnfinishedHandshakesDoNotDelayANewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.Expect(t, "waited behind the flood", checkDelayBehindFlood(t, false))
	})
}

func TestConnectionThatHasSentBytesOutlastsYoungerSilentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Config{MaxCount: 2, AnonymousMemory: memory.NewFixedShare(1 << 30)})
		active, silent := acceptConnection(t, limiter), acceptConnection(t, limiter)
		limiter.getSilence = func(socket net.Conn) (time.Duration, bool) { return time.Hour, socket == silent.Conn }
		acceptConnection(t, limiter)
		require.Equal(t, []bool{true, false}, []bool{active.isOpen(), silent.isOpen()})
	})
}

package connlimit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestSilentConnectionsDoNotDelayANewClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// These are the limits of a node of 256 MiB with TLS. The kernel's backlog is first in, first out.
		limiter, start := New(Config{MaxCount: 40_000, AnonymousBytes: 64 << 20, UsesTLS: true}), time.Now()
		for range 4000 {
			acceptConnection(t, limiter)
		}
		acceptConnection(t, limiter)
		var err error
		if delay := time.Since(start); delay > minGracePeriod {
			err = fmt.Errorf("the new client waited behind silent connections for %v; expected at most %v", delay, minGracePeriod)
		}
		knownbug.Expect(t, "waited behind silent connections", err)
	})
}

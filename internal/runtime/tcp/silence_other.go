//go:build !linux

package tcp

import (
	"net"
	"time"
)

// GetInitialSilence reports no connection as silent.
func GetInitialSilence(net.Conn) (age time.Duration, isSilent bool) { return 0, false }

//go:build !linux

package tcp

import (
	"net"
	"time"
)

// WithUserTimeout returns listener unchanged.
func WithUserTimeout(listener net.Listener, _ time.Duration) net.Listener { return listener }

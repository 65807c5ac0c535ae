//go:build !linux

package tcp

import "syscall"

// replaceBBR keeps the system's congestion control.
func replaceBBR(_, _ string, _ syscall.RawConn) error { return nil }

//go:build !unix

package tcp

import "syscall"

// IsReadable reports no socket as readable.
func IsReadable(syscall.RawConn) bool { return false }

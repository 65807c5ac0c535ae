//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes returns nil: only Linux has a parent death signal.
func newProcessAttributes() *syscall.SysProcAttr { return nil }

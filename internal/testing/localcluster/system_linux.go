package localcluster

import "syscall"

// newProcessAttributes makes the kernel kill a node when its parent ends. The
// separate process group leaves a terminal's SIGINT to the parent alone.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

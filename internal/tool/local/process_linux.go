package local

import "syscall"

// A group of its own keeps a terminal's Ctrl-C from the child, so that its
// parent decides when it ends. It dies with the parent in any case.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

package local

import "syscall"

// A group of its own keeps a terminal's Ctrl-C from the child, so that its
// parent decides when it ends.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

//go:build !linux

package process

import "syscall"

// bound leaves a server in the lab's process group, so that a Ctrl-C ends it too.
func bound() *syscall.SysProcAttr { return nil }

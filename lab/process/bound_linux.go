package process

import "syscall"

// bound ties a server's life to the lab's, even if the lab is killed. Its own
// process group keeps a Ctrl-C from reaching it first and passing for a crash.
func bound() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

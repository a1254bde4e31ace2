package port

import "syscall"

// SyscallConn is for Raft's transport, which reads the socket itself once it has taken the connection over.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	return c.Conn.(syscall.Conn).SyscallConn()
}

package admission

import "golang.org/x/sys/unix"

// ConnectionLimits returns how many connections a node keeps of each kind that anyone can open.
// Unproven is for those that have not yet shown a right to be there, and applies once to the port and
// once to feeds. Clients is for those that have made a call. Together they take at most three
// quarters of the process's descriptors, which leaves the rest for files, feeds and Raft.
func ConnectionLimits() (unproven, clients int) {
	descriptors := unix.Rlimit{Cur: 1024}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) // which cannot fail, and the usual limit would do if it did
	return int(min(descriptors.Cur/8, 4096)), int(min(descriptors.Cur/2, 16384))
}

package direct

import (
	"sync/atomic"
	"syscall"
)

// shareOfDescriptors is how many of a process's descriptors all its pools may have together. gRPC has one more for each host,
// and carries the calls that find no connection. python/src/freshet/direct.py has the same rule.
const shareOfDescriptors = 0.25

// descriptors counts the process's direct connections, with those that are being dialled.
var descriptors atomic.Int64

// takeDescriptor reports whether a pool with so many connections may have another.
// The more it has, the more of the share it must leave to the other pools.
func takeDescriptor(connections int) bool {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return false
	}
	most := float64(limit.Cur) * shareOfDescriptors * (1 - float64(connections)/(2*mostConnections))
	if float64(descriptors.Add(1)) > most {
		giveDescriptorBack()
		return false
	}
	return true
}

func giveDescriptorBack() { descriptors.Add(-1) }

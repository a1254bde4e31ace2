package headroom

import "golang.org/x/sys/unix"

// SpareBytesFor returns SpareBytes if a folder lies in memory, and otherwise nil. Such a folder may claim more free room than the machine has.
func SpareBytesFor(folder string) func() (bytes float64, known bool) {
	var stat unix.Statfs_t
	if unix.Statfs(folder, &stat) != nil || stat.Type != unix.TMPFS_MAGIC {
		return nil
	}
	return SpareBytes
}

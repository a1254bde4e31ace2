package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// birthOf names a file in a way that no copy of it shares.
func birthOf(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprintf("inode %d, born %d.%09d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec), err
}

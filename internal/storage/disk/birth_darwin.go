package disk

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf names a file in a way that no copy of it shares.
func birthOf(path string) (string, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fmt.Sprintf("inode %d, born %d.%09d", stat.Ino, stat.Btim.Sec, stat.Btim.Nsec), err
}

// datesOf returns the date that a file is given, which a tool can set, and that of its last change of any kind, which none can.
func datesOf(path string) (dated, changed time.Duration, _ error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return time.Duration(stat.Mtim.Nano()), time.Duration(stat.Ctim.Nano()), err
}

package disk

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf names a file in a way that no copy of it shares. Inode numbers alone are soon used again, but some file systems have no more.
func birthOf(path string) (string, error) {
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprintf("inode %d, born %d.%09d", extended.Ino, extended.Btime.Sec, extended.Btime.Nsec), nil
	}
	var plain unix.Stat_t
	err := unix.Stat(path, &plain)
	return fmt.Sprintf("inode %d", plain.Ino), err
}

// datesOf returns the date that a file is given, which a tool can set, and that of its last change of any kind, which none can.
func datesOf(path string) (dated, changed time.Duration, _ error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return time.Duration(stat.Mtim.Nano()), time.Duration(stat.Ctim.Nano()), err
}

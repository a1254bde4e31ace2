package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocate gives a file blocks up to a size, as far as it can.
func allocate(path string, size int64) {
	if file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o640); err == nil {
		_ = unix.Fallocate(int(file.Fd()), 0, 0, size)
		_ = file.Close()
	}
}

package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes a file's contents and size durable, but not its times. After a write over old bytes, that spares a commit of the file system's journal.
func syncData(file *os.File) error {
	for {
		err := unix.Fdatasync(int(file.Fd()))
		if err == nil {
			return nil
		}
		if err != unix.EINTR {
			return &os.PathError{Op: "sync", Path: file.Name(), Err: err}
		}
	}
}

package logqueue

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// Stderr returns a writer to standard error that waits for its reader, and makes all other writes there give up on one that has stalled.
// The runtime writes a panic straight to that descriptor, with all goroutines stopped, and a process that waited there would never exit.
//
// It does nothing for a file or a terminal, or where the system refuses.
func Stderr() io.Writer {
	var status unix.Stat_t
	if unix.Fstat(unix.Stderr, &status) != nil {
		return os.Stderr
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFIFO:
		// Other programs may share the flags of the pipe as it was opened, so it is opened again.
		if own, err := unix.Open("/proc/self/fd/2", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
			_ = unix.Dup3(own, unix.Stderr, 0)
			_ = unix.Close(own)
		}
	case unix.S_IFSOCK:
		// A socket cannot be opened again. systemd gives each service one of its own.
		_ = unix.SetsockoptTimeval(unix.Stderr, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &unix.Timeval{Usec: 1000})
	default:
		return os.Stderr
	}
	return patientWriter(unix.Stderr)
}

// patientWriter writes all that it is given to a descriptor, even one that does not block.
type patientWriter int

func (w patientWriter) Write(text []byte) (written int, err error) {
	for written < len(text) {
		switch n, err := unix.Write(int(w), text[written:]); err {
		case nil:
			written += n
		case unix.EAGAIN, unix.EINTR:
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(w), Events: unix.POLLOUT}}, -1) // the next write meets any error
		default:
			return written, err
		}
	}
	return written, nil
}

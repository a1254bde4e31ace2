package store

import "golang.org/x/sys/unix"

// All this is advice, which a kernel may refuse.

func keepSmall(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) }

func allowHuge(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }

// makeHuge moves bytes into a huge page: at once since Linux 6.1, and in time before that.
func makeHuge(page []byte) {
	allowHuge(page)
	_ = unix.Madvise(page, unix.MADV_COLLAPSE)
}

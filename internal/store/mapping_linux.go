package store

import "golang.org/x/sys/unix"

func advise(mapping []byte, hugePages bool) {
	advice := unix.MADV_NOHUGEPAGE
	if hugePages {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mapping, advice) // a kernel without huge pages refuses both
}

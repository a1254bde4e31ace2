package memory

import "golang.org/x/sys/unix"

// hugePage is the size of one. Less memory than that would gain nothing, and may share its pages with other objects.
const hugePage = 2 << 20

func preferHugePages(bytes []byte) {
	if len(bytes) >= hugePage {
		_ = unix.Madvise(bytes, unix.MADV_HUGEPAGE) // only a hint: small pages work too
	}
}

package store

import "golang.org/x/sys/unix"

// All this is advice, which a kernel may refuse.

func keepSmall(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) }

func allowHuge(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) }

// makeHuge moves bytes into a huge page, since Linux 6.1. The page stays
// when the advice is taken back, and the kernel then joins the pieces of its mapping again.
func makeHuge(page []byte) {
	allowHuge(page)
	_ = unix.Madvise(page, unix.MADV_COLLAPSE)
	keepSmall(page)
}

// discard frees whole pages, which then read as zeros. It leaves their mapping in one piece.
func discard(pages []byte) (done bool) { return unix.Madvise(pages, unix.MADV_DONTNEED) == nil }

// startHuge is makeHuge for bytes that have not been written yet.
func startHuge(page []byte) {
	allowHuge(page)
	page[0] = 0
	keepSmall(page)
}

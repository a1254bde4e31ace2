//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func line(address unsafe.Pointer)

// spans asks for so many bytes from each of count addresses. Both numbers must be positive.
//
//go:noescape
func spans(starts *unsafe.Pointer, count, bytes int)

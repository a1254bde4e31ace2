//go:build !amd64 && !arm64

package prefetch

import "unsafe"

func line(unsafe.Pointer) {}

func spans(*unsafe.Pointer, int, int) {}

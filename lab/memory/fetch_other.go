//go:build !amd64

package memory

import "unsafe"

func fetch(unsafe.Pointer, uintptr) {}

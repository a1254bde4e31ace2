//go:build !linux

package link

import "syscall"

func readNow(descriptor uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(descriptor), p)
	return max(n, 0), err
}

func writeNow(descriptor uintptr, p []byte) (int, error) {
	n, err := syscall.Write(int(descriptor), p)
	return max(n, 0), err
}

//go:build !linux

package rawio

import "syscall"

// Read is one read(2). Only on Linux does it bypass the scheduler.
func Read(descriptor uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(descriptor), p)
	return max(n, 0), err
}

// Write is one write(2). Only on Linux does it bypass the scheduler.
func Write(descriptor uintptr, p []byte) (int, error) {
	n, err := syscall.Write(int(descriptor), p)
	return max(n, 0), err
}

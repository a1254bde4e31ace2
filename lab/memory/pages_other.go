//go:build !linux

package memory

func preferHugePages([]byte) {}

// Warm does nothing here.
func Warm(int64) error { return nil }

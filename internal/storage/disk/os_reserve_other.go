//go:build !linux

package disk

func allocate(string, int64) {}

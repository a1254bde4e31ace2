//go:build !amd64 || purego

package store

import "github.com/zeebo/xxh3"

// RecordSum is the checksum of a record. It never leaves the process, so it may differ between machines.
func RecordSum(data []byte) uint32 { return uint32(xxh3.Hash(data)) }

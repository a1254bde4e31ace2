//go:build !purego

package store

import (
	"github.com/klauspost/cpuid/v2"
	"github.com/zeebo/xxh3"
)

var hasCRC = cpuid.CPU.Supports(cpuid.SSE42)

// crcBytes is the length beyond which XXH3's vectors make up for its slow start.
const crcBytes = 640

// RecordSum is the checksum of a record. It never leaves the process, so it may differ between machines.
func RecordSum(data []byte) uint32 {
	if hasCRC && len(data) <= crcBytes {
		return interleavedCRC(data)
	}
	return uint32(xxh3.Hash(data))
}

// interleavedCRC deals the words of data to four CRC-32Cs, which the processor works on together, and returns the CRC of those.
// The last 31 bytes or fewer go to the first. One flipped bit always changes the result.
//
//go:noescape
func interleavedCRC(data []byte) uint32

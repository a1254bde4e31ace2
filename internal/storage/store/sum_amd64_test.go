//go:build !purego

package store

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
)

func plainInterleavedCRC(data []byte) uint32 {
	table := crc32.MakeTable(crc32.Castagnoli)
	var lanes [4][]byte
	for ; len(data) >= 32; data = data[32:] {
		for i := range lanes {
			lanes[i] = append(lanes[i], data[8*i:][:8]...)
		}
	}
	lanes[0] = append(lanes[0], data...)
	var sums []byte
	for _, lane := range slices.Backward(lanes[:]) {
		sums = binary.LittleEndian.AppendUint32(sums, ^crc32.Checksum(lane, table))
	}
	return ^crc32.Checksum(sums, table)
}

func TestTheSumOfARecordOfAnyLengthShowsEachFlippedBit(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for length := range crcBytes + 8 {
		data := make([]byte, length)
		random.Read(data)
		if hasCRC && interleavedCRC(data) != plainInterleavedCRC(data) {
			t.Fatalf("the assembly and plain Go differ on %d bytes", length)
		}
		whole := RecordSum(data)
		for bit := range 8 * length {
			data[bit/8] ^= 1 << (bit % 8)
			if RecordSum(data) == whole {
				t.Fatalf("bit %d of %d bytes flipped unnoticed", bit, length)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func BenchmarkSum(b *testing.B) {
	for _, length := range []int{24, 48, 144, 272, 528, 1040} {
		data := make([]byte, length)
		b.Run(fmt.Sprint("crc/", length), func(b *testing.B) {
			for b.Loop() {
				interleavedCRC(data)
			}
		})
		b.Run(fmt.Sprint("xxh3/", length), func(b *testing.B) {
			for b.Loop() {
				xxh3.Hash(data)
			}
		})
	}
}

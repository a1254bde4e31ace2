package row

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Sum is the checksum of a row that is on its way into a store. It is made while the checksum of
// the row's block or entry still holds, and checked once the store has made its own. Zero stands for none.
type Sum uint64

// Sum returns the checksum of r as a row of a table.
func (r Row) Sum(table Table) Sum { return SumOf(table, r.Key, xxh3.Hash(r.Value)).At(r.Version) }

// SumOf returns the checksum of a row that has no version yet, given the XXH3 of its value.
func SumOf(table Table, key Key, valueHash uint64) Sum {
	var record [24]byte
	binary.LittleEndian.PutUint64(record[0:], uint64(table))
	binary.LittleEndian.PutUint64(record[8:], uint64(key))
	binary.LittleEndian.PutUint64(record[16:], valueHash)
	return Sum(xxh3.Hash(record[:]))
}

// At returns the checksum that a row which had no version has at one.
func (s Sum) At(version Version) Sum {
	if s == 0 {
		return 0
	}
	return s + Sum(version)
}

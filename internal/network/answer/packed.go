package answer

import (
	"encoding/binary"
	"strings"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
)

// WordBytes is the size of an id or a version in a packed column.
const WordBytes = 8

// Word returns the i-th entry of a packed column.
func Word(column []byte, i int) uint64 { return binary.LittleEndian.Uint64(column[i*WordBytes:]) }

// SetWord sets the i-th entry of a packed column.
func SetWord(column []byte, i int, word uint64) {
	binary.LittleEndian.PutUint64(column[i*WordBytes:], word)
}

// Pack returns words as a packed column.
func Pack(words []uint64) []byte {
	column := make([]byte, len(words)*WordBytes)
	for i, word := range words {
		SetWord(column, i, word)
	}
	return column
}

// Unpack undoes Pack.
func Unpack(column []byte) []uint64 {
	words := make([]uint64, len(column)/WordBytes)
	for i := range words {
		words[i] = Word(column, i)
	}
	return words
}

// OfLookupMany is OfLookup for several tables.
func (s *Sum) OfLookupMany(request *freshetv1.LookupManyRequest, answer *freshetv1.LookupManyResponse) uint64 {
	words := append(make([]uint64, 0, 32), nanoseconds(answer.GoodFor))
	for _, count := range request.Counts {
		words = append(words, uint64(count))
	}
	return s.finish(strings.Join(request.Tables, "\n"), words...)
}

// SumLookupMany returns the checksum that an answer should have, and whether its columns fit the request.
// widths has the bytes in a row of each of the request's tables, or zero for dense layers.
func SumLookupMany(request *freshetv1.LookupManyRequest, widths []int, answer *freshetv1.LookupManyResponse) (checksum uint64, fits bool) {
	if len(answer.Versions) != len(request.Ids) || len(answer.Found)*WordBytes != len(request.Ids) {
		return 0, false
	}
	var s Sum
	var i, size int
	lengths := answer.Lengths
	for t, width := range widths {
		for range request.Counts[t] {
			bytes := width
			if width == 0 {
				if len(lengths) == 0 {
					return 0, false
				}
				bytes, lengths = int(lengths[0]), lengths[1:]
			}
			s.addHead(Word(request.Ids, i), Word(answer.Versions, i), answer.Found[i] != 0, bytes)
			size += bytes
			i++
		}
	}
	s.addValues(answer.Values)
	return s.OfLookupMany(request, answer), len(lengths) == 0 && size == len(answer.Values)
}

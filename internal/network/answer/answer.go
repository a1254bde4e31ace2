// Package answer makes and checks the checksums under which rows travel from a store to a client. lookup.proto defines them.
//
// A node adds each row to a Sum from the store's own memory, and the store checks the row only afterwards.
// So a bit that flips before then fails the row's checksum, and one that flips later fails the answer's.
package answer

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/row"
)

// ErrDamaged says that an answer fails its checksum. Its code has clients ask again.
var ErrDamaged = status.Error(codes.Unavailable, "the answer was damaged in memory, at one end or the other: ask again, and if it recurs check both machines' memory")

// Sum is the checksum of the rows of an answer so far. The zero value has none.
type Sum struct {
	heads, values xxh3.Hasher
	// The first waiting bytes of newHeads have yet to go into heads. Giving a hasher each head by itself takes several times as long.
	newHeads [16 * headBytes]byte
	waiting  int
}

// headBytes is the size of a row's id, version and length, as they are hashed.
const headBytes = 3 * WordBytes

// Reset forgets all rows.
func (s *Sum) Reset() {
	s.heads.Reset()
	s.values.Reset()
	s.waiting = 0
}

// Add adds a row, found or not.
func (s *Sum) Add(table row.Table, r row.Row) { s.AddFields(table, r.Key, r.Version, r.Value) }

// AddFields is Add for the parts of a row, which are passed in registers.
func (s *Sum) AddFields(table row.Table, key row.Key, version row.Version, value []byte) {
	s.addHead(table.ID(key), uint64(version), value != nil, len(value))
	s.addValues(value)
}

// AddWithoutValue adds a row that exists, for an answer that leaves its value out.
func (s *Sum) AddWithoutValue(table row.Table, r row.Row) {
	s.addHead(table.ID(r.Key), uint64(r.Version), true, 0)
}

var zeros [256]byte

// Pad adds the zeros that a lookup has in place of a row that was not found.
func (s *Sum) Pad(bytes int) {
	for ; bytes > 0; bytes -= len(zeros) {
		s.addValues(zeros[:min(bytes, len(zeros))])
	}
}

func (s *Sum) addHead(id, version uint64, found bool, bytes int) {
	if s.waiting == len(s.newHeads) {
		s.hashHeads()
	}
	var length uint64
	if found {
		length = 1 + uint64(bytes)
	}
	head := s.newHeads[s.waiting:][:headBytes]
	binary.LittleEndian.PutUint64(head[0:], id)
	binary.LittleEndian.PutUint64(head[8:], version)
	binary.LittleEndian.PutUint64(head[16:], length)
	s.waiting += headBytes
}

func (s *Sum) hashHeads() {
	_, _ = s.heads.Write(s.newHeads[:s.waiting]) // a hash cannot fail
	s.waiting = 0
}

func (s *Sum) addValues(values []byte) { _, _ = s.values.Write(values) }

func (s *Sum) finish(table string, more ...uint64) uint64 {
	s.hashHeads()
	words := make([]byte, 0, 80)
	for _, word := range [...]uint64{xxh3.HashString(table), s.heads.Sum64(), s.values.Sum64()} {
		words = binary.LittleEndian.AppendUint64(words, word)
	}
	for _, word := range more {
		words = binary.LittleEndian.AppendUint64(words, word)
	}
	return xxh3.Hash(words)
}

func nanoseconds(d *durationpb.Duration) uint64 {
	return uint64(d.GetSeconds()*1e9 + int64(d.GetNanos()))
}

// OfLookup returns the checksum of a lookup's answer, whose rows have been added.
func (s *Sum) OfLookup(request *freshetv1.LookupRequest, answer *freshetv1.LookupResponse) uint64 {
	return s.finish(request.Table, nanoseconds(answer.GoodFor))
}

// OfScan is OfLookup for a page of a scan.
func (s *Sum) OfScan(request *freshetv1.ScanRequest, page *freshetv1.ScanResponse) uint64 {
	return s.finish(request.Table, nanoseconds(page.GoodFor),
		uint64(request.Part), uint64(request.Parts), xxh3.Hash(request.PageToken), xxh3.Hash(page.NextPageToken))
}

// OfList is OfLookup for a page of a listing.
func (s *Sum) OfList(request *freshetv1.ListRequest, page *freshetv1.ListResponse) uint64 {
	return s.finish(request.Table, uint64(request.Partition), request.From, page.Next, page.AsOf)
}

// OfRead returns the checksum of a read, whose rows have been added.
func (s *Sum) OfRead(table string) uint64 { return s.finish(table) }

// addColumns adds rows as an answer has them, and reports whether the columns fit each other.
// Without found all rows exist, and without lengths all have one width.
func (s *Sum) addColumns(ids, versions []uint64, found []bool, lengths []uint32, values []byte) bool {
	if len(versions) != len(ids) || len(found) != 0 && len(found) != len(ids) || len(lengths) != 0 && len(lengths) != len(ids) {
		return false
	}
	bytes := len(values) / max(len(ids), 1)
	for i, id := range ids {
		if len(lengths) != 0 {
			bytes = int(lengths[i])
		}
		s.addHead(id, versions[i], len(found) == 0 || found[i], bytes)
	}
	s.addValues(values)
	return true
}

// CheckLookup returns ErrDamaged unless an answer is the one that a host made for that very request.
func CheckLookup(request *freshetv1.LookupRequest, answer *freshetv1.LookupResponse) error {
	var s Sum
	return damagedUnless(s.addColumns(request.Ids, answer.Versions, answer.Found, answer.Lengths, answer.Values) && s.OfLookup(request, answer) == answer.Checksum)
}

// CheckScan is CheckLookup for a page of a scan.
func CheckScan(request *freshetv1.ScanRequest, page *freshetv1.ScanResponse) error {
	var s Sum
	return damagedUnless(s.addColumns(page.Ids, page.Versions, nil, page.Lengths, page.Values) && s.OfScan(request, page) == page.Checksum)
}

// CheckList is CheckLookup for a page of a listing.
func CheckList(request *freshetv1.ListRequest, page *freshetv1.ListResponse) error {
	var s Sum
	return damagedUnless(s.addColumns(page.Ids, page.Versions, nil, nil, page.Values) && s.OfList(request, page) == page.Checksum)
}

// CheckRead is CheckLookup for a read.
func CheckRead(request *freshetv1.ReadRequest, answer *freshetv1.ReadResponse) error {
	return damagedUnless(len(answer.Versions) == len(request.Ids) && len(answer.Values) == len(request.Ids) && SumRead(request, answer) == answer.Checksum)
}

// SumRead returns the checksum of an answer that has a row for each id. It is for one that
// was put together from parts, whose own checksums must be checked afterwards.
func SumRead(request *freshetv1.ReadRequest, answer *freshetv1.ReadResponse) uint64 {
	var s Sum
	for i, value := range answer.Values {
		s.addHead(request.Ids[i], answer.Versions[i], len(value) > 0, len(value))
		s.addValues(value)
	}
	return s.OfRead(request.Table)
}

// Join gives a read that was put together from parts its checksum, and only then holds each part's rows in it to that part's.
func Join(request *freshetv1.ReadRequest, whole *freshetv1.ReadResponse, parts []Part) error {
	whole.Checksum = SumRead(request, whole)
	for _, part := range parts {
		count := len(part.Places)
		asked := &freshetv1.ReadRequest{Table: request.Table, Ids: make([]uint64, 0, count)}
		got := &freshetv1.ReadResponse{Checksum: part.Checksum, Versions: make([]uint64, 0, count), Values: make([][]byte, 0, count)}
		for _, at := range part.Places {
			asked.Ids = append(asked.Ids, request.Ids[at])
			got.Versions, got.Values = append(got.Versions, whole.Versions[at]), append(got.Values, whole.Values[at])
		}
		if err := CheckRead(asked, got); err != nil {
			return err
		}
	}
	return nil
}

// Part is some of the rows of a read.
type Part struct {
	// Places gives each row's number in the whole.
	Places   []int
	Checksum uint64
}

func damagedUnless(intact bool) error {
	if intact {
		return nil
	}
	return ErrDamaged
}

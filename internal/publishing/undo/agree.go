package undo

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// ErrDisputed says that several nodes' undo logs cover some changes, and no two of them have the same rows for those.
var ErrDisputed = errors.New("no two origin nodes have kept the same old values")

// ErrAlone comes with a page that only one node has.
var ErrAlone = errors.New("only one origin node that answers has kept")

// Agreed takes several nodes' pages for one query, until two of them agree, and returns the shorter of those.
//
// A member records its own copy of a row. If that was wrong under a good checksum, the change has replaced it,
// so no audit will ever find it.
func Agreed(pages iter.Seq[Page]) (Page, error) {
	var seen []Page
	for page := range pages {
		for _, other := range seen {
			shorter := other
			if cmp.Or(cmp.Compare(page.Through, other.Through), cmp.Compare(page.Part, other.Part)) < 0 {
				shorter = page
			}
			through := shorter.Through
			if shorter.Part > 0 {
				through++ // a page with the same rows ends at the same place
			}
			ours, ourErr := page.digest(through)
			theirs, theirErr := other.digest(through)
			if ourErr == nil && theirErr == nil && ours == theirs {
				return shorter, nil
			}
		}
		seen = append(seen, page)
	}
	switch len(seen) {
	case 0:
		return Page{}, ErrGap
	case 1:
		return seen[0], ErrAlone
	}
	return Page{}, ErrDisputed
}

// digest sums the records up to a version, in any order. It leaves out those with no value, since members drop tombstones at different times.
func (p Page) digest(through row.Version) (sum uint64, err error) {
	err = Decode(p.Runs, func(r Record) {
		if r.Deleted() || r.Changed > through {
			return
		}
		var name [4 * 8]byte
		for i, word := range [...]uint64{uint64(r.Table), uint64(r.Key), uint64(r.Version), uint64(r.Changed)} {
			binary.LittleEndian.PutUint64(name[8*i:], word)
		}
		sum += xxh3.HashSeed(name[:], xxh3.Hash(r.Value))
	})
	return sum, err
}

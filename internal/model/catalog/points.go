package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// mostPointVersions bounds the versions in all of a catalog's points together.
const mostPointVersions = 2048

// PointID is a hash of a point. It is never zero.
type PointID uint64

// Point is a moment in the origin's history. A copy that has reached it has every row that was acknowledged before.
type Point struct {
	ID PointID
	// Revision is the one that first had it.
	Revision uint64 `json:",omitzero"`
	// Versions has one for each group, and Terms the id of the term that issued each. A restored origin may issue the
	// same versions again, but never under the same terms. A point from before there were receipts has no terms.
	Versions []row.Version
	Terms    []uint64 `json:",omitempty"`
	// Tags has the tag of each version, which tells two futures of its term apart; see package lineage.
	Tags []uint32 `json:",omitempty"`
	// OwnTerms says that every group's moment has its OwnTerm.
	OwnTerms bool `json:",omitzero"`
	// Salvaged has, for each group that has lost the point and got its rows back from a salvage, a moment after that rescue.
	Salvaged map[int]Moment `json:",omitempty"`
}

// Moment is one group's part of a point. Its term and its tag are each zero if unknown.
type Moment struct {
	Version row.Version
	Term    uint64
	Tag     uint32 `json:",omitzero"`
	// OwnTerm says that the term began after all rows that the moment stands for, so every future of the term has them.
	OwnTerm bool `json:",omitzero"`
}

// NeedsTag reports whether only its tag can prove the moment. Its term may have another future, which passes its version without its rows.
// A moment from before there were tags has only ever had its term.
func (m Moment) NeedsTag() bool { return m.Tag != 0 && !m.OwnTerm }

// NewPoint takes a version of each group, the terms that issued them, and their tags.
func NewPoint(versions []row.Version, terms []uint64, tags ...uint32) Point {
	words, _ := binary.Append(nil, binary.LittleEndian, versions) // all have a fixed size
	words, _ = binary.Append(words, binary.LittleEndian, terms)
	words, _ = binary.Append(words, binary.LittleEndian, tags)
	return Point{ID: PointID(xxh3.Hash(words) | 1), Versions: versions, Terms: terms, Tags: tags}
}

// MomentsOf lists those of a group that each prove the point. It is empty for the zero Point.
func (p Point) MomentsOf(group int) (moments []Moment) {
	if group < len(p.Versions) {
		moments = append(moments, Moment{Version: p.Versions[group], OwnTerm: p.OwnTerms})
		if group < len(p.Terms) {
			moments[0].Term = p.Terms[group]
		}
		if group < len(p.Tags) {
			moments[0].Tag = p.Tags[group]
		}
	}
	if later, salvaged := p.Salvaged[group]; salvaged {
		moments = append(moments, later)
	}
	return moments
}

// Point returns the zero Point if the catalog has none of that id.
func (c *Catalog) Point(id PointID) Point {
	if c != nil {
		if i := slices.IndexFunc(c.Receipts.Points, func(point Point) bool { return point.ID == id }); i >= 0 {
			return c.Receipts.Points[i]
		}
	}
	return Point{}
}

func (c *Catalog) addPoint(point Point, revision uint64) {
	if point.ID != 0 && c.Point(point.ID).ID == 0 {
		point.Revision = cmp.Or(point.Revision, revision)
		c.Receipts.Points = append(c.Receipts.Points, point)
	}
}

// mergePoints keeps the catalog small when thousands of tables are loaded one by one. Of the two points
// that are closest in time, the later stands for both. That asks more of hosts and rescues, and never less.
func (r *Receipts) mergePoints() {
	for len(r.Points) > 8 && (len(r.Points) > 64 || len(r.Points)*len(r.Points[0].Versions) > mostPointVersions) {
		gapAfter := func(i int) row.Version { return r.Points[i+1].Versions[0] - r.Points[i].Versions[0] }
		closest := 0
		for i := range len(r.Points) - 1 {
			if gapAfter(i) < gapAfter(closest) {
				closest = i
			}
		}
		earlier, later := r.Points[closest].ID, r.Points[closest+1].ID
		for table, receipt := range r.Tables {
			for _, id := range receipt.points() {
				if *id == earlier {
					*id = later
				}
			}
			r.Tables[table] = receipt
		}
		r.Points = slices.Delete(r.Points, closest, closest+1)
	}
}

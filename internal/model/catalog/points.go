package catalog

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
)

// A catalog keeps usualPoints, and up to mostPoints while some host may have yet to reach them.
const usualPoints, mostPoints = 64, 1024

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
	// A point that has no terms of its own gets the moments of the next one that has.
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

// addTakenPoint is addPoint for one that the origin has just taken.
func (c *Catalog) addTakenPoint(point Point, revision uint64) {
	c.Receipts.lendTerms(point)
	c.addPoint(point, revision)
}

func (c *Catalog) addPoint(point Point, revision uint64) {
	if point.ID != 0 && c.Point(point.ID).ID == 0 {
		point.Revision = cmp.Or(point.Revision, revision)
		c.Receipts.Points = append(c.Receipts.Points, point)
	}
}

// lendTerms lets a point that has terms of its own prove the earlier ones that got none, since it follows all their rows.
// That holds only within an era. After an override or a resume, the earlier point may be one whose rows the origin has lost.
func (r *Receipts) lendTerms(later Point) {
	for i, point := range r.Points {
		if point.OwnTerms || len(point.Tags) == 0 || !later.OwnTerms || point.Versions[0] >= later.Versions[0] {
			continue
		}
		point.Salvaged = copyOf(point.Salvaged)
		for group, version := range point.Versions {
			if moment := later.MomentsOf(group)[0]; !point.Salvaged[group].OwnTerm && moment.Version > version && moment.Version.Era() == version.Era() {
				point.Salvaged[group] = moment
			}
		}
		r.Points[i] = point
	}
}

// mergePoints keeps the catalog small when thousands of tables are loaded one by one. Of two points
// that are next in time, the later stands for both. That asks more of rescues, and never less.
//
// It must not ask more of a host, which would then refuse a table that it has served. So the point of a first load
// gives way only to one that is older than the bound, which every host that may answer has passed.
func (r *Receipts) mergePoints(bound time.Duration) {
	for isOver(r.Points, usualPoints) {
		isFirst := map[PointID]bool{}
		for _, receipt := range r.Tables {
			isFirst[receipt.First] = true
		}
		newest := r.Points[len(r.Points)-1].Versions[0].Time()
		var mergeable []int
		for i, later := range r.Points[1:] {
			if !isFirst[r.Points[i].ID] || newest.Sub(later.Versions[0].Time()) > bound {
				mergeable = append(mergeable, i)
			}
		}
		gapAfter := func(i int) row.Version { return r.Points[i+1].Versions[0] - r.Points[i].Versions[0] }
		switch {
		case isOver(r.Points[:len(mergeable)+1], usualPoints):
			r.mergeWithNext(slices.MinFunc(mergeable, func(a, b int) int { return cmp.Compare(gapAfter(a), gapAfter(b)) }))
		case !isOver(r.Points, mostPoints):
			return
		case len(mergeable) > 0:
			r.mergeWithNext(mergeable[0])
		default:
			r.mergeWithNext(0) // the oldest, which the most hosts have passed
		}
	}
}

// isOver reports whether there are more points than a limit, or than fit in as many bytes as those of a cluster with 32 groups.
func isOver(points []Point, limit int) bool {
	return len(points) > 8 && (len(points) > limit || len(points)*len(points[0].Versions) > 32*limit)
}

func (r *Receipts) mergeWithNext(i int) {
	earlier, later := r.Points[i].ID, r.Points[i+1].ID
	for table, receipt := range r.Tables {
		for _, id := range receipt.points() {
			if *id == earlier {
				*id = later
			}
		}
		r.Tables[table] = receipt
	}
	r.Points = slices.Delete(r.Points, i, i+1)
}

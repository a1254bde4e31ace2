package feed

import (
	"github.com/larkfeed/freshet/internal/model/row"
)

// After an override, a region may hold changes and deletes that the origin has lost, and the
// origin cannot know which: the region may be cut off, or a single host may have them. So the origin
// gives every row that it has left one new version, above all that it lost, and moves its horizon there.
// A receiver is then below the horizon, like one that has been away for long. It compares all its
// rows, the origin's win by their version, and absence deletes. No copy ever has to go backward.

// Restamp gives every live row a version that is above the frontier, and moves the frontier and
// the horizon to it. No feed may have a session. The feeds keep their bases and deadlines, but are
// not told of the new versions: every receiver's next comparison finds those.
func (p *Partition) Restamp(version row.Version) {
	for _, table := range p.Rows.Tables() {
		for slot := range table.Scan(row.Range{}.Keys()) {
			r := p.Rows.Read(table, slot)
			if p.Rows.Damaged() {
				return // a new checksum would hide the damage
			}
			// A checkpoint that is being replayed may hold rows that are newer already.
			if !r.Deleted() && r.Version < version {
				r.Version = version
				p.set(table, slot, r)
			}
		}
	}
	p.Rows.Advance(version)
	p.Rows.Horizon = version
	// A mark made since the loss says that nothing newer than what is left had been published, which is false.
	p.Timeline.Clear()
}

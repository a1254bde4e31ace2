package feed

import "github.com/larkfeed/freshet/internal/model/row"

// After an override, a region may hold changes and deletes that the origin has lost, and the
// origin cannot know which: the region may be cut off, or a single host may have them. So the origin
// gives every row that it has left one new version, above all that it lost, and moves its horizon there.
// A receiver is then below the horizon, like one that has been away for long. It compares all its
// rows, the origin's win by their version, and absence deletes. No copy ever has to go backward.
// The rows that have kept their values are not sent again; see vouch.go.

// Restamp gives every live row a version that is above the frontier, and moves the frontier and
// the horizon to it. No feed may have a session. The feeds keep their bases and deadlines, but are
// not told of the new versions: every receiver's next comparison finds those.
func (p *Partition) Restamp(version row.Version) {
	p.StopSharing()
	for _, table := range p.Rows.Tables() {
		table.Restamp(version)
		p.Changed += table.Bytes()
	}
	p.changeSum += uint64(version) << 32
	p.Rows.NoteOverride(version)
	// A mark made since the loss says that nothing newer than what is left had been published, which is false.
	p.Timeline.Clear()
}

// LostTables lists the copy's tables that have rows from before an override, and of which the sender
// knows nothing since. A sender compares only its own tables, so these must be dropped at the version returned.
func (r *Receiver) LostTables() (lost []row.Table, restamped row.Version) {
	if !r.PrecedesOverride() {
		return nil, 0
	}
	for _, table := range r.partition.Rows.Tables() {
		if table.Len() > 0 && !r.SenderHas(table.ID()) {
			lost = append(lost, table.ID())
		}
	}
	return lost, r.restamped
}

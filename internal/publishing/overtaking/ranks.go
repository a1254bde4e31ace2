package overtaking

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// mostClaimedRows bounds the Ranks, at about 100 bytes a row. Beyond it the oldest tickets lapse, and their requests are sent once more.
const mostClaimedRows = 2 * batch.MaxRows

// ErrLapsed is why a publish changes nothing if its ticket is below the floor.
var ErrLapsed = errors.New("its ticket has lapsed")

// Ranks is what every member knows of the rows that tickets in force have claimed. Other rows have no state.
// It depends only on the log, so members agree, whatever their images and tombstones. The zero value has no claims.
//
// A member with a flipped bit here would keep another row than the others do. So each row has a checksum, and the floor is held twice.
type Ranks struct {
	rows map[rowName]standing
	// Tickets below floor have lapsed.
	floor, floorCopy row.Version
	flipped          bool
}

type rowName struct {
	Table row.Table
	Key   row.Key
}

// Holder is the publish that has a claimed row. The zero one loses to all.
type Holder struct {
	Rank row.Version `json:",omitempty"`
	// Writer is a hash of its writer's name and epoch.
	Writer uint64 `json:",omitempty"`
	// WasFull says that it had entry.NoNewRows.
	WasFull bool `json:",omitempty"`
}

// HolderOf returns what a publish that takes some version would hold its rows as.
func HolderOf(p entry.Publish, version row.Version) Holder {
	return Holder{Rank: cmp.Or(p.Ticket, version), Writer: xxh3.HashSeed(p.Writer, p.Epoch), WasFull: p.Has(entry.NoNewRows)}
}

type standing struct {
	Holder
	// Claimed is the row's newest ticket.
	Claimed row.Version
	Sum     uint64
}

// checksum changes with any single flipped bit, since it only adds, and multiplies by an odd number.
func (s standing) checksum(name rowName) (sum uint64) {
	const odd = 0x9e3779b97f4a7c15
	for _, word := range [...]uint64{uint64(name.Table), uint64(name.Key), uint64(s.Rank), s.Writer, uint64(s.Claimed)} {
		sum = (sum + word) * odd
	}
	if s.WasFull {
		sum++
	}
	return sum
}

func (rs *Ranks) check(name rowName, s standing) {
	rs.flipped = rs.flipped || s.Sum != s.checksum(name)
}

func (rs *Ranks) get(name rowName) (s standing, isClaimed bool) {
	if s, isClaimed = rs.rows[name]; isClaimed {
		rs.check(name, s)
	}
	return s, isClaimed
}

func (rs *Ranks) set(name rowName, s standing) {
	if rs.rows == nil {
		rs.rows = map[rowName]standing{}
	}
	s.Sum = s.checksum(name)
	rs.rows[name] = s
}

// Damaged reports whether a flipped bit has been seen.
func (rs *Ranks) Damaged() bool { return rs.flipped || rs.floor != rs.floorCopy }

// Len returns the number of claimed rows.
func (rs *Ranks) Len() int { return len(rs.rows) }

// HasLapsed reports whether a publish has a ticket that is no longer in force.
func (rs *Ranks) HasLapsed(p entry.Publish) bool { return p.Ticket != 0 && p.Ticket < rs.floor }

// Claim has a row's holders recorded from now on, until the ticket lapses. A row that was not claimed begins with the given one.
func (rs *Ranks) Claim(table row.Table, key row.Key, ticket row.Version, first Holder) {
	name := rowName{table, key}
	s, isClaimed := rs.get(name)
	if !isClaimed {
		s.Holder = first
	}
	s.Claimed = ticket
	rs.set(name, s)
}

// Contest gives a row to a publish, unless another writer holds it with a higher rank. It then returns that holder.
// A publish that follows its own writer's higher rank inherits that, since a writer's publishes take effect in its own order.
func (rs *Ranks) Contest(table row.Table, key row.Key, by Holder) (winner Holder, isBeaten bool) {
	name := rowName{table, key}
	s, isClaimed := rs.get(name)
	if !isClaimed {
		return Holder{}, false
	}
	if s.Rank > by.Rank && s.Writer != by.Writer {
		return s.Holder, true
	}
	by.Rank = max(by.Rank, s.Rank)
	s.Holder = by
	rs.set(name, s)
	return Holder{}, false
}

// Lapse ends the tickets below a floor, and their claims.
// With no claims it changes nothing, so a member that replays a log from before tickets agrees with one that has loaded an image.
func (rs *Ranks) Lapse(floor row.Version) {
	if floor <= rs.floor || len(rs.rows) == 0 {
		return
	}
	rs.flipped = rs.Damaged()
	rs.floor, rs.floorCopy = floor, floor
	for name, s := range rs.rows {
		if rs.check(name, s); s.Claimed < floor {
			delete(rs.rows, name)
		}
	}
	if len(rs.rows) == 0 {
		rs.rows = nil // a map keeps its memory
	}
}

// Limit must follow each claim. If too many rows are claimed, it lets the older half of them lapse, but never the newest ticket.
func (rs *Ranks) Limit() {
	if len(rs.rows) <= mostClaimedRows {
		return
	}
	tickets := make([]row.Version, 0, len(rs.rows))
	for _, s := range rs.rows {
		tickets = append(tickets, s.Claimed)
	}
	slices.Sort(tickets)
	rs.Lapse(min(tickets[len(tickets)/2]+1, tickets[len(tickets)-1]))
}

// Digest sums up, in no order, all that decides whether a change is beaten.
func (rs *Ranks) Digest() uint64 {
	sum := uint64(rs.floor)
	for name, s := range rs.rows {
		sum += s.checksum(name)
	}
	return sum
}

// SavedRanks is the Ranks at one moment, for an image. It is saved as JSON.
type SavedRanks struct {
	Floor, FloorCopy row.Version
	Rows             []savedRow `json:",omitempty"`
}

type savedRow struct {
	rowName
	standing
}

// Save returns a copy that later entries do not change.
func (rs *Ranks) Save() SavedRanks {
	saved := SavedRanks{Floor: rs.floor, FloorCopy: rs.floorCopy, Rows: slices.Grow([]savedRow(nil), len(rs.rows))}
	for name, s := range rs.rows {
		saved.Rows = append(saved.Rows, savedRow{name, s})
	}
	return saved
}

// Sort makes equal ranks give equal bytes.
func (s SavedRanks) Sort() {
	slices.SortFunc(s.Rows, func(a, b savedRow) int { return cmp.Or(cmp.Compare(a.Table, b.Table), cmp.Compare(a.Key, b.Key)) })
}

// Damaged reports whether a bit has flipped, before or since the copy was made.
func (s SavedRanks) Damaged() bool {
	return s.Floor != s.FloorCopy || slices.ContainsFunc(s.Rows, func(r savedRow) bool { return r.Sum != r.checksum(r.rowName) })
}

// Load returns the ranks that were saved.
func (s SavedRanks) Load() Ranks {
	rs := Ranks{floor: s.Floor, floorCopy: s.FloorCopy}
	for _, r := range s.Rows {
		rs.set(r.rowName, r.standing)
	}
	rs.flipped = s.Damaged()
	return rs
}

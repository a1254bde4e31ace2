package feed

import (
	"iter"

	"github.com/larkfeed/freshet/internal/feeding/vouch"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// A session may begin with checks (package vouch), ahead of its opening comparison. It does if the
// receiver has rows from a host and so sends a secret, or if its frontier is from before an override.

// awaitChecks says in start whether the receiver has rows to check. If so it returns the hasher for them, and otherwise nil.
func (f *Feed) awaitChecks(request *wire.Subscribe, start *wire.Start) *vouch.Hasher {
	rows := f.partition.Rows
	start.Restamped = uint64(rows.Restamped)
	// Only a feed to another site spends anything on a secret, so a host cannot ask that of its relay.
	refilling := len(request.CheckSecret) > 0 && !f.eager
	precedesOverride := request.CanCheck && row.Version(request.Frontier) < rows.Restamped
	if !refilling && !precedesOverride {
		return nil
	}
	start.AwaitsChecks = true
	for _, table := range rows.Tables() {
		start.Sizes = append(start.Sizes, &wire.TableSize{Table: uint64(table.ID()), Rows: uint64(table.Len()), Bytes: uint64(table.Bytes())})
	}
	if refilling {
		return vouch.NewHasher(request.CheckSecret)
	}
	return vouch.NewHasher(nil)
}

// HandleCheck answers one of the receiver's checks. The last gets no answer, and lets the comparison begin.
func (s *Sender) HandleCheck(check *wire.Check) (*wire.Checked, error) {
	if s.state != Checking {
		return nil, errMalformed
	}
	if check.Last {
		s.becomeComparing()
		return nil, nil
	}
	return vouch.Answer(check, s.hasher, func(keys row.Range) iter.Seq2[row.Row, row.Row] {
		return s.feed.states(row.Table(check.Table), keys)
	})
}

// states is a vouch.States. A base is a published state too, and the one that a region's hosts have
// of a row that is waiting. Once the receiver holds it again, the row can be coded against it as before.
func (f *Feed) states(id row.Table, keys row.Range) iter.Seq2[row.Row, row.Row] {
	return func(yield func(present, believed row.Row) bool) {
		table := f.partition.Rows.Existing(id)
		if table == nil {
			return
		}
		for slot := range table.Scan(keys.Keys()) {
			present := f.partition.Rows.Read(table, slot)
			believed := present
			if entry, pending := f.backlog.Get(refOf(table, slot)); pending && (entry.Base.Kept() || entry.HeldDeleted) {
				believed = row.Row{Key: present.Key, Version: entry.Held, Value: f.backlog.Base(&entry)}
			}
			if !yield(present, believed) {
				return
			}
		}
	}
}

// SenderSize adds up SenderTables.
func (r *Receiver) SenderSize() (rows int, bytes int64) {
	for _, size := range r.SenderTables {
		rows, bytes = rows+int(size.Rows), bytes+int64(size.Bytes)
	}
	return rows, bytes
}

// SenderHas reports whether a table is among SenderTables.
func (r *Receiver) SenderHas(id row.Table) bool {
	return r.senderHas[id]
}

// PrecedesOverride reports whether the copy's frontier is from before an override that the sender has passed.
func (r *Receiver) PrecedesOverride() bool { return r.partition.Rows.Frontier < r.restamped }

// RestampedRows returns the copy's own rows as candidates for the version that an override has given them.
//
// The feeds are not told of the new versions, or every receiver would be sent every row. Once this copy's
// frontier passes the override its sessions begin again, and each receiver checks its own rows in turn.
// Until then the frontier stands still. A sender that has not heard of the override could otherwise move
// it past a change that lost to the new version here, and so was never recorded for any receiver.
func (r *Receiver) RestampedRows() vouch.Candidates {
	p := r.partition
	return vouch.Candidates{Rows: p.Rows, Restamped: r.restamped, Own: true, Accept: func(id row.Table, restamped row.Row) {
		table := p.Rows.Table(id)
		sum, intact := r.sumVouched(p.Rows, id, restamped)
		if slot, present := table.Find(restamped.Key); present && intact {
			ceiling, changed := p.Rows.Ceiling(), p.Changed
			p.set(table, slot, restamped)
			p.gatherRestamp(table, restamped, sum, p.Changed-changed)
			p.restampedTo = max(p.restampedTo, restamped.Version)
			p.Rows.CheckArrived(table, []row.Row{restamped}, []row.Sum{sum}, ceiling)
		}
	}}
}

// FetchedRows returns rows from a host as candidates. They are those above a version,
// and accepted counts the ones that move to this copy.
//
// sessions lists the copy's sessions as they are when a row is accepted. The sender may vouch for the old value of a
// row that has been deleted since. Another sender that has dropped the tombstone deletes only the rows that it finds
// in its comparison, and then moves the frontier past the delete. So rows up to its horizon are left to that sender.
func (r *Receiver) FetchedRows(fetched *Partition, above row.Version, accepted *int, sessions iter.Seq[*Receiver]) vouch.Candidates {
	p := r.partition
	return vouch.Candidates{Rows: fetched.Rows, Above: above, Restamped: r.restamped, Accept: func(id row.Table, published row.Row) {
		*accepted++
		for other := range sessions {
			if other != r && published.Version <= other.horizon {
				return
			}
		}
		if sum, intact := r.sumVouched(fetched.Rows, id, published); intact {
			p.Merge(p.Rows.Table(id), published, Arrival{Born: p.Timeline.AsOf(p.Rows.Frontier), Sum: sum})
		}
	}}
}

// sumVouched makes the checksum under which a row that was vouched for goes into the store, and then holds
// the row to the set that it came from. One that is not intact must be left for the comparison to find.
func (r *Receiver) sumVouched(from *rowset.Set, id row.Table, vouched row.Row) (sum row.Sum, intact bool) {
	sum = vouched.Sum(id)
	table := from.Table(id)
	slot, present := table.Find(vouched.Key)
	if !present {
		return sum, false
	}
	stored := from.Read(table, slot)
	stored.Version = max(stored.Version, r.restamped)
	return sum, stored.Sum(id) == sum && table.Intact(slot)
}

package ledger

import (
	"io"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// SetAside applies the rest of a log that the group has gone on without, and passes the image of each
// partition to save. It must be called on the lane, and the ledger must be dropped afterwards.
func (l *Ledger) SetAside(now time.Duration, aside group.Aside, save func(p partition.ID, image func(io.Writer) error) error) (from Provenance, err error) {
	if aside.Orphan != nil {
		if from, err = l.guess(now, aside.Orphan); err != nil {
			return from, err
		}
	}
	for i, entry := range aside.Entries {
		if i == aside.Committed {
			from.UnsureFrom = l.version + 1
		}
		// These take no version, and others would learn of them though they may never have been committed.
		if kind := entry[0]; kind != kindCatalog && kind != kindGrids {
			_, _ = l.Apply(now, entry) // an entry that is refused changes no row
		}
	}
	if l.versionDamaged() {
		return from, group.ErrMemory
	}
	for i, held := range l.copies {
		err := save(l.partition(i), func(w io.Writer) error {
			_, err := held.Save(w)
			return err
		})
		if err != nil {
			return from, err
		}
	}
	return from, nil
}

// SetAsideIn is SetAside into an empty folder, in the format of a relay's.
func (l *Ledger) SetAsideIn(now time.Duration, aside group.Aside, folder disk.FS, owner disk.Identity, id clusterid.ID) error {
	from, err := l.SetAside(now, aside, func(p partition.ID, image func(io.Writer) error) error {
		return checkpoint.WritePartition(folder, owner, id, p, image)
	})
	if err != nil {
		return err
	}
	return from.Write(folder)
}

// offerBytes is about how much of a partition is offered to the group at a time.
const offerBytes = 512 << 10

// Fork returns the last version that a partition's rows which were set aside are known to share with the group's.
// It reports false in the same cases as Use.
func (v View) Fork(p partition.ID, aside *rowset.Set) (fork row.Version, ok bool) {
	ok = v.Use(p, func(held *exporter.Copy) {
		held.RLock()
		defer held.RUnlock()
		rows := held.Partition.Rows
		fork = history.LastShared(aside.History.At(aside.Frontier), rows.History.At(rows.Frontier))
	})
	return fork, ok
}

// ChangesAfter offers, some at a time, the rows that were written or deleted after a fork, with the version of each.
// It reports whether that is all that changed. A table that was dropped, or a delete without a tombstone, is not offered.
func ChangesAfter(fork row.Version, aside *rowset.Set, offer func(b batch.Batch, versions []uint64) error) (all bool, err error) {
	all = aside.Horizon <= fork
	for _, table := range aside.Tables() {
		all = all && table.Dropped <= fork
		b := batch.Batch{Table: table.ID()}
		var written, deleted []uint64
		flush := func() error {
			if aside.Damaged() {
				return rowset.ErrDamaged
			}
			if b.Len() == 0 {
				return nil
			}
			some, versions := b, slices.Concat(written, deleted)
			b, written, deleted = batch.Batch{Table: table.ID()}, nil, nil
			return offer(some, versions)
		}
		for slot := range table.Scan(row.Range{}.Keys()) {
			switch r := aside.Read(table, slot); {
			case r.Version <= fork:
			case r.Deleted():
				b.Deletes, deleted = append(b.Deletes, b.Table.ID(r.Key)), append(deleted, uint64(r.Version))
			default:
				b.IDs, b.Values, written = append(b.IDs, b.Table.ID(r.Key)), append(b.Values, r.Value...), append(written, uint64(r.Version))
			}
			if len(b.Values)+16*b.Len() >= offerBytes || b.Table.Dense() {
				if err := flush(); err != nil {
					return false, err
				}
			}
		}
		if err := flush(); err != nil {
			return false, err
		}
	}
	return all, nil
}

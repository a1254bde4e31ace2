package ledger

import (
	"io"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/clusterid"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/storage/checkpoint"
	"github.com/larkfeed/freshet/internal/storage/disk"
	"github.com/larkfeed/freshet/internal/storage/rowset"
)

// Quarantine applies the rest of a log that the group has gone on without, and passes the image of each
// partition to save. It must be called on the lane, and the ledger must be dropped afterwards.
func (l *Ledger) Quarantine(now time.Duration, state group.QuarantinedState, save func(copyID partition.CopyID, image func(io.Writer) error) error) (from Provenance, err error) {
	if state.Orphan != nil {
		if from, err = l.guess(now, state.Orphan); err != nil {
			return from, err
		}
	}
	for _, data := range state.Entries {
		l.followUncommitted(now, data)
		// These take no version, and others would learn of them though they may never have been committed.
		if kind := data[0]; kind != entry.KindCatalog && kind != entry.KindGrids {
			_, _ = l.Apply(now, data) // an entry that is refused changes no row
		}
	}
	if l.versionDamaged() {
		return from, group.ErrMemory
	}
	for i, held := range l.copies {
		err := save(l.copyID(i), func(w io.Writer) error {
			_, err := held.Save(w)
			return err
		})
		if err != nil {
			return from, err
		}
	}
	return from, nil
}

// QuarantineIn is Quarantine into an empty folder, in the format of a relay's.
func (l *Ledger) QuarantineIn(now time.Duration, state group.QuarantinedState, folder disk.FS, owner disk.Identity, id clusterid.ID) error {
	from, err := l.Quarantine(now, state, func(copyID partition.CopyID, image func(io.Writer) error) error {
		return checkpoint.WritePartition(folder, owner, id, copyID, image)
	})
	if err != nil {
		return err
	}
	return from.Write(folder)
}

// Contains reports whether the group's log is proved to have every change in a partition's rows that were quarantined.
func (v View) Contains(copyID partition.CopyID, quarantined *rowset.Set) bool {
	var fork row.Version
	ok := v.Use(copyID, func(held *exporter.Copy) {
		held.RLock()
		defer held.RUnlock()
		rows := held.Partition.Rows
		fork = history.LastShared(quarantined.History.At(quarantined.Frontier), rows.History.At(rows.Frontier))
	})
	return ok && !changedAfter(fork, quarantined)
}

func changedAfter(version row.Version, rows *rowset.Set) bool {
	if rows.Horizon > version {
		return true // it may have dropped the tombstone of a later delete
	}
	for _, table := range rows.Tables() {
		if table.Dropped > version {
			return true
		}
		for slot := range table.Scan(row.Range{}.Keys()) {
			if rows.Read(table, slot).Version > version {
				return true
			}
		}
	}
	return rows.Damaged()
}

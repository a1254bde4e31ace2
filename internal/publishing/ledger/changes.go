package ledger

import (
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
)

// changes is what a group remembers of its past, beyond the versions in its rows. It is a value, and is saved as JSON.
type changes struct {
	// Written is the last version that wrote or deleted a row, and Deleted the last that deleted one.
	Written, Deleted row.Version
	// These are what they were at the last override, which raised the versions of the rows, and the horizon.
	WrittenBeforeOverride, DeletedBeforeOverride row.Version `json:",omitempty"`
	// BeforeRestart is the last version before the group's last restart. No publish since has left alone a row that is so old.
	BeforeRestart row.Version `json:",omitempty"`
	// Rewritten is the last override since which no publish has left alone a row that still has the override's version.
	Rewritten row.Version `json:",omitempty"`
	// ClosedAt is the last override, if the group has yet to be reopened; see closed.go. Otherwise it is zero.
	ClosedAt row.Version `json:",omitempty"`
	// ReopenedAt is the last version that the group issued while it was closed.
	ReopenedAt row.Version `json:",omitempty"`
	Use        use         `json:",omitzero"`
	Salvages   salvages    `json:",omitzero"`
	// TableStates says when each table was whole; see receipts.go. Trainers is used in group 0 only; see trainers.go.
	TableStates tableStates            `json:",omitempty"`
	Trainers    map[row.Table]trainers `json:",omitempty"`
	// Confirmed has the moments of the catalog's points whose tags were the log's own, and Forked
	// the ids that overrides have taken from terms with two futures; see proofs.go.
	Confirmed []catalog.Moment `json:",omitempty"`
	Forked    []uint64         `json:",omitempty"`
	// These two are from before there were receipts; see older_imports.go.
	Fillings         []olderFilling `json:",omitempty"`
	OlderCompletions row.Version    `json:",omitempty"`
	// ComparedFrom is above every version that a member may have guessed; see changes_digest.go. It is zero until the first comparison.
	ComparedFrom row.Version `json:",omitempty"`
}

// use says when the group was last used: when a writer was opened or published, a table was dropped, or a salvage was loaded.
// The last salvage is kept apart, so that its own earlier requests do not count against it.
type use struct {
	SalvageID uint64
	// BySalvage is the last version that that salvage took, and ByOthers the last that any other use did.
	BySalvage, ByOthers row.Version
	// ByOtherSalvages is the last version that any other salvage took.
	ByOtherSalvages row.Version `json:",omitempty"`
}

func (u use) lastSalvageOtherThan(salvageID uint64) row.Version {
	if salvageID == u.SalvageID {
		return u.ByOtherSalvages
	}
	return max(u.ByOtherSalvages, u.BySalvage)
}

func (u use) lastOtherThan(salvageID uint64) row.Version {
	if salvageID == u.SalvageID {
		return u.ByOthers
	}
	return max(u.ByOthers, u.BySalvage)
}

// changesOf returns the changes in an image. What an older image does not record is taken to be as late as it can be.
func changesOf(saved *summary) changes {
	last := saved.Version
	c := changes{Written: last, Deleted: last, WrittenBeforeOverride: last, DeletedBeforeOverride: last}
	if saved.Changes != nil {
		c = *saved.Changes
	}
	if !saved.RecordsSalvages {
		c.Salvages = salvages{UnknownUpTo: last, DeletedByOthers: c.Deleted}
	}
	if c.Use == (use{}) && c.ComparedFrom == 0 {
		c.Use.ByOthers = c.Written
		c.Use.ByOtherSalvages = c.Written
		for _, w := range saved.Writers {
			c.Use.ByOthers = max(c.Use.ByOthers, w.Active)
		}
	}
	return c
}

// afterPublish is also for an open. One with no writer only takes a version, and is no use of the group.
func (c changes) afterPublish(version row.Version, p publish) changes {
	hasRows := len(p.Keys) > 0
	ofLastSalvage := p.Has(entry.Rescue) && row.Version(p.After) <= c.Use.BySalvage
	if len(p.Writer) > 0 || hasRows && !ofLastSalvage {
		c.Use.ByOthers = version
	}
	if hasRows && p.Has(entry.Rescue) {
		c.Salvages = c.Salvages.afterRescue(c.Written, version)
	}
	if p.Has(entry.Provisional) {
		c.Salvages.Provisional = version
	}
	if p.Deletes > 0 && !p.Has(entry.Rescue) {
		c.Salvages.DeletedByOthers = version
	}
	if hasRows {
		c.Written = version
	}
	if p.Deletes > 0 {
		c.Deleted = version
	}
	return c
}

func (c changes) afterDrop(version row.Version) changes {
	c.Written = version
	c.Deleted = version
	c.Salvages.DeletedByOthers = version
	c.Use.ByOthers = version
	return c
}

func (c changes) afterSalvage(version row.Version, id uint64) changes {
	c.Use = use{SalvageID: id, BySalvage: version, ByOthers: c.Use.lastOtherThan(id), ByOtherSalvages: c.Use.lastSalvageOtherThan(id)}
	return c
}

func (c changes) afterOverride(version row.Version, flags uint64) changes {
	if flags&rewritesRows != 0 {
		c.Rewritten = version
	}
	if flags&closesGroup != 0 || c.ClosedAt != 0 {
		c.ClosedAt = version
	}
	if flags&overrideNotesComparisons != 0 {
		c = c.afterNotesBegin()
	}
	c.WrittenBeforeOverride = c.Written
	c.DeletedBeforeOverride = c.Deleted
	return c
}

func (l *Ledger) currentChanges() changes {
	l.changesMu.Lock()
	defer l.changesMu.Unlock()
	return l.changes
}

// setChanges must come before the copies change, so that a reader of both never underestimates a row's last change.
func (l *Ledger) setChanges(c changes) {
	l.changesMu.Lock()
	defer l.changesMu.Unlock()
	l.changes = c
}

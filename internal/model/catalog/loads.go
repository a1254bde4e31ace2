package catalog

import (
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// A load is on record from before its first row until after its last. One that is interrupted stays on record until it is
// run again, or a later load replaces the whole table, or the operator completes the release by force.

// LoadKind says what has opened some tables. It is stored.
type LoadKind uint8

const (
	// Import is an import of files.
	Import LoadKind = iota
	// Trainer is the first publish of any number of trainers. Group 0 knows which of them have finished.
	Trainer
	// Rollback is a rollback's restoring of rows.
	Rollback
	// HalfLoaded stands for the load that was unfinished when an imported export was made.
	HalfLoaded
	// Lost stands for a load of which a restored origin may lack rows.
	Lost
	// Abandoned stands for a first publish whose trainer was replaced by one that leaves rows out.
	Abandoned
	// CutBack stands for the part of a first load that a forced rollback has deleted.
	CutBack
)

// Load is something that fills tables.
type Load struct {
	Kind LoadKind `json:",omitzero"`
	// Name is for messages.
	Name string `json:",omitzero"`
	// Writer and IDs tell one import from another. A run with the same two has fenced the earlier one, and writes the same rows.
	// IDs is a hash. An import with no Writer is from before there were receipts, and any import or rollback ends it.
	Writer string `json:",omitzero"`
	IDs    uint64 `json:",omitzero"`
	// Epoch is that of an import's Writer, or zero.
	Epoch uint64 `json:",omitzero"`
	// Replaces says that the load is to be all of its tables, so that its end makes up for earlier loads.
	Replaces bool `json:",omitzero"`
	// LeavesRowsOut is for a trainer that does not publish the rows which its tables lack.
	LeavesRowsOut bool `json:",omitzero"`
	// Began is the revision at which it last opened a table.
	Began uint64 `json:",omitzero"`
	// Overrides changes with each override of any group, and is as it was when the load began. An override may lose acknowledged rows.
	Overrides uint64 `json:",omitzero"`
	// Tables is in order.
	Tables []row.Table
}

func (l Load) has(table row.Table) bool {
	_, found := slices.BinarySearch(l.Tables, table)
	return found
}

func (l Load) without(isLeftOut func(row.Table) bool) Load {
	l.Tables = slices.DeleteFunc(slices.Clone(l.Tables), isLeftOut)
	return l
}

func (l Load) isRunOf(other Load) bool {
	return l.Kind == other.Kind && l.Writer == other.Writer && l.IDs == other.IDs
}

// ends reports whether finishing l makes up for an earlier load, even if l is not all of the table.
func (l Load) ends(earlier Load) bool {
	switch {
	case earlier.Kind == Lost:
		return l.Kind == Import && l.IDs == earlier.IDs && l.IDs != 0
	case earlier.Kind == Abandoned:
		return l.Kind == Trainer && !l.LeavesRowsOut && earlier.Began <= l.Began
	case earlier.Kind == Import && earlier.Writer == "":
		return l.Kind != Trainer
	}
	return l.isRunOf(earlier)
}

// MayBeRunning is false for a load that only stands for missing rows.
func (l Load) MayBeRunning() bool { return l.Kind == Import || l.Kind == Trainer || l.Kind == Rollback }

// isImportBeside reports whether l is an import that the beginning of another has not fenced by opening the same writer.
func (l Load) isImportBeside(other Load) bool { return l.Epoch != 0 && l.Writer != other.Writer }

// Stops reports whether the writer of an import must be fenced before l begins. Nothing tells a killed import from a slow one,
// so a load that replaces a table shares it with none. Imports that only add rows may be shards of one table, and run side by side.
func (l Load) Stops(other Load) bool {
	return other.isImportBeside(l) && (l.Replaces || other.Replaces && l.Kind == Import) && slices.ContainsFunc(l.Tables, other.has)
}

// Reason says why a load keeps a table of some release open, and what to do about it.
func (l Load) Reason(release string) string {
	force := fmt.Sprintf("`freshet release complete %s --force`", release)
	switch l.Kind {
	case Trainer:
		return "a trainer has not finished its first publish: wait for it or start it again, or run " + force + " if its rows are not needed"
	case Rollback:
		return "a rollback has not finished: wait for it, or run it again"
	case HalfLoaded:
		return fmt.Sprintf("the export or salvage %q was made during a load: import one that is whole, or run %s if it has all the rows", l.Name, force)
	case CutBack:
		return "a rollback went back into its first load: import all of it again with --others delete, or start its trainer, or run " + force + " if it needs no more rows"
	case Abandoned:
		return "a trainer did not finish its first publish, and the next had initial=False: attach one with initial=True, or run " + force + " if its rows are not needed"
	case Lost:
		return "the origin was restored after it was filled: import all of it again with --others delete, or start its trainer, or run " + force + " if it has all the rows by now"
	}
	return fmt.Sprintf("the import of %q has not finished: wait for it or run it again, or run %s if its rows are not needed", l.Name, force)
}

// LoadsOf lists the unfinished loads of a table, oldest first.
func (c *Catalog) LoadsOf(table row.Table) []Load {
	return slices.DeleteFunc(slices.Clone(c.Receipts.Loads), func(load Load) bool { return !load.has(table) })
}

// UnfinishedLoads lists those of any of a release's tables, oldest first.
func (c *Catalog) UnfinishedLoads(release string) []Load {
	if c == nil || len(c.Receipts.Loads) == 0 {
		return nil
	}
	tables := c.idsOf(release)
	return slices.DeleteFunc(slices.Clone(c.Receipts.Loads), func(load Load) bool { return !slices.ContainsFunc(tables, load.has) })
}

// idsOf returns a release's tables, in order.
func (c *Catalog) idsOf(release string) (tables []row.Table) {
	for name, table := range c.Tables {
		if ReleaseOf(name) == release {
			tables = append(tables, table)
		}
	}
	slices.Sort(tables)
	return tables
}

func (c *Catalog) checkLoaded(release string) error {
	if loads := c.UnfinishedLoads(release); len(loads) > 0 {
		return fmt.Errorf("release %s may lack rows, since %s", release, loads[0].Reason(release))
	}
	return nil
}

// LoadsHoldBack reports whether unfinished loads keep a region from switching to a release.
// A region that has none to serve meanwhile may take one that others are serving.
func (c *Catalog) LoadsHoldBack(name, region string) bool {
	return c.checkLoaded(name) != nil && (c.SwitchOf(c.Releases[name].Model, region).Live != "" || !c.IsLive(name))
}

// isLiveEverywhere reports whether a release is complete, and no region is left that could switch to it.
func (c *Catalog) isLiveEverywhere(name string) bool {
	return c.Releases[name].State == Complete && len(c.LiveIn(name)) == len(c.Regions())
}

// open puts a load on record, beside any tables that an earlier run of it has left open.
// Trainers that began at different revisions stay apart, since each table's beginning decides which loads can make up for it.
func (r *Receipts) open(load Load) {
	joins := func(earlier Load) bool {
		return load.isRunOf(earlier) && (load.Kind != Trainer || earlier.Began == load.Began && earlier.LeavesRowsOut == load.LeavesRowsOut)
	}
	if i := slices.IndexFunc(r.Loads, joins); i >= 0 {
		load.Tables = slices.Concat(load.Tables, r.Loads[i].Tables)
		r.Loads = slices.Delete(r.Loads, i, i+1)
	}
	load.Tables = slices.Compact(slices.Sorted(slices.Values(load.Tables)))
	r.Loads = append(r.Loads, load)
}

// loseAll puts a Lost load in the place of each of some kind.
func (r *Receipts) loseAll(kind LoadKind, revision uint64) {
	for _, load := range slices.Clone(r.Loads) {
		if load.Kind == kind {
			r.open(Load{Kind: Lost, Began: revision, Tables: load.Tables})
		}
	}
	r.strike(func(load Load, _ row.Table) bool { return load.Kind == kind })
}

// strike takes tables out of the loads on record.
func (r *Receipts) strike(isOver func(Load, row.Table) bool) {
	for i, load := range r.Loads {
		r.Loads[i] = load.without(func(table row.Table) bool { return isOver(load, table) })
	}
	r.Loads = slices.DeleteFunc(r.Loads, func(load Load) bool { return len(load.Tables) == 0 })
}

// BeginLoad opens some tables, given by their full names, and returns an error if one cannot be filled.
// startsEmpty says whether the load is about to give rows to a table that has none. If that may be the table's first load,
// hosts refuse it until the load has ended, whatever receipt it has, and whatever else has it open.
func (e Edit) BeginLoad(load Load, tables []string, startsEmpty func(name string) bool) error {
	c := e.draft
	if err := c.CheckFillable(tables); err != nil {
		return err
	}
	load.Began, load.Tables = e.revision, nil
	opened := map[string]bool{}
	for _, name := range tables {
		table := c.Tables[name]
		isFirst := c.MayAwaitFirstLoad(table) && startsEmpty(name)
		if load.Kind == Trainer && c.IsRunning(load, table) && !isFirst && (load.LeavesRowsOut || c.AwaitsTrainersRows(table)) {
			continue // so that a thousand ranks make one catalog
		}
		receipt, recorded := c.Receipts.Tables[table]
		receipt.Served, receipt.Revision = (receipt.Served || !recorded) && !isFirst, e.revision
		if load.Kind == Import {
			receipt.Imported = e.revision
		}
		c.Receipts.put(table, receipt)
		load.Tables, opened[ReleaseOf(name)] = append(load.Tables, table), true
	}
	if len(load.Tables) > 0 {
		if load.Kind == Trainer && c.IsOverridden(load) {
			c.Receipts.loseAll(Trainer, e.revision)
		}
		c.Receipts.open(load)
	}
	for name := range opened {
		e.noteLoad(name, nil)
	}
	return nil
}

// CheckFillable returns an error unless all of some tables exist, in releases that have not ended.
func (c *Catalog) CheckFillable(tables []string) error {
	for _, name := range tables {
		if _, recorded := c.Table(name); !recorded {
			return fmt.Errorf("the cluster has no table %q", name)
		}
		if c.StateOfTable(name).Ended() {
			return fmt.Errorf("release %s was retired, and its rows are gone", ReleaseOf(name))
		}
	}
	return nil
}

// HasLoad reports whether a load of some kind keeps a table open.
func (c *Catalog) HasLoad(kind LoadKind, table row.Table) bool {
	return slices.ContainsFunc(c.Receipts.Loads, func(load Load) bool { return load.Kind == kind && load.has(table) })
}

// IsRunning reports whether a load has a table open, and no override has come since it began.
func (c *Catalog) IsRunning(load Load, table row.Table) bool {
	return slices.ContainsFunc(c.Receipts.Loads, func(own Load) bool { return own.isRunOf(load) && own.Overrides == load.Overrides && own.has(table) })
}

// AwaitsTrainersRows reports whether a trainer has begun to publish all of a table's rows, and has not finished.
func (c *Catalog) AwaitsTrainersRows(table row.Table) bool {
	return slices.ContainsFunc(c.Receipts.Loads, func(load Load) bool { return load.Kind == Trainer && !load.LeavesRowsOut && load.has(table) })
}

// Abandon keeps some tables open until a trainer that begins from now on has published all their rows, or they are replaced.
func (e Edit) Abandon(tables []row.Table) {
	if len(tables) > 0 {
		e.draft.Receipts.open(Load{Kind: Abandoned, Began: e.revision, Tables: tables})
	}
}

// IsOverridden reports whether a load is on record from before an override.
func (c *Catalog) IsOverridden(load Load) bool {
	return slices.ContainsFunc(c.Receipts.Loads, func(own Load) bool { return own.isRunOf(load) && own.Overrides != load.Overrides })
}

// Outcome says what a finished load has made of a table. Those that imports report equal the API's enum.
type Outcome uint8

const (
	// Added: the table has the load's rows, and maybe others.
	Added Outcome = iota
	// OnlyThese: it has the load's rows, and happens to have no other.
	OnlyThese
	// Replaced: the load is all of the table, so no load that began before it matters any more.
	Replaced
	// Mixed: its rows are of a moment at which the table was Open, so it stays open.
	Mixed
	// Partial: its rows are of a moment in the table's FirstLoad, so it stays open, and is no reason to serve it.
	Partial
	// Unvouched: the load says nothing of whether the table is whole.
	Unvouched
)

// Ending is the end of a load for one table.
type Ending struct {
	Outcome Outcome
	Options []byte
	// FillsNothing is for an import that has no rows of the table, or a rollback that has left none. It gives no first receipt, since the table's first load is yet to come.
	FillsNothing bool
}

// FinishLoad records that a load has published all its rows of some tables, given by their full names.
// load.Began must be a revision from when it began, and the point must have been taken after its last row.
func (e Edit) FinishLoad(load Load, endings map[string]Ending, point Point) {
	c := e.draft
	if len(endings) == 0 || e.hasRecorded(point) {
		return
	}
	outcomes, isEverywhere := map[row.Table]Outcome{}, map[string]bool{}
	partial := Load{Kind: HalfLoaded, Name: load.Name, Began: e.revision}
	if load.Kind == Rollback {
		partial.Kind = CutBack
	}
	for name, ending := range endings {
		if c.CheckFillable([]string{name}) != nil {
			continue // it has been retired meanwhile
		}
		outcomes[c.Tables[name]] = ending.Outcome
		if ending.Outcome == Mixed || ending.Outcome == Partial {
			partial.Tables = append(partial.Tables, c.Tables[name])
		}
		if _, known := isEverywhere[ReleaseOf(name)]; !known {
			isEverywhere[ReleaseOf(name)] = c.isLiveEverywhere(ReleaseOf(name))
		}
	}
	c.Receipts.strike(func(earlier Load, table row.Table) bool {
		outcome, isOwn := outcomes[table]
		return isOwn && (load.ends(earlier) || outcome == Replaced && earlier.Began <= load.Began)
	})
	if len(partial.Tables) > 0 {
		c.Receipts.open(partial)
	}
	c.addTakenPoint(point, e.revision)
	for name, ending := range endings {
		table := c.Tables[name]
		if _, isOwn := outcomes[table]; !isOwn {
			continue
		}
		receipt, recorded := c.Receipts.Tables[table]
		receipt.Served = receipt.Served || !recorded
		receipt = receipt.after(load, ending).notingOptions(receipt.Options, point)
		receipt.Revision, receipt.Last = e.revision, point.ID
		if load.Kind == Import {
			receipt.Imported = e.revision
		}
		// No row of an interrupted first load is left beside these and none is still to come, or there is no such load.
		others := c.LoadsOf(table)
		mayGetMore := slices.ContainsFunc(others, func(other Load) bool { return other.isImportBeside(load) })
		hasNoOtherPart := ending.Outcome == OnlyThese && !mayGetMore || ending.Outcome == Mixed || len(others) == 0
		if !receipt.Served && hasNoOtherPart {
			receipt.Served, receipt.First, receipt.Needed = true, point.ID, point.ID
			if load.Kind != Rollback {
				receipt.Since = point.ID
			}
		}
		if !isEverywhere[ReleaseOf(name)] {
			receipt.Needed = point.ID
		}
		if load.Kind != Rollback && !c.IsLive(ReleaseOf(name)) {
			receipt.Since = point.ID
		}
		c.Receipts.put(table, receipt)
	}
	for name := range isEverywhere {
		e.noteLoad(name, point.Versions)
	}
}

// hasRecorded reports whether an earlier edit has had the same point, so that this one is a repeat.
func (e Edit) hasRecorded(point Point) bool {
	recorded := e.draft.Point(point.ID)
	return recorded.ID != 0 && recorded.Revision != e.revision
}

// after returns a receipt with what a load says of the table's contents.
func (r Receipt) after(load Load, ending Ending) Receipt {
	r.Issued = r.Issued || ending.Outcome <= Replaced && !ending.FillsNothing
	r.MayBeEmpty = ending.FillsNothing
	if ending.FillsNothing && ending.Outcome == Unvouched { // it has gone back to before it was filled
		r.Issued = false
	}
	if load.Kind == Rollback {
		return r
	}
	isAll := ending.Outcome == OnlyThese || ending.Outcome == Replaced
	r.IDs = 0
	if isAll {
		r.IDs = load.IDs
	}
	// Another checkpoint may have been trained with other options. A trainer's ranks need not all give them.
	if len(ending.Options) > 0 || isAll && load.Kind == Import {
		r.Options = base64.StdEncoding.EncodeToString(ending.Options)
	}
	return r
}

// DecodedOptions returns the bytes that a load gave.
func (r Receipt) DecodedOptions() []byte {
	options, _ := base64.StdEncoding.DecodeString(r.Options) // only after writes it
	return options
}

// noteLoad tells a release that one of its loads has begun, or has ended at some versions.
// A cluster that has only base records no release, since it can have no switch.
func (e Edit) noteLoad(name string, ended []row.Version) {
	if e.hadReleases {
		release := e.draft.Releases[name]
		release.Changed, release.Written = e.revision, highest(release.Written, ended)
		e.draft.Releases[name] = release
	}
}

// vouchFor gives all of a release's tables a receipt on the operator's word.
func (e Edit) vouchFor(release string, point Point) {
	c := e.draft
	c.addTakenPoint(point, e.revision)
	for _, table := range c.idsOf(release) {
		receipt, recorded := c.Receipts.Tables[table]
		if recorded && !receipt.Served {
			receipt.First = point.ID
		}
		receipt.Served, receipt.Issued, receipt.Needed, receipt.Last = true, true, point.ID, point.ID
		receipt.Since, receipt.Revision = point.ID, e.revision
		c.Receipts.put(table, receipt)
	}
	e.noteLoad(release, point.Versions)
}

// ForgetLoads takes an operator's word that a release needs no more rows of its unfinished loads. Complete must follow.
func (e Edit) ForgetLoads(release string) {
	own := Load{Tables: e.draft.idsOf(release)}
	e.draft.Receipts.strike(func(_ Load, table row.Table) bool { return own.has(table) })
}

// ForgetTable follows the drop of a table, which is then like a new one.
func (e Edit) ForgetTable(name string) {
	dropped := e.draft.Tables[name]
	e.draft.Receipts.strike(func(_ Load, table row.Table) bool { return table == dropped })
	delete(e.draft.Receipts.Tables, dropped)
}

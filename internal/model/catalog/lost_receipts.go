package catalog

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// The regions hand a restored origin its receipts back, but not the rows behind them.
// A receipt stands only if a rescue proves its point. Otherwise a Lost load takes its place.

// HasCompletionsBeyond reports whether some load has ended, or some release was completed, after an earlier catalog.
func (c *Catalog) HasCompletionsBeyond(earlier *Catalog) bool {
	return c.LastCompletionBeyond(earlier) != 0
}

// LastCompletionBeyond returns the version that group 0 had at the last of those, or zero.
func (c *Catalog) LastCompletionBeyond(earlier *Catalog) (last row.Version) {
	if c == nil {
		return 0
	}
	shared := c.lastShared([]*Catalog{earlier})
	for _, point := range c.Receipts.Points {
		if point.Revision > shared && earlier.Point(point.ID).ID == 0 {
			last = max(last, point.Versions[0])
		}
	}
	return last
}

// Rescue is what one group has found when it held the receipts against its log and its salvages.
type Rescue struct {
	Group int
	// Broken names the tables whose Last point it cannot prove, and Unservable those whose Needed point it cannot.
	Broken, Unservable []string
	// Salvaged lists the points that only a salvage proves. Now is a moment after that salvage.
	Salvaged []PointID
	Now      Moment
}

// RecordRescue opens the tables that a rescue has broken. If hosts must not serve one, its release goes back to
// loading, and no region switches to it until it is completed and promoted again.
func (e Edit) RecordRescue(rescue Rescue) {
	c := e.draft
	// The override has fenced every writer, and may have lost rows that it had acknowledged to them.
	c.Receipts.loseAll(Trainer, e.revision)
	c.Receipts.loseAll(Rollback, e.revision)
	// Another group may have reported the same.
	broken := slices.DeleteFunc(slices.Clone(rescue.Broken), func(name string) bool { return c.ReceiptOf(c.Tables[name]).Last == 0 })
	unservable := slices.DeleteFunc(slices.Clone(rescue.Unservable), func(name string) bool {
		receipt := c.ReceiptOf(c.Tables[name])
		return receipt.Needed == 0 && !receipt.Served
	})
	c.breakReceipts(broken, unservable, e.revision, c)
	for _, name := range unservable {
		if release := ReleaseOf(name); e.hadReleases && !c.Releases[release].State.Ended() {
			e.update(release, c.Releases[release].loadingAgain())
			e.callOffSwitchesTo(release)
		}
	}
	for i, point := range c.Receipts.Points {
		if slices.Contains(rescue.Salvaged, point.ID) {
			point.Salvaged = copyOf(point.Salvaged)
			point.Salvaged[rescue.Group] = rescue.Now
			c.Receipts.Points[i] = point
		}
	}
}

// breakReceipts opens some tables in place of the receipts that a catalog has for them.
func (c *Catalog) breakReceipts(broken, unservable []string, revision uint64, issuer *Catalog) {
	byIDs := map[uint64][]row.Table{}
	for i, name := range slices.Concat(broken, unservable) {
		table, recorded := c.Tables[name]
		if !recorded {
			continue
		}
		ids := issuer.ReceiptOf(table).IDs
		byIDs[ids] = append(byIDs[ids], table)
		receipt, recorded := c.Receipts.Tables[table]
		receipt.Served = receipt.Served || !recorded
		receipt.Revision, receipt.Last = revision, 0
		if i >= len(broken) {
			receipt.Served, receipt.First, receipt.Needed, receipt.Since = false, 0, 0, 0
		}
		c.Receipts.put(table, receipt)
	}
	for _, ids := range slices.Sorted(maps.Keys(byIDs)) {
		c.Receipts.open(Load{Kind: Lost, IDs: ids, Began: revision, Tables: byIDs[ids]})
	}
}

// absorbReceipts is the part of absorb for the tables that were loaded after the revision shared. It precedes absorbReleases.
func (c *Catalog) absorbReceipts(lost *Catalog, shared, revision uint64, poll Poll) {
	var names []string
	for _, name := range lost.Names() {
		theirs, recorded := lost.Receipts.Tables[lost.Tables[name]]
		_, isKnown := c.Receipts.Tables[c.Tables[name]]
		isOfUpgrade := theirs.Revision == 0
		isNews := theirs.Revision > shared || !isKnown && (!poll.RescueOver || isOfUpgrade && !slices.Contains(poll.Held, lost.Tables[name]))
		if recorded && isNews && c.Tables[name] == lost.Tables[name] && !c.hasNamesakeOf(lost, ReleaseOf(name)) {
			names = append(names, name)
		}
	}
	if poll.RescueOver {
		c.absorbLateReceipts(lost, names, shared, revision, poll.Held)
		return
	}
	c.absorbDrops(lost, shared)
	// `freshet reopen` will hold these receipts against the rows.
	c.Receipts.Upgraded = c.Receipts.Upgraded || lost.Receipts.Upgraded
	taken, loadedInBoth := map[row.Table]bool{}, Load{Kind: Lost, Began: revision}
	for _, name := range names {
		table := c.Tables[name]
		if c.ReceiptOf(table).Revision > shared {
			loadedInBoth.Tables = append(loadedInBoth.Tables, table)
		}
		taken[table] = true
		c.Receipts.put(table, lost.ReceiptOf(table))
	}
	c.Receipts.strike(func(_ Load, table row.Table) bool { return taken[table] })
	for _, load := range append(slices.Clone(lost.Receipts.Loads), loadedInBoth) {
		if load.Kind == Trainer || load.Kind == Rollback { // nothing will go on with it
			load = Load{Kind: Lost, Began: revision, Tables: load.Tables}
		}
		if load = load.without(func(table row.Table) bool { return !taken[table] }); len(load.Tables) > 0 {
			c.Receipts.open(load)
		}
	}
	for _, point := range lost.Receipts.Points {
		c.addPoint(point, revision)
	}
}

// absorbDrops stops vouching for the tables that a lost catalog has dropped: it has no receipt where the shared one had.
// `freshet redelete` will empty them. Their points stay, since the rows are served until then.
func (c *Catalog) absorbDrops(lost *Catalog, shared uint64) {
	for name, table := range lost.Tables {
		ours, isKnown := c.Receipts.Tables[table]
		_, recorded := lost.Receipts.Tables[table]
		if isKnown && ours.Revision <= shared && !recorded && lost.Receipts.Upgraded && !lost.StateOfTable(name).Ended() {
			ours.Issued = false
			c.Receipts.put(table, ours)
		}
	}
}

// absorbLateReceipts is for a region that returns after `freshet reopen`, so that nothing can prove its receipts.
// What the origin has served since then stands, as does what has been loaded again.
func (c *Catalog) absorbLateReceipts(lost *Catalog, names []string, shared, revision uint64, held []row.Table) {
	var broken, unservable []string
	hasRows := Load{Tables: slices.Sorted(slices.Values(held))}
	for _, name := range names {
		table, of := c.Tables[name], ReleaseOf(name)
		ours, theirs := c.ReceiptOf(table), lost.ReceiptOf(table)
		release, _ := c.Release(of)
		theirRelease, _ := lost.Release(of)
		lacksNeeded := !theirs.Served || theirs.Needed != ours.Needed && lost.Point(theirs.Needed).Revision > shared
		switch {
		case ours.Revision > shared && ours.IDs == theirs.IDs && ours.IDs != 0:
		case release.State == Complete && theirRelease.completedSince(release):
		case !c.IsLive(of) && lacksNeeded, !ours.Issued && (ours.Served || ours == Receipt{}) && (lacksNeeded || theirs.Issued) && !hasRows.has(table):
			unservable = append(unservable, name)
		case !c.IsLive(of):
			broken = append(broken, name)
		}
	}
	c.breakReceipts(broken, unservable, revision, lost)
	for _, name := range unservable {
		if release, recorded := c.Releases[ReleaseOf(name)]; recorded && release.State == Complete && !c.IsLive(ReleaseOf(name)) {
			release.Changed = revision
			c.Releases[ReleaseOf(name)] = release.loadingAgain()
		}
	}
}

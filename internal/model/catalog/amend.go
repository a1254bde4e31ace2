package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Poll is what the origin nodes have said of their files and their rows.
type Poll struct {
	// Nodes is how many origin nodes there are, whether or not they answered.
	Nodes int
	// Files has what the file of each node that answered would have recorded.
	Files []*Catalog
	// Held lists the tables of which some node holds rows.
	Held []row.Table
	// AllAnswered says that the nodes which answered have every partition between them.
	AllAnswered bool
	// OlderUnfinished lists the tables whose import group 0 had on record as unfinished before there were receipts.
	OlderUnfinished []row.Table
	// Evidence is for changes of relays. Its BoundPassed is not used.
	Evidence placement.Evidence
	// StageLasted has, by region, a time for which its change has been at the present stage.
	StageLasted map[string]time.Duration
	// LeastRevision is the lowest to give to a new catalog. If it follows the wall clock, an origin
	// that was restored from a backup does not use the revisions again that it has lost.
	LeastRevision uint64
	// Author is the node that polls.
	Author Author
	// Lost has catalogs that the origin once recorded, and that the one to amend may not include.
	Lost []*Catalog
	// MayReshape lets a lost catalog be replaced by one that gives a table another shape. That hides the
	// regions' rows of the table, so it must wait while they hold rows whose loss nobody has accepted.
	MayReshape bool
	// RescueOver says that the origin feeds the regions, so no `freshet reopen` is left to check what a lost catalog brings back.
	RescueOver bool
	// RefusingNewRelays says that the origin keeps the catalog from empty relays, since no relay in it has called.
	RefusingNewRelays bool
}

// Amend returns the catalog with all that more than half of the origin nodes' files agree on, so
// that one wrong file decides nothing. If there is nothing to add or change, it returns c itself.
// There is no first catalog until they agree on a bound.
func (c *Catalog) Amend(poll Poll) *Catalog {
	if _, agreed := poll.bound(); !agreed && c == nil {
		return nil
	}
	amended := c.draft()
	next := max(amended.Revision+1, poll.LeastRevision)
	for _, lost := range poll.Lost {
		next = max(next, lost.Revision+1)
	}
	amended.amendModels(poll, next)
	amended.addTables(poll)
	amended.amendBound(c, poll, next)

	parents := []*Catalog{c}
	newestFirst := func(a, b *Catalog) int { return cmp.Compare(b.Revision, a.Revision) }
	for _, lost := range slices.SortedStableFunc(slices.Values(poll.Lost), newestFirst) {
		included := slices.ContainsFunc(parents, func(parent *Catalog) bool { return parent.Includes(lost) })
		if c.stamped() && !included && (poll.MayReshape || !amended.reshapes(lost)) {
			amended.absorb(lost, lost.lastShared(parents), next, poll)
			parents = append(parents, lost)
		}
	}
	isNew := c == nil && len(poll.Held) == 0
	if isNew || poll.AllAnswered && poll.RescueOver {
		amended.upgradeReceipts(poll)
		amended.checkEmptyTables(poll)
	}
	if len(parents) == 1 { // otherwise the poll's evidence is about other lists
		amended.Relays, amended.Changes = c.amendRelays(poll, next)
		amended.amendSwitches(c, poll)
		if c.stamped() && amended.Receipts.EmptyChecked == c.Receipts.EmptyChecked && maps.Equal(amended.Tables, c.Tables) && amended.Settings.equal(c.Settings) && maps.EqualFunc(amended.Switches, c.Switches, Switch.equal) {
			return c
		}
	}
	amended.noteRemoved(parents)
	amended.tidyReceipts()
	amended.stamp(poll.Author, next, parents)
	if amended.checkSize() != nil {
		return c // status tells of a file that differs from the catalog, and `freshet reopen` of a lost one
	}
	return amended
}

// draft returns a copy that may be changed.
func (c *Catalog) draft() *Catalog {
	draft := &Catalog{}
	if c != nil {
		*draft = *c
	}
	draft.Tables, draft.Relays, draft.Changes = copyOf(draft.Tables), copyOf(draft.Relays), copyOf(draft.Changes)
	draft.Releases, draft.Switches = maps.Clone(draft.Releases), maps.Clone(draft.Switches)
	draft.Models = maps.Clone(draft.Models)
	draft.Receipts, draft.converted = draft.Receipts.draft(), false
	return draft
}

// copyOf never returns nil.
func copyOf[K comparable, V any](original map[K]V) map[K]V {
	copied := map[K]V{}
	maps.Copy(copied, original)
	return copied
}

func (c *Catalog) addTables(poll Poll) {
	for _, file := range poll.Files {
		for _, name := range file.Names() {
			if !c.IsFirstRelease(ReleaseOf(name)) {
				continue // its model is not recorded
			}
			table := file.Tables[name]
			if _, recorded := c.Table(name); recorded || !poll.agrees(func(other *Catalog) bool { return other.Tables[name] == table }) {
				continue
			}
			if shape, certain := poll.shapeOf(name, table); certain {
				_ = c.addTable(name, shape) // status names a table that is left out
			}
		}
	}
}

// amendBound gives a draft the files' bound, and keeps track of the longer ones that some node may still go by.
func (c *Catalog) amendBound(before *Catalog, poll Poll, revision uint64) {
	if bound, agreed := poll.bound(); agreed {
		c.Bound = bound
	}
	switch {
	case before == nil:
	case c.Bound != before.Bound || c.changesModelBound(before):
		c.LongestBound, c.BoundSince = before.AnyBound(), revision
	case c.LongestBound == 0:
	case !before.stamped():
		c.BoundSince = revision
	case c.knownToAllRelays(poll, c.BoundSince):
		c.LongestBound, c.BoundSince = 0, 0
	}
}

// knownToAllRelays reports whether every relay has a revision, and cannot forget it, since every group has logged it.
// A host that restarts is then told of it by any relay that it catches up with.
// It passes over the regions that were removed, which stay in the catalog but can never report.
func (c *Catalog) knownToAllRelays(poll Poll, revision uint64) bool {
	evidence := poll.Evidence
	for region := range c.Relays {
		if poll.hasRemoved(region) {
			continue
		}
		membership, _ := c.Membership(region)
		for _, relay := range membership.Everyone() {
			if evidence.Reports[relay.Name].Revision < revision {
				return false
			}
		}
	}
	return evidence.AllLogged(revision)
}

// amendRelays takes each region one step toward the list on which most files agree. A new region has its list at once.
//
// An origin that refuses new relays its catalog stops when a relay of a settled region calls. So while some region still has
// relays that the files do not, no new region is recorded, and no region whose relays are turned away settles.
func (c *Catalog) amendRelays(poll Poll, revision uint64) (map[string]placement.List, map[string]placement.Change) {
	relays, changes := poll.agreedRelays(), map[string]placement.Change{}
	if c == nil {
		return relays, changes
	}
	var settling []string
	namesOthers := false
	for region := range c.Relays {
		membership, _ := c.Membership(region)
		wanted, agreed := relays[region]
		if !agreed {
			wanted = membership.Goal()
		}
		evidence := poll.Evidence
		lasted := poll.StageLasted[region]
		evidence.BoundPassed = lasted-lasted/100 > c.AnyBound() // with a margin for the clocks' rates
		wasLeaving := membership.Stage == placement.Leaving
		membership = membership.Advance(wanted, evidence, revision)
		if !membership.Within(wanted) {
			namesOthers = true
		} else if wasLeaving && evidence.TurnedAway {
			settling = append(settling, region)
		}
		relays[region] = membership.Relays
		if membership.Since != 0 {
			changes[region] = membership.Change
		}
	}
	if poll.RefusingNewRelays && namesOthers {
		maps.DeleteFunc(relays, func(region string, _ placement.List) bool { _, recorded := c.Relays[region]; return !recorded })
		for _, region := range settling {
			relays[region], changes[region] = c.Relays[region], c.Changes[region]
		}
	}
	return relays, changes
}

func (p Poll) agreedRelays() map[string]placement.List {
	agreed := map[string]placement.List{}
	for _, file := range p.Files {
		for region, relays := range file.Relays {
			if p.agrees(func(other *Catalog) bool { return slices.Equal(other.Relays[region], relays) }) {
				agreed[region] = relays
			}
		}
	}
	return agreed
}

func (p Poll) hasRemoved(region string) bool {
	return p.agrees(func(file *Catalog) bool { return file.Relays[region] == nil })
}

func (p Poll) agrees(says func(file *Catalog) bool) bool {
	votes := 0
	for _, file := range p.Files {
		if says(file) {
			votes++
		}
	}
	return votes > p.Nodes/2
}

func (p Poll) bound() (bound time.Duration, agreed bool) {
	for _, file := range p.Files {
		if p.agrees(func(other *Catalog) bool { return other.Bound == file.Bound }) {
			return file.Bound, true
		}
	}
	return 0, false
}

// shapeOf returns what to record for a name that the files want to add.
//
// A cluster that began under a version of Freshet without a catalog holds rows of tables that are not recorded.
// Those rows carry their shape, and it prevails over the files': otherwise an edit made along with the
// upgrade would hide them for good. If they come in several shapes, only the files can pick one.
func (p Poll) shapeOf(name string, inFiles row.Table) (table row.Table, certain bool) {
	var shapes []row.Table
	for _, held := range p.Held {
		if held.Named(name) && !slices.Contains(shapes, held) {
			shapes = append(shapes, held)
		}
	}
	if len(shapes) == 1 {
		return shapes[0], true
	}
	return inFiles, len(shapes) == 0 || slices.Contains(shapes, inFiles)
}

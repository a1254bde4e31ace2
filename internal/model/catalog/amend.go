package catalog

import (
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
	// Evidence is for changes of relays. Its BoundPassed is not used.
	Evidence placement.Evidence
	// StageLasted has, by region, a time for which its change has been at the present stage.
	StageLasted map[string]time.Duration
	// LeastRevision is the lowest to give to new settings. If it follows the wall clock, an origin
	// that was restored from a backup still records revisions above those that the regions know.
	LeastRevision uint64
}

// Amend returns the catalog with all that more than half of the origin nodes' files agree on, so
// that one wrong file decides nothing. If there is nothing to add or change, it returns c itself.
// There is no first catalog until they agree on a bound.
func (c *Catalog) Amend(poll Poll) *Catalog {
	amendment := &Catalog{Tables: map[string]row.Table{}}
	if c != nil {
		amendment.Revision, amendment.Bound, amendment.LongestBound = c.Revision, c.Bound, c.LongestBound
	}
	next := max(amendment.Revision+1, poll.LeastRevision)
	if bound, agreed := poll.bound(); agreed {
		amendment.Bound = bound
	} else if c == nil {
		return nil
	}
	if c != nil && amendment.Bound != c.Bound {
		amendment.LongestBound = c.AnyBound()
	}
	amendment.Relays, amendment.Changes = c.amendRelays(poll, next)
	for _, file := range poll.Files {
		for name, table := range file.Tables {
			if _, recorded := c.Table(name); recorded || !poll.agrees(func(other *Catalog) bool { return other.Tables[name] == table }) {
				continue
			}
			if shape, certain := poll.shapeOf(name, table); certain {
				amendment.Tables[name] = shape
			}
		}
	}
	if c == nil || !amendment.Settings.equal(c.Settings) {
		amendment.Revision = next
	}
	return c.Merge(amendment)
}

// amendRelays takes each region one step toward the list on which most files agree. A new region has its list at once.
func (c *Catalog) amendRelays(poll Poll, revision uint64) (map[string]placement.List, map[string]placement.Change) {
	relays, changes := poll.agreedRelays(), map[string]placement.Change{}
	if c == nil {
		return relays, changes
	}
	for region := range c.Relays {
		membership, _ := c.Membership(region)
		wanted, agreed := relays[region]
		if !agreed {
			wanted = membership.Goal()
		}
		evidence := poll.Evidence
		lasted := poll.StageLasted[region]
		evidence.BoundPassed = lasted-lasted/100 > c.AnyBound() // with a margin for the clocks' rates
		membership = membership.Advance(wanted, evidence, revision)
		relays[region] = membership.Relays
		if membership.Since != 0 {
			changes[region] = membership.Change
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
// A cluster that began under a release without a catalog holds rows of tables that are not recorded.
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

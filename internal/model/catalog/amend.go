package catalog

import (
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
}

// Amend returns the catalog with all that more than half of the origin nodes' files agree on, so
// that one wrong file decides nothing. If there is nothing to add or change, it returns c itself.
// There is no first catalog until they agree on a bound.
func (c *Catalog) Amend(poll Poll) *Catalog {
	amendment := &Catalog{Tables: map[string]row.Table{}, Settings: Settings{Relays: map[string]placement.List{}}}
	if c != nil {
		amendment.Revision, amendment.Bound = c.Revision, c.Bound
		maps.Copy(amendment.Relays, c.Relays)
	}
	if bound, agreed := poll.bound(); agreed {
		amendment.Bound = bound
	} else if c == nil {
		return nil
	}
	for _, file := range poll.Files {
		for region, relays := range file.Relays {
			if poll.agrees(func(other *Catalog) bool { return slices.Equal(other.Relays[region], relays) }) {
				amendment.Relays[region] = relays
			}
		}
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
		amendment.Revision++
	}
	return c.Merge(amendment)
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

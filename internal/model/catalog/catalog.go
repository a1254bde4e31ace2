// Package catalog holds the parts of a cluster's configuration on which answers
// depend: each table's shape, the staleness bound, and each region's relays.
//
// A node that read these from its own file could serve wrong answers after a slip
// of the hand. With another dimension, say, it would look for a table's rows under
// another identity, and report every one as not found. So the files only propose.
// What most origin nodes' files agree on is recorded in the origin's log (see
// [Catalog.Amend]), and the record flows down the feeds, ahead of the rows.
package catalog

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// MaxTables is the most tables that a cluster may have, apart from those of retired releases.
const MaxTables = 10_000

// Catalog is what the origin has recorded. It is never changed once shared.
// A nil *Catalog is one of which nothing is known yet.
//
// Each change is a new catalog, which replaces those that it descends from, whole. So catalogs that
// were learned in any order, or from any number of nodes, merge to the same one. See lineage.go.
type Catalog struct {
	// Tables has the identity of each name, which includes its shape.
	Tables map[string]row.Table
	// Forgotten counts the tables of retired releases that have made room for others.
	Forgotten int `json:",omitzero"`
	// Revision rises with each change.
	Revision uint64
	// Lineage names the newest catalogs that this one descends from, in order, and then itself.
	Lineage []Stamp `json:",omitempty"`
	// Authors has, for good, the newest revision of each author among this catalog and all that it descends from.
	Authors map[Author]uint64 `json:",omitempty"`
	// Unauthored is, for good, the lineage as of the last catalog that an earlier version of Freshet recorded.
	Unauthored []Stamp `json:",omitempty"`
	Settings
	// Releases has each release by name, and Switches the live ones; see switchKey. Both are empty until a release or a model is added; see releases.go.
	Releases map[string]Release `json:",omitempty"`
	Switches map[string]Switch  `json:",omitempty"`
	// Receipts says which tables are whole; see receipts.go.
	Receipts Receipts

	// converted is for WasConverted.
	converted bool
}

// Settings are the parts of a catalog that can be changed.
type Settings struct {
	// Bound is how stale a host may be before it refuses. Zero is no limit.
	Bound time.Duration
	// Models has every model but the base one, whose bound is the above; see models.go.
	Models map[partition.Model]ModelSettings `json:",omitempty"`
	// Relays lists each region's relays. Their shards and their order decide which of them hold a partition.
	Relays map[string]placement.List
	// Changes has the rest of each region's placement.Membership, if its relays have ever changed.
	Changes map[string]placement.Change `json:",omitempty"`
	// Removed names, by region, the relays that have left, oldest first. It follows from the changes of the lists.
	Removed map[string][]string `json:",omitempty"`
	// LongestBound is the longest of the bounds that were in force before this one. A
	// node that is cut off may still go by it. Where there was no limit, it is [Forever].
	LongestBound time.Duration `json:",omitzero"`
	// BoundSince is set with LongestBound. It is a revision from which on the present bound has been in force.
	BoundSince uint64 `json:",omitzero"`
}

func (s Settings) equal(other Settings) bool {
	return s.Bound == other.Bound && s.LongestBound == other.LongestBound && maps.EqualFunc(s.Relays, other.Relays, slices.Equal) &&
		maps.EqualFunc(s.Changes, other.Changes, placement.Change.Equal) && maps.Equal(s.Models, other.Models)
}

// Forever stands for a bound that is switched off, where bounds are compared.
const Forever = time.Duration(math.MaxInt64)

// AnyBound returns the longest bound that some node may be going by.
func (c *Catalog) AnyBound() time.Duration {
	return max(cmp.Or(c.Bound, Forever), c.longestModelBound(), c.LongestBound)
}

// Membership returns what is recorded of a region's relays.
func (c *Catalog) Membership(region string) (membership placement.Membership, recorded bool) {
	if c == nil || len(c.Relays[region]) == 0 {
		return membership, false
	}
	return placement.Membership{Relays: c.Relays[region], Change: c.Changes[region]}, true
}

// Changing reports whether some region's relays are being changed.
func (c *Catalog) Changing() bool {
	if c == nil {
		return false
	}
	for _, change := range c.Changes {
		if change.Stage != placement.Settled {
			return true
		}
	}
	return false
}

// Table returns the table that is recorded under a name.
func (c *Catalog) Table(name string) (table row.Table, recorded bool) {
	if c == nil {
		return 0, false
	}
	table, recorded = c.Tables[name]
	return table, recorded
}

// Names lists the tables in alphabetical order.
func (c *Catalog) Names() []string {
	if c == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(c.Tables))
}

// Merge returns the other catalog if that descends from c, and otherwise c itself.
func (c *Catalog) Merge(other *Catalog) *Catalog {
	switch {
	case c == nil:
		return other
	case other == nil || other == c:
		return c
	case other.stamped() && !c.Includes(other) && other.Includes(c):
		return other
	case other.stamped() || c.stamped():
		return c
	}
	return c.mergeUnstamped(other)
}

// mergeUnstamped replays the logs of earlier versions of Freshet, which added tables under
// one revision. Where the two give one name different shapes, c prevails.
func (c *Catalog) mergeUnstamped(other *Catalog) *Catalog {
	merged := &Catalog{Tables: map[string]row.Table{}, Revision: c.Revision, Settings: c.Settings}
	maps.Copy(merged.Tables, c.Tables)
	for _, name := range other.Names() {
		if _, recorded := merged.Tables[name]; !recorded && len(merged.Tables) < MaxTables {
			merged.Tables[name] = other.Tables[name]
		}
	}
	if other.Revision > c.Revision {
		merged.Revision, merged.Settings = other.Revision, other.Settings
	}
	if merged.Revision == c.Revision && len(merged.Tables) == len(c.Tables) {
		return c
	}
	return merged
}

// Encode returns the catalog as it is logged, sent and saved. A nil catalog is no bytes.
func (c *Catalog) Encode() []byte {
	if c == nil {
		return nil
	}
	encoded, _ := json.Marshal(c) // strings and integers cannot fail
	return encoded
}

// Decode is the inverse of Encode.
func Decode(encoded []byte) (*Catalog, error) {
	if len(encoded) == 0 {
		return nil, nil
	}
	var c Catalog
	if err := json.Unmarshal(encoded, &c); err != nil {
		return nil, fmt.Errorf("malformed catalog: %w", err)
	}
	if len(c.Tables) > MaxTables || c.Bound < 0 {
		return nil, fmt.Errorf("malformed catalog: it has %d tables and a bound of %v", len(c.Tables), c.Bound)
	}
	if longest := max(len(c.Lineage), len(c.Unauthored)); longest > maxLineage {
		return nil, fmt.Errorf("malformed catalog: its lineage has %d entries", longest)
	}
	for name, table := range c.Tables {
		if !table.Valid() || !table.Named(name) {
			return nil, fmt.Errorf("malformed catalog: %v cannot be table %q", table, name)
		}
	}
	if slices.ContainsFunc(c.Receipts.Points, func(point Point) bool { return len(point.Versions) == 0 }) {
		return nil, errors.New("malformed catalog: a receipt has no versions")
	}
	if err := c.checkModels(); err != nil {
		return nil, fmt.Errorf("malformed catalog: %w", err)
	}
	for region := range c.Relays {
		membership, _ := c.Membership(region)
		for _, relay := range slices.Concat(membership.Relays, membership.Other) {
			if shard := relay.Shard; shard.Index < 0 || shard.Index >= max(shard.Count, 1) || shard.Count > math.MaxInt32 {
				return nil, fmt.Errorf("malformed catalog: relay %q has shard %v", relay.Name, shard)
			}
		}
	}
	return &c, nil
}

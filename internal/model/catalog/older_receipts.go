package catalog

import (
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"

	"github.com/larkfeed/freshet/internal/model/row"
)

// Stored catalogs from before there were receipts get them in two steps. Decoding converts what a catalog says of its
// releases. It says nothing of a first release's rows, so those tables get theirs from the first amendment that knows which have any.

// olderRelease has the fields that releases had then.
type olderRelease struct {
	// Latest has each group's version at the last completion, or at the end of the last load that a switch waited for.
	Latest []row.Version
	// Filled has the same for what is now Receipt.Since.
	Filled []row.Version
	// Loads has the short names of each unfinished load's tables. It has none for a load that stood for the whole release.
	Loads map[string][]string
}

var olderImportName = regexp.MustCompile(`^(.*) \(ids ([0-9a-f]{8}), writer (.*)\)$`)

// UnmarshalJSON also reads catalogs from before there were receipts.
func (c *Catalog) UnmarshalJSON(text []byte) error {
	type withoutMethods Catalog
	var older struct {
		Releases map[string]olderRelease
		Receipts json.RawMessage
	}
	if err := json.Unmarshal(text, (*withoutMethods)(c)); err != nil || len(c.Releases) == 0 || c.Receipts.Upgraded {
		return err
	}
	if err := json.Unmarshal(text, &older); err != nil || older.Receipts != nil {
		return err
	}
	for _, name := range c.ReleaseNames() {
		c.convert(name, older.Releases[name])
	}
	c.converted = len(c.Receipts.Points) > 0
	return nil
}

// WasConverted reports whether the catalog was stored before there were receipts, and has points with no terms for that reason.
func (c *Catalog) WasConverted() bool { return c != nil && c.converted }

func (c *Catalog) convert(name string, older olderRelease) {
	release := c.Releases[name]
	pointAt := func(versions []row.Version) PointID {
		if len(versions) == 0 {
			return 0
		}
		point := NewPoint(versions, nil)
		c.addPoint(point, release.Changed)
		return point.ID
	}
	needed := highest(release.Versions, older.Latest)
	release.Written = highest(release.Written, older.Latest)
	c.Releases[name] = release
	receipt := Receipt{Revision: release.Changed, Served: true, Issued: true, Needed: pointAt(needed), Last: pointAt(highest(needed, release.Written))}
	receipt.Since = pointAt(older.Filled)
	if receipt.Last == 0 && len(older.Loads) == 0 {
		return
	}
	for _, table := range c.idsOf(name) {
		c.Receipts.put(table, receipt)
	}
	for _, text := range slices.Sorted(maps.Keys(older.Loads)) {
		load := Load{Name: text, Writer: text, Began: release.Changed}
		if parts := olderImportName.FindStringSubmatch(text); parts != nil {
			load.Name, load.Writer = parts[1], parts[3]
			load.IDs, _ = strconv.ParseUint(parts[2], 16, 64) // the pattern allows only digits
		}
		for _, short := range older.Loads[text] {
			load.Tables = append(load.Tables, c.Tables[NameIn(name, short)])
		}
		if len(load.Tables) == 0 {
			load = Load{Kind: Lost, Began: release.Changed, Tables: c.idsOf(name)}
		}
		c.Receipts.open(load)
	}
}

// upgradeReceipts gives a receipt to each table that is being served. It names no point, so every backup that has rows of the table proves it.
func (c *Catalog) upgradeReceipts(poll Poll) {
	if c.Receipts.Upgraded {
		return
	}
	c.Receipts.Upgraded = true
	held, killed := Load{Tables: slices.Sorted(slices.Values(poll.Held))}, Load{Tables: slices.Sorted(slices.Values(poll.OlderUnfinished))}
	unfinished := Load{Name: "some files, before the upgrade"}
	for name, table := range c.Tables {
		if _, recorded := c.Receipts.Tables[table]; recorded || !held.has(table) || c.StateOfTable(name) != Complete {
			continue
		}
		c.Receipts.put(table, Receipt{Served: true, Issued: true})
		if killed.has(table) {
			unfinished.Tables = append(unfinished.Tables, table)
		}
	}
	if len(unfinished.Tables) > 0 {
		c.Receipts.open(unfinished)
	}
}

// checkEmptyTables takes back the receipts that the conversion of a release gave to its empty tables.
// A rollback may have renewed such a receipt since, so it is known by the lack of a first load, and of any completion.
func (c *Catalog) checkEmptyTables(poll Poll) {
	if c.Receipts.EmptyChecked {
		return
	}
	c.Receipts.EmptyChecked = true
	held := Load{Tables: slices.Sorted(slices.Values(poll.Held))}
	for name, table := range c.Tables {
		receipt := c.ReceiptOf(table)
		wasCompleted := receipt.Since != 0 || len(c.Releases[ReleaseOf(name)].Versions) > 0
		if receipt.Issued && !held.has(table) && receipt.First == 0 && !wasCompleted {
			receipt.Issued = false
			c.Receipts.put(table, receipt)
		}
	}
}

package config

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/placement"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Catalog returns what this file would have the origin record.
func (c *Config) Catalog() *catalog.Catalog {
	proposed := &catalog.Catalog{
		Tables:   map[string]row.Table{},
		Settings: catalog.Settings{Bound: c.Staleness.Bound, Models: c.modelSettings(), Relays: map[string]placement.List{}},
	}
	for _, table := range c.Tables {
		if table.inFirstRelease() {
			proposed.Tables[table.Name] = table.ID()
		}
	}
	for _, region := range c.Regions {
		proposed.Relays[region.Name] = region.Relays
	}
	return proposed
}

// RecordedTable returns a table with the shape that the origin recorded, and all else from this
// file. One that the file leaves out has the default settings.
func (c *Config) RecordedTable(recorded *catalog.Catalog, name string) (Table, error) {
	id, known := recorded.Table(name)
	if !known {
		return Table{}, unknown(catalog.Choices(recorded.Names()), "table", name, func(name string) string { return name })
	}
	table, err := c.Table(name)
	if err != nil {
		table = Table{Name: name, Weight: 1}
	}
	table.Format, table.Dimension = id.Format(), id.Dimension()
	table.Model = recorded.ModelOfTable(name)
	table.Retired = table.Retired || recorded.StateOfTable(name).Ended()
	return table, nil
}

// Disagreement says how this file differs from what the origin recorded, and what to do. It is nil if they agree.
func (c *Config) Disagreement(recorded *catalog.Catalog) error {
	if recorded == nil {
		return nil
	}
	found := slices.Concat(c.disagreementOnModels(recorded), c.disagreementOnReleases(recorded))
	for _, table := range c.Tables {
		switch id, known := recorded.Table(table.Name); {
		case !known && recorded.CheckUnused(table.Name, table.ID()) != nil:
			found = append(found, recorded.CheckUnused(table.Name, table.ID()))
		case !known:
			found = append(found, fmt.Errorf("its file has table %q, which the origin has not recorded: add it alike to every origin node's file, or remove it", table.Name))
		case id != table.ID():
			found = append(found, fmt.Errorf("its file gives table %q %s, but the origin recorded %s, which stays in force: correct the file",
				table.Name, shapeInWords(table.ID()), shapeInWords(id)))
		}
	}
	inFile := c.tablesByName()
	for _, name := range recorded.Names() {
		if inFile[name] == nil && recorded.IsFirstRelease(catalog.ReleaseOf(name)) {
			found = append(found, fmt.Errorf("its file lacks table %q, which the origin recorded with %s: add it to the file", name, shapeInWords(recorded.Tables[name])))
		}
	}
	if c.Staleness.Bound != recorded.Bound {
		found = append(found, fmt.Errorf("its file has staleness.bound %s, but the origin recorded %s, which is in force: make the files alike, and restart the nodes whose file changed",
			boundInWords(c.Staleness.Bound), boundInWords(recorded.Bound)))
	}
	for _, region := range c.Regions {
		membership, _ := recorded.Membership(region.Name)
		if slices.Equal(region.Relays, membership.Goal()) {
			continue // the usual case, which needs no words
		}
		listed, inLog := names(region.Relays, relayInWords), names(membership.Goal(), relayInWords)
		if !slices.Equal(listed, inLog) {
			found = append(found, fmt.Errorf("its file gives %s other relays than the origin recorded, which are in force: make the files alike. It has %v, and the origin %v",
				region.Name, listed, inLog))
		}
	}
	return errors.Join(found...)
}

func relayInWords(relay placement.Relay) string {
	if relay.HasShard() {
		return fmt.Sprintf("%s (%s)", relay.Name, relay.Shard)
	}
	return relay.Name
}

func shapeInWords(table row.Table) string {
	if table.Dense() {
		return fmt.Sprintf("format %s and dense layers", table.Format())
	}
	return fmt.Sprintf("format %s and dimension %d", table.Format(), table.Dimension())
}

func boundInWords(bound time.Duration) string {
	if bound == 0 {
		return "off"
	}
	return bound.String()
}

// asRecorded returns the configuration without the tables that the origin has not recorded in that shape.
func (c *Config) asRecorded(recorded *catalog.Catalog) *Config {
	if recorded == nil {
		return c
	}
	kept := *c
	kept.Tables = slices.DeleteFunc(slices.Clone(c.Tables), func(table Table) bool {
		return recorded.Tables[table.Name] != table.ID() || table.isShadowed(recorded)
	})
	return &kept
}

// Overlay corrects a description by what the origin recorded. It reports false if the
// request cannot be answered yet, because it asks for tables and there is no catalog.
func Overlay(description *freshetv1.DescribeResponse, recorded *catalog.Catalog, request *freshetv1.DescribeRequest) bool {
	if recorded != nil {
		overlayTables(description, recorded)
		description.Bound = durationpb.New(recorded.Bound)
		overlayReleases(description, recorded)
		if membership, known := recorded.Membership(description.Site); known {
			description.Relays = describeMembership(membership.WithAddressesOf(DescribedMembership(description).Everyone()))
		}
	}
	if request.GetWithoutTables() {
		description.Tables = nil
	}
	return recorded != nil || request.GetWithoutTables()
}

// overlayTables leaves exactly the recorded tables, first those of the description, in their order.
func overlayTables(description *freshetv1.DescribeResponse, recorded *catalog.Catalog) {
	described := map[string]bool{}
	description.Tables = slices.DeleteFunc(description.Tables, func(table *freshetv1.Table) bool {
		_, described[table.Name] = recorded.Table(table.Name)
		return !described[table.Name]
	})
	for _, name := range recorded.Names() {
		if !described[name] {
			description.Tables = append(description.Tables, &freshetv1.Table{Name: name})
		}
	}
	for _, table := range description.Tables {
		id := recorded.Tables[table.Name]
		_, served := recorded.Serving(table.Name)
		receipt := recorded.ReceiptOf(id)
		table.Loading, table.Options = !served, receipt.DecodedOptions()
		table.Imported = receipt.Imported != 0 && !receipt.MayBeEmpty
		table.Format, table.Dimension = freshetv1.Format(id.Format()), uint32(id.Dimension())
	}
}

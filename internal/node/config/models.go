package config

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// Model is one that shares the cluster with the base model. Its tables are among the configuration's, named like "items@ads".
type Model struct {
	Name      partition.Model
	Staleness Staleness
	// Share is its part of every link.
	Share float64
}

// targetsInShortestBound limits how much tighter than the base model another may be. Nodes overlook a frozen
// clock for a thousandth of the base model's target, and that must fit in the hundredth of a bound by which hosts refuse early.
const targetsInShortestBound = 10

// parseModels adds the further models, and their tables.
func (c *Config) parseModels(f field) {
	taken := firstUses{}
	for _, item := range f.list(0, "") {
		fields := item.section("name", "share", "staleness", "tables")
		model := Model{
			Name:      required(fields["name"], "ads", partition.ParseModel),
			Share:     optional(fields["share"], 0, ParseLinkShare),
			Staleness: parseStaleness(fields["staleness"], c.Staleness),
		}
		taken.add(fields["name"], model.Name.String())
		if model.Name == partition.BaseModel {
			fields["name"].fail("base is the model of the tables at the top of the file: choose another name")
		}
		shortest := c.Staleness.Target / targetsInShortestBound
		if bound := model.Staleness.Bound; bound != 0 && bound < shortest {
			fields["staleness"].fail("a bound of %s is under a tenth of the base model's target: use at least %s, or lower staleness.target", bound, shortest)
		}
		for _, table := range parseTables(fields["tables"]) {
			table.Name, table.Model = catalog.NameIn(model.Name.String(), table.Name), model.Name
			if len(table.Name) > catalog.MaxTableName {
				fields["tables"].fail("%s has over %d characters: shorten it", table.Name, catalog.MaxTableName)
			}
			c.Tables = append(c.Tables, table)
		}
		c.Models = append(c.Models, model)
	}
	if len(c.Models) >= partition.MaxModels {
		f.fail("%d listed: list at most %d", len(c.Models), partition.MaxModels-1)
	}
	if err := c.fillShares(); err != nil {
		f.fail("%w", err)
	}
}

// checkIDs refuses two tables, of any models, that would share their rows.
func (c *Config) checkIDs(f field) {
	named := map[row.Table]string{}
	for _, table := range c.Tables {
		if other, taken := named[table.ID()]; taken && other != table.Name {
			f.fail("%w", catalog.Collision(table.Name, other))
		}
		named[table.ID()] = table.Name
	}
}

// fillShares divides what the given shares leave evenly, among the base model and those that give none.
func (c *Config) fillShares() error {
	left, takers := 1.0, 1.0
	for _, model := range c.Models {
		left -= model.Share
		if model.Share == 0 {
			takers++
		}
	}
	even := math.Round(left/takers*1e6) / 1e6
	if even < catalog.LeastShare {
		return errors.New("the shares leave nothing for the base model, whose tables are at the top of the file: leave at least 1% for it, and for each model without a share")
	}
	for i, model := range c.Models {
		switch {
		case model.Share == 0:
			c.Models[i].Share = even
		case model.Share < catalog.LeastShare:
			return fmt.Errorf("the share of %s is under 1%%: raise it", model.Name)
		}
	}
	return nil
}

// ParseLinkShare reads a part of a link, such as "10%" or "0.1".
func ParseLinkShare(text string) (float64, error) {
	number, isPercent := strings.CutSuffix(strings.TrimSpace(text), "%")
	share, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if isPercent {
		share /= 100
	}
	if inRange := share > 0 && share <= 1; err != nil || !inRange {
		return 0, fmt.Errorf("%q is no part of a link: give one such as 10%% or 0.1", text)
	}
	return share, nil
}

// AllModels lists the base model, and then the others.
func (c *Config) AllModels() []Model {
	proposed := &catalog.Catalog{Settings: catalog.Settings{Models: c.modelSettings()}}
	base := Model{Name: partition.BaseModel, Staleness: c.Staleness, Share: proposed.ShareOf(partition.BaseModel)}
	return append([]Model{base}, c.Models...)
}

// RecordedModel returns a model as the origin has recorded it. The catalog has no target for the base model, so that is the file's.
// If the file has another bound too, its target counts only as far as it leaves the usual part of the recorded one.
func (c *Config) RecordedModel(recorded *catalog.Catalog, name partition.Model) Model {
	model := Model{Name: name, Staleness: c.Staleness, Share: recorded.ShareOf(name)}
	switch {
	case name != partition.BaseModel:
		model.Staleness = Staleness{Target: recorded.Models[name].Target, Bound: recorded.Models[name].Bound}
	case recorded == nil || recorded.Bound == c.Staleness.Bound:
	case recorded.Bound == 0:
		model.Staleness.Bound = 0
	default:
		model.Staleness = Staleness{Target: min(c.Staleness.Target, recorded.Bound/3*2), Bound: recorded.Bound}
	}
	return model
}

func (c *Config) modelSettings() map[partition.Model]catalog.ModelSettings {
	if len(c.Models) == 0 {
		return nil
	}
	all := map[partition.Model]catalog.ModelSettings{}
	for _, model := range c.Models {
		all[model.Name] = catalog.ModelSettings{Target: model.Staleness.Target, Bound: model.Staleness.Bound, Share: model.Share}
	}
	return all
}

// inFirstRelease reports whether a table is one that a file names.
func (t Table) inFirstRelease() bool { return catalog.ReleaseOf(t.Name) == t.Model.String() }

// disagreementOnModels is part of Disagreement, which itself reports the tables of a model that the file lacks.
func (c *Config) disagreementOnModels(recorded *catalog.Catalog) (found []error) {
	inFile := c.modelSettings()
	for _, model := range c.Models {
		settings, known := recorded.Models[model.Name]
		_, nameTaken := recorded.Release(model.Name.String())
		switch {
		case !known && nameTaken:
			found = append(found, fmt.Errorf("its file has model %s, but a release has had that name: rename the model", model.Name))
		case !known:
			found = append(found, fmt.Errorf("its file has model %s, which the origin has not recorded: make `models` alike in every origin node's file", model.Name))
		case settings != inFile[model.Name]:
			found = append(found, fmt.Errorf("its file differs on model %s, for which the origin recorded a target of %s, a bound of %s and a share of %.0f%%: make the files alike",
				model.Name, settings.Target, boundInWords(settings.Bound), 100*settings.Share))
		}
	}
	return found
}

// keepsModelsStaleness reports whether no model that two configurations both have differs in its target or bound.
func (c *Config) keepsModelsStaleness(next *Config) bool {
	for _, model := range c.Models {
		if slices.ContainsFunc(next.Models, func(other Model) bool { return other.Name == model.Name && other.Staleness != model.Staleness }) {
			return false
		}
	}
	return true
}

package catalog

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A model has copies of its own, and so its own frontiers, bound and share of the links. Its first release has its name:
// the model "ads" begins with tables such as "items@ads". A table belongs to one release for ever, and that to one model.
// journal/several-models.md has the reasons.

// LeastShare is the smallest part of the links that a model may have.
const LeastShare = 0.01

// ModelSettings is what is recorded of each model but the base one.
type ModelSettings struct {
	// A change should arrive within Target, and must within Bound. A Bound of zero is none.
	Target, Bound time.Duration
	// Share is the model's part of every link. The base model has what the others leave.
	Share float64
}

// ModelNames lists the base model, and then the others in alphabetical order.
func (c *Catalog) ModelNames() []partition.Model {
	names := []partition.Model{partition.BaseModel}
	if c == nil {
		return names
	}
	return append(names, slices.Sorted(maps.Keys(c.Models))...)
}

// HasModel reports whether a model is recorded.
func (c *Catalog) HasModel(model partition.Model) bool { return slices.Contains(c.ModelNames(), model) }

// ModelOfRelease returns the model that a release belongs to. For an unknown release that is the base model.
func (c *Catalog) ModelOfRelease(name string) partition.Model {
	release, _ := c.Release(name)
	return release.Model
}

// ModelOfTable is ModelOfRelease for a table's full name.
func (c *Catalog) ModelOfTable(name string) partition.Model {
	if c == nil || len(c.Models) == 0 {
		return partition.BaseModel
	}
	return c.ModelOfRelease(ReleaseOf(name))
}

// ShareOf returns a model's part of the links, which is at least LeastShare.
func (c *Catalog) ShareOf(model partition.Model) float64 {
	if c == nil {
		return 1
	}
	if model != partition.BaseModel {
		return max(c.Models[model].Share, LeastShare)
	}
	// In millionths, so that the result does not depend on the map's order.
	left := 1_000_000
	for _, other := range c.Models {
		left -= int(other.Share*1e6 + 0.5)
	}
	return max(float64(left)/1e6, LeastShare)
}

// longestModelBound is zero if there is only the base model.
func (c *Catalog) longestModelBound() (longest time.Duration) {
	for _, settings := range c.Models {
		longest = max(longest, cmp.Or(settings.Bound, Forever))
	}
	return longest
}

// changesModelBound reports whether c gives some model of an earlier catalog another bound.
func (c *Catalog) changesModelBound(before *Catalog) bool {
	for model, settings := range before.Models {
		if c.Models[model].Bound != settings.Bound {
			return true
		}
	}
	return false
}

// amendModels gives a draft the models of most files. They must agree on all at once, or the shares might not add up.
// A model that the files leave out stays as it is, and one whose name a release has taken is not added.
func (c *Catalog) amendModels(poll Poll, revision uint64) {
	agreed := slices.IndexFunc(poll.Files, func(file *Catalog) bool {
		return poll.agrees(func(other *Catalog) bool { return maps.Equal(other.Models, file.Models) })
	})
	if agreed < 0 {
		return
	}
	file := poll.Files[agreed]
	for _, model := range file.ModelNames()[1:] {
		_, nameTaken := c.Release(model.String())
		switch {
		case c.HasModel(model):
			c.Models[model] = file.Models[model]
		case !nameTaken:
			c.addModel(model, file.Models[model], revision)
		}
	}
}

// addModel adds a model, whose first release is live everywhere, unless there are too many.
func (c *Catalog) addModel(model partition.Model, settings ModelSettings, revision uint64) {
	if len(c.ModelNames()) >= partition.MaxModels {
		return
	}
	base, _ := c.Release(BaseRelease)
	c.Models, c.Releases = copyOf(c.Models), copyOf(c.Releases)
	c.Models[model] = settings
	c.Releases[BaseRelease] = base
	c.Releases[model.String()] = Release{State: Complete, Created: revision, Model: model}
}

// absorbModels is the part of absorb that keeps a restored origin from forgetting a model.
func (c *Catalog) absorbModels(lost *Catalog) {
	for _, model := range lost.ModelNames()[1:] {
		if _, nameTaken := c.Release(model.String()); !nameTaken {
			c.addModel(model, lost.Models[model], lost.Releases[model.String()].Created)
		}
	}
}

// IsFirstRelease reports whether a release is one whose tables the configuration names.
func (c *Catalog) IsFirstRelease(name string) bool { return c.ModelOfRelease(name).String() == name }

func (c *Catalog) checkModels() error {
	if len(c.Models) >= partition.MaxModels {
		return fmt.Errorf("it has %d further models", len(c.Models))
	}
	for model, settings := range c.Models {
		parsed, err := partition.ParseModel(string(model))
		if err != nil || parsed == partition.BaseModel {
			return fmt.Errorf("%q cannot name a further model", string(model))
		}
		if settings.Target <= 0 || settings.Bound < 0 || settings.Share >= 1 {
			return fmt.Errorf("model %s has the settings %+v", model, settings)
		}
	}
	return nil
}

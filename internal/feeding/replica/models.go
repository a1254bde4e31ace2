package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// heldModel is a node's copies of one model.
type heldModel struct {
	name partition.Model
	// options is the node's, with the model's own target and bound.
	options *Options
	// copies is indexed by partition.
	copies []atomic.Pointer[Copy]
	// bound is the catalog's, three times. It stays in memory for months, and most flips of a bit would raise it.
	bound atomic.Pointer[[3]time.Duration]
}

// heldModels is all that a node has heard of, the base model first. It is replaced, never changed.
type heldModels struct {
	all   []*heldModel
	names []partition.Model
}

// Models lists those in the node's catalog, and any others of which it has held a copy. The list must not be changed.
func (n *Node) Models() []partition.Model { return n.models.Load().names }

// model returns nil for one that the node has not heard of.
// A lookup comes here for each partition that it touches, which is nearly for each row, so this uses no map and no lock.
func (n *Node) model(name partition.Model) *heldModel {
	for _, m := range n.models.Load().all {
		if m.name == name {
			return m
		}
	}
	return nil
}

// addModel finds or adds a model. Its target is fixed from then on: that of the node's file, or else of the catalog.
func (n *Node) addModel(name partition.Model, recorded *catalog.Catalog) *heldModel {
	n.mu.Lock()
	defer n.mu.Unlock()
	if known := n.model(name); known != nil {
		return known
	}
	m := &heldModel{name: name, options: &n.options, copies: make([]atomic.Pointer[Copy], n.options.Partitions)}
	settings, known := n.options.Models[name]
	if !known && recorded != nil {
		settings, known = recorded.Models[name]
	}
	if known {
		m.options = new(n.options.forModel(settings))
	}
	before := n.models.Load()
	n.models.Store(&heldModels{all: append(slices.Clip(before.all), m), names: append(slices.Clip(before.names), name)})
	return m
}

// forModel keeps the margin for a cut at the same part of the target.
func (o Options) forModel(settings catalog.ModelSettings) Options {
	o.SurviveCut = time.Duration(float64(o.SurviveCut) * float64(settings.Target) / float64(o.Target))
	o.Target, o.Bound = settings.Target, settings.Bound
	return o
}

// takeBounds puts a catalog's bounds in force.
func (n *Node) takeBounds(recorded *catalog.Catalog) {
	for _, name := range recorded.ModelNames() {
		bound := recorded.Bound
		if name != partition.BaseModel {
			bound = recorded.Models[name].Bound
		}
		n.addModel(name, recorded).bound.Store(&[3]time.Duration{bound, bound, bound})
	}
}

func (m *heldModel) boundInForce() time.Duration {
	if b := m.bound.Load(); b != nil {
		return b[0]&b[1] | b[0]&b[2] | b[1]&b[2] // each bit by majority
	}
	return m.options.Bound
}

// Bound returns the staleness bound in force for one of the node's models, or zero for none.
func (n *Node) Bound(model partition.Model) time.Duration { return n.model(model).boundInForce() }

// BoundInForce returns the staleness bound of the copy's model, or zero for none. It needs no lock.
func (c *Copy) BoundInForce() time.Duration { return c.model.boundInForce() }

// Target returns the staleness target of one of the node's models.
func (n *Node) Target(model partition.Model) time.Duration { return n.model(model).options.Target }

func (n *Node) shareOf(model partition.Model) float64 { return n.Catalog().ShareOf(model) }

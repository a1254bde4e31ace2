package catalog

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// A switch never rests on an old word.
//
// A region switches once the hosts that it can see have all of a release. The others may be cut off, with an older
// record of the release and only a part of its rows. Nobody keeps track of them, since each refuses by itself:
//
//   - A host that knows of the switch answers only once it has the rows that the switch waited for.
//   - A host that may have missed a switch which its caller knows of answers only on a recent word of the origin,
//     and only with all the rows that a switch would wait for.
//   - No region switches to a release until every word from before its last filling has ceased to be recent.
//
// journal/switches.md has the reasons.

const (
	// RecentWord is for how long a mark from the origin lets a node vouch for its catalog.
	RecentWord = 5 * time.Second
	// SettlingTime is how long after a change no node vouches for an earlier catalog any more. It leaves slack for slow clocks.
	SettlingTime = 2 * RecentWord
)

// Switch says which release a region serves.
type Switch struct {
	// Live is empty in a region that was removed, or for which none has been chosen yet. See regions.go.
	Live string
	// Versions is what Release.Later was when the region switched to Live.
	Versions []row.Version `json:",omitempty"`
	// Was is the release that was live in a region when it was removed. If the region is added again before the next
	// promotion in all regions, that release becomes live there again, and Next still follows it.
	Was string `json:",omitzero"`
	// Next, if set, is to become live once the region has all of it.
	Next string `json:",omitzero"`
	// Forced is the same as Next if that switch is to be made even though it fails lookups that name no release.
	Forced string `json:",omitzero"`
	// Revision is the one that last changed Live, and NextRevision the one that last changed only Next.
	Revision     uint64 `json:",omitzero"`
	NextRevision uint64 `json:",omitzero"`
}

func (s Switch) equal(other Switch) bool { return reflect.DeepEqual(s, other) }

// IsPending reports whether the region is to switch as soon as it is ready. That of a removed region rests until it is put back.
func (s Switch) IsPending() bool { return s.Next != "" && s.Was == "" }

// Awaited lists the releases that a region takes as soon as it is ready, the preferred one first.
// A region that has no live release does not go without while it waits for its next: it takes what all the others serve.
func (c *Catalog) Awaited(model partition.Model, region string) []string {
	own := c.Switches[switchKey(model, region)]
	if !own.IsPending() {
		return nil
	}
	served := map[string]bool{}
	for _, other := range c.switchesOf(model) {
		served[other.Live] = true
	}
	delete(served, "")
	if own.Live != "" || len(served) != 1 || served[own.Next] {
		return []string{own.Next}
	}
	return slices.AppendSeq([]string{own.Next}, maps.Keys(served))
}

// AwaitsRegion reports whether some region is to switch to a complete release as soon as it has it.
func (c *Catalog) AwaitsRegion() bool {
	if !c.HasReleases() {
		return false
	}
	isComplete := func(name string) bool { return c.Releases[name].State == Complete }
	for _, model := range c.ModelNames() {
		for _, region := range c.Regions() {
			if slices.ContainsFunc(c.Awaited(model, region), isComplete) {
				return true
			}
		}
	}
	return false
}

// ForceNext follows Promote, and records whether a switch that it has left for later was forced.
func (e Edit) ForceNext(name, region string, forced bool) {
	key := switchKey(e.draft.ModelOfRelease(name), region)
	own, isRegion := e.draft.Switches[key]
	if !isRegion {
		return
	}
	own.Forced = ""
	if forced {
		own.Forced = own.Next
	}
	e.draft.Switches[key] = own
}

// SwitchWhereReady makes the switches that were recorded for later. isReady says whether a region's hosts have all of a release.
func (e Edit) SwitchWhereReady(isReady func(release, region string) bool) {
	for _, model := range e.draft.ModelNames() {
		for _, region := range e.draft.Regions() {
			awaited := e.draft.Awaited(model, region)
			i := slices.IndexFunc(awaited, func(name string) bool { return isReady(name, region) && e.draft.maySwitchTo(name, region) })
			if i < 0 {
				continue
			}
			own := e.draft.Switches[switchKey(model, region)]
			own.Live, own.Versions, own.Revision = awaited[i], e.draft.Releases[awaited[i]].Later(), e.revision
			if own.Next == own.Live {
				own.Next, own.Forced = "", ""
			}
			e.draft.Switches[switchKey(model, region)] = own
		}
	}
}

// maySwitchTo reports whether the origin has all of a release, so that a region which has it too may serve it.
func (c *Catalog) maySwitchTo(name, region string) bool {
	return c.Releases[name].State == Complete && !c.LoadsHoldBack(name, region)
}

// Demand is what a host must have, beyond a release's first completion, before it answers from that release.
type Demand struct {
	// Versions has a version for each group, which the host's frontiers must have reached. It may be nil.
	Versions []row.Version
	// RecentWord says that the host must have had a mark from the origin within [RecentWord].
	RecentWord bool
}

// DemandOn returns what a host of a region, which knows this catalog, must have to answer a call from a release.
// callersRevision is that of the catalog by which the caller chose the release, or zero if the caller does not say.
func (c *Catalog) DemandOn(region, name string, callersRevision uint64) Demand {
	release := c.Releases[name]
	switch own := c.SwitchOf(release.Model, region); {
	case own.Live == name, own.Was == name:
		return Demand{Versions: own.Versions}
	case callersRevision != 0 && callersRevision <= c.Revision:
		return Demand{} // the caller knows of no switch that the host has missed
	}
	return Demand{Versions: release.Later(), RecentWord: true}
}

// Settling times how long the hosts have been able to hear of each release's last filling. The zero value has observed none.
type Settling struct{ observed map[string]observation }

type observation struct {
	changed uint64
	at      time.Duration
}

// Unobserved lists the releases that must settle before a switch, and whose wait has not begun.
func (s *Settling) Unobserved(known *Catalog) []string {
	return slices.DeleteFunc(known.ReleaseNames(), func(name string) bool {
		_, isObserved := s.observedAt(known, name)
		return isObserved || known.Releases[name].Later() == nil
	})
}

// Observe begins a release's wait. Every group must have logged its record by now.
func (s *Settling) Observe(now time.Duration, known *Catalog, name string) {
	s.observed = copyOf(s.observed)
	s.observed[name] = observation{changed: known.Releases[name].Changed, at: now}
}

// HasSettled reports whether no host can still vouch for a record of the release that lacks some of its rows.
// A release that was filled only once need not wait, since a host that has missed its completion refuses it.
func (s *Settling) HasSettled(now time.Duration, known *Catalog, name string) bool {
	if release, _ := known.Release(name); release.Later() == nil {
		return true
	}
	at, isObserved := s.observedAt(known, name)
	return isObserved && now-at >= SettlingTime
}

func (s *Settling) observedAt(known *Catalog, name string) (at time.Duration, isObserved bool) {
	last, found := s.observed[name]
	return last.at, found && last.changed == known.Releases[name].Changed
}

// highest returns the higher of two versions for each group. Either list may be empty.
func highest(a, b []row.Version) []row.Version {
	if len(a) < len(b) {
		a, b = b, a
	}
	a = slices.Clone(a)
	for group, version := range b {
		a[group] = max(a[group], version)
	}
	return a
}

package catalog

import (
	"slices"

	"github.com/larkfeed/freshet/internal/model/row"
)

// lostRowsOf reports whether a release had rows in every table when an operator completed it, and some table has none now.
func (c *Catalog) lostRowsOf(release string, held []row.Table) bool {
	if c.Releases[release].State != Complete || c.IsFirstRelease(release) {
		return false
	}
	for _, table := range c.TablesOf(release) {
		if !slices.Contains(held, table) {
			return true
		}
	}
	return false
}

// absorbReleases is the part of absorb that keeps a restored origin from undoing a switch or a retirement.
func (c *Catalog) absorbReleases(lost *Catalog, poll Poll) {
	if !lost.HasReleases() {
		return
	}
	c.Releases, c.Switches = copyOf(c.Releases), copyOf(c.Switches)
	for name, theirs := range lost.Releases {
		if poll.RescueOver && lost.lostRowsOf(name, poll.Held) {
			// As a complete release it would be served, and every lookup would be told that its row does not exist.
			theirs.State, theirs.Versions = Loading, nil
		}
		ours, recorded := c.Releases[name]
		if !recorded || theirs.Model == ours.Model && theirs.supersedes(ours) {
			c.Releases[name] = theirs
		}
	}
	ended := func(s Switch) bool { return c.Releases[s.Live].State.Ended() }
	for region, theirs := range lost.Switches {
		ours, recorded := c.Switches[region]
		theirsIsBetter := theirs.Revision > ours.Revision && !ended(theirs)
		if !recorded || ended(ours) || theirsIsBetter {
			c.Switches[region] = theirs
		}
	}
}

// supersedes reports whether r is a later record of a release than the other. Nothing undoes a retirement.
func (r Release) supersedes(other Release) bool {
	if r.State.Ended() || other.State.Ended() || r.Changed == other.Changed {
		return r.State > other.State
	}
	return r.Changed > other.Changed
}

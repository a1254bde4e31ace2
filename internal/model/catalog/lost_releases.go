package catalog

import "slices"

// HasCompletionsBeyond reports whether some release was completed after an earlier catalog.
func (c *Catalog) HasCompletionsBeyond(earlier *Catalog) bool {
	return slices.ContainsFunc(c.ReleaseNames(), func(name string) bool {
		before, _ := earlier.Release(name)
		return c.Releases[name].completedSince(before)
	})
}

func (r Release) completedSince(before Release) bool {
	return r.State == Complete && len(r.Versions) > 0 && !slices.Equal(r.Versions, before.Versions)
}

// absorbReleases is the part of absorb that keeps a restored origin from undoing a switch or a retirement.
func (c *Catalog) absorbReleases(lost *Catalog, poll Poll) {
	if !lost.HasReleases() {
		return
	}
	c.Releases, c.Switches = copyOf(c.Releases), copyOf(c.Switches)
	for name, theirs := range lost.Releases {
		ours, recorded := c.Releases[name]
		switch {
		case !poll.RescueOver: // `freshet reopen` will hold the record against the rows
		case theirs.completedSince(ours) && ours.State == Complete:
			continue
		case theirs.completedSince(ours):
			// The origin has lost the completion, and so may have lost any of the rows.
			theirs.State, theirs.Versions, theirs.Latest = Loading, nil, nil
		case theirs.State == Retired && recorded && !ours.State.Ended():
			theirs.State = Retiring // the origin has its rows again
		}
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

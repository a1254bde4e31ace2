package catalog

import "slices"

func (r Release) completedSince(before Release) bool {
	return r.State == Complete && len(r.Versions) > 0 && !slices.Equal(r.Versions, before.Versions)
}

// absorbReleases is the part of absorb that keeps a restored origin from undoing a switch or a retirement.
func (c *Catalog) absorbReleases(lost *Catalog, poll Poll) {
	if !lost.HasReleases() {
		return
	}
	base, _ := c.Release(BaseRelease) // it is implied until a release is created
	c.Releases, c.Switches = copyOf(c.Releases), copyOf(c.Switches)
	c.Releases[BaseRelease] = base
	for name, theirs := range lost.Releases {
		ours, recorded := c.Releases[name]
		switch {
		case c.hasNamesakeOf(lost, name):
			continue
		case !poll.RescueOver: // `freshet reopen` will hold the record against the rows
		case theirs.State.Ended() && recorded && !ours.State.Ended():
			// The origin may have the only copy of rows that it has acknowledged since, and plain publishes leave no trace in a catalog.
			continue
		case theirs.completedSince(ours) && ours.State == Complete:
			continue
		case theirs.completedSince(ours), theirs.State == Complete && ours.State == Loading:
			// The origin has lost the completion, and so may have lost any of the rows.
			theirs = theirs.loadingAgain()
		}
		if !recorded || theirs.Model == ours.Model && theirs.supersedes(ours) {
			c.Releases[name] = theirs
		}
	}
	for key, theirs := range lost.Switches {
		// No choice of a lost release is one of its namesake.
		if c.hasNamesakeOf(lost, theirs.Next) {
			theirs.Next = ""
		}
		if c.hasNamesakeOf(lost, theirs.Live) || c.hasNamesakeOf(lost, theirs.Was) {
			theirs = Switch{Next: theirs.Next, NextRevision: theirs.NextRevision}
		}
		if ours, recorded := c.Switches[key]; recorded {
			theirs = c.mergeSwitches(ours, theirs)
		}
		c.Switches[key] = theirs
	}
}

// hasNamesakeOf reports whether the origin, unaware of a lost release, has given its name to another.
func (c *Catalog) hasNamesakeOf(lost *Catalog, name string) bool {
	ours, recorded := c.Releases[name]
	return recorded && !c.IsFirstRelease(name) && ours.Created != lost.Releases[name].Created
}

// mergeSwitches takes the later choice of the live release, and the later one of the next.
func (c *Catalog) mergeSwitches(ours, theirs Switch) Switch {
	ended := func(name string) bool { return c.Releases[name].State.Ended() }
	merged := ours
	if ours.Live == "" || ended(ours.Live) || theirs.Revision > ours.Revision && !ended(theirs.Live) {
		merged.Live, merged.Versions, merged.Revision = theirs.Live, theirs.Versions, theirs.Revision
	}
	if theirs.Revision > ours.Revision {
		merged.Was = theirs.Was
	}
	if max(theirs.Revision, theirs.NextRevision) > max(ours.Revision, ours.NextRevision) {
		merged.Next, merged.NextRevision = theirs.Next, theirs.NextRevision
	}
	if merged.Next == merged.Live || ended(merged.Next) {
		merged.Next = ""
	}
	return merged
}

// supersedes reports whether r is a later record of a release than the other. A retirement is the last.
func (r Release) supersedes(other Release) bool {
	if r.State.Ended() || other.State.Ended() || r.Changed == other.Changed {
		return r.State > other.State
	}
	return r.Changed > other.Changed
}

package catalog

// A direct region is one that only the origin feeds. That lets the origin prove to a restarted relay that it holds
// all that its region was sent (feeding/feed/complete.go). The proof would be false once another region had
// sent a row, so the files cannot decide this: nodes restart with a new link in any order. A region has three states:
//
//	direct   relays accept the proof, and take no rows from other regions
//	leaving  they do neither
//	meshed   they accept no proof, and may take rows from other regions
//
// A region is meshed only once every group has logged that it is leaving. From then on, a leader's proof comes with a
// catalog that voids it. No region goes back, so a catalog of any age that says meshed is right.
// That is also the state of a region that an earlier release recorded.

// Directness is what is recorded of a region that is not meshed.
type Directness struct {
	// LeavingSince is the revision at which the region began to leave, or zero while it is direct.
	LeavingSince uint64 `json:",omitzero"`
}

// IsDirect reports whether a region's relays may accept a proof of completeness.
func (c *Catalog) IsDirect(region string) bool {
	if c == nil {
		return false
	}
	state, listed := c.Direct[region]
	return listed && state.LeavingSince == 0
}

// IsMeshed reports whether other regions may feed a region. One that is not recorded may yet turn out to be direct.
func (c *Catalog) IsMeshed(region string) bool {
	if _, recorded := c.Membership(region); !recorded {
		return false
	}
	_, listed := c.Direct[region]
	return !listed
}

// amendDirect takes a region at most one step. It is given the amendment's settings for the regions that they add.
func (c *Catalog) amendDirect(poll Poll, amendment Settings, revision uint64) map[string]Directness {
	direct := map[string]Directness{}
	if c == nil && len(poll.Held) > 0 {
		return direct // the cluster began under a release without a catalog, and anyone may have sent those rows
	}
	for region := range amendment.Relays {
		if _, recorded := c.Membership(region); !recorded {
			if poll.agrees(func(file *Catalog) bool { return file.IsDirect(region) }) {
				direct[region] = Directness{}
			}
			continue
		}
		state, listed := c.Direct[region]
		switch {
		case !listed:
		case c.IsDirect(region):
			if poll.agrees(func(file *Catalog) bool { return file.IsMeshed(region) }) {
				state.LeavingSince = revision
			}
			direct[region] = state
		case !poll.Evidence.AllLogged(state.LeavingSince):
			direct[region] = state
		}
	}
	return direct
}

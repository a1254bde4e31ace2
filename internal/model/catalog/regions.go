package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// A region serves only a release that an operator chose: for it, or for all the others.

// CheckChosen returns an error if a region has no live release of one of some models.
func (c *Catalog) CheckChosen(region string, models ...partition.Model) error {
	for _, model := range models {
		if c.HasReleases() && c.SwitchOf(model, region).Live == "" {
			return fmt.Errorf("no release of model %s has been chosen for %s: run `freshet release promote RELEASE --region %[2]s`", model, region)
		}
	}
	return nil
}

// ChooseForAll follows a promotion in all present regions. One that was removed is then like a new one, if it is put back.
func (e Edit) ChooseForAll(model partition.Model) {
	for _, region := range e.draft.Regions() {
		if key := switchKey(model, region); e.draft.Switches[key].Was != "" {
			own := e.draft.Switches[key]
			own.Was, own.Next, own.Revision = "", "", e.revision
			e.draft.Switches[key] = own
		}
	}
}

// amendSwitches has a draft follow the regions that the files add and remove.
func (c *Catalog) amendSwitches(before *Catalog, poll Poll) {
	for _, model := range c.ModelNames() {
		if len(c.switchesOf(model)) == 0 {
			continue
		}
		// What follows from other switches is no newer than they are, so on a restored origin it yields to any that was lost.
		var newest uint64
		var present, removed []Switch
		var unchosen []string
		for _, region := range c.Regions() {
			key, own := switchKey(model, region), before.SwitchOf(model, region)
			newest = max(newest, own.Revision)
			isRemoved := poll.hasRemoved(region)
			if !isRemoved {
				own = c.putBack(own)
			}
			switch {
			case isRemoved:
				if own.Live != "" {
					removed = append(removed, own)
				}
				own = own.removed()
			case own.Live != "":
				present = append(present, own)
			case own.Next == "":
				unchosen = append(unchosen, region)
			}
			c.Switches[key] = own
		}
		if len(present) == 0 { // one edit has replaced them all
			present = removed
		}
		inherited := agreed(present)
		inherited.Revision = newest
		for _, region := range unchosen {
			own := inherited
			// A new region serves nothing until it has every row. One that has run before may be ready without this release's.
			// It takes the others' live release first even if it inherits their pending one; see Catalog.Awaited.
			if before.Relays[region] != nil {
				own.Live, own.Versions, own.Next = "", nil, cmp.Or(own.Next, own.Live)
			}
			c.Switches[switchKey(model, region)] = own
		}
	}
}

// removed returns what a region that has left the files remembers.
func (s Switch) removed() Switch {
	s.Live, s.Was = "", cmp.Or(s.Live, s.Was)
	if s.Was == "" {
		return Switch{Revision: s.Revision}
	}
	return s
}

// putBack undoes removed, unless the release can no longer be served.
func (c *Catalog) putBack(s Switch) Switch {
	if s.Live == "" && c.Releases[s.Was].State == Complete {
		s.Live = s.Was
	}
	s.Was = ""
	return s
}

// agreed returns the releases that all of some switches name, or none if they differ.
func agreed(switches []Switch) Switch {
	differs := func(other Switch) bool { return other.Live != switches[0].Live || other.Next != switches[0].Next }
	if len(switches) == 0 || slices.ContainsFunc(switches, differs) {
		return Switch{}
	}
	return switches[0]
}

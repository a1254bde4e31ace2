package catalog

import "slices"

// IsRemoved reports whether a relay was once in a region's lists, and has left them.
// Certificates cannot be revoked, so this is what shuts out whoever has its disk.
//
// A relay that was never listed is not removed. It may be new, or known only to a catalog that the origin
// has lost. It is fed like any other, and can so tell a restored origin that it is behind.
func (c *Catalog) IsRemoved(region, relay string) bool {
	return c != nil && slices.Contains(c.Removed[region], relay)
}

// noteRemoved gives a draft the names that its parents had, listed or removed, and that it does not list.
func (c *Catalog) noteRemoved(parents []*Catalog) {
	c.Removed = nil
	for region := range c.Relays {
		present, _ := c.Membership(region)
		listed := present.Everyone()
		var removed []string
		isNoted := map[string]bool{}
		for _, parent := range parents {
			if earlier, recorded := parent.Membership(region); recorded {
				for _, name := range slices.Concat(parent.Removed[region], earlier.Everyone().Names()) {
					if !listed.Has(name) && !isNoted[name] {
						removed, isNoted[name] = append(removed, name), true
					}
				}
			}
		}
		if len(removed) > 0 {
			c.Removed = copyOf(c.Removed)
			c.Removed[region] = removed
		}
	}
}

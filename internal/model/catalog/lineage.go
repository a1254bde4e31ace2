package catalog

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/placement"
)

// Revisions alone cannot order two catalogs. An origin that is restored from a backup, or overridden,
// goes on from an old one, while the regions hold what it has lost:
//
//	1 ── 2 ── 3        lost, and held by the regions
//	 └──────── 4       recorded by the restored origin
//
// If 3 prevailed, the regions would keep a bound that the origin no longer has. If 4 did, they would
// go back to relays that 3 replaced. So a catalog names those that it descends from, and replaces no other.
// A node that holds 3 hands it back to the origin, which records a 5 that descends from both (see absorb).

// maxLineage is how many catalogs a lineage names one by one. The older ones are known by their authors.
const maxLineage = 64

// Author is the random id of one origin process, for as long as its log of group 0 does not go back. Each catalog that an author
// gets recorded therefore descends from all its earlier ones, and the newest of them stands for them all, as in a vector clock.
// Zero stands for all earlier versions of Freshet. Their catalogs may have forked too, so the last of those stay named, in Unauthored.
type Author uint64

// Stamp names one catalog. The hash tells apart two that were given the same revision.
type Stamp struct {
	Revision uint64 `json:"r"`
	Hash     uint32 `json:"h"`
}

// stamped reports whether the catalog has a lineage. One from a file, or from an earlier version of Freshet, has none.
func (c *Catalog) stamped() bool { return c != nil && len(c.Lineage) > 0 }

// stamp gives a catalog that is not shared yet its revision, and a lineage that has all of its parents'.
func (c *Catalog) stamp(author Author, revision uint64, parents []*Catalog) {
	c.Revision, c.Lineage, c.Unauthored, c.Authors = revision, nil, nil, map[Author]uint64{author: revision}
	for _, parent := range parents {
		if parent.stamped() {
			c.Lineage, c.Unauthored = append(c.Lineage, parent.Lineage...), append(c.Unauthored, parent.unauthored()...)
			for earlier, newest := range parent.authors() {
				c.Authors[earlier] = max(c.Authors[earlier], newest)
			}
		}
	}
	c.Lineage, c.Unauthored = newestOf(c.Lineage), newestOf(c.Unauthored)
	sum := sha256.Sum256(c.Encode())
	c.Lineage = newestOf(append(c.Lineage, Stamp{Revision: revision, Hash: binary.BigEndian.Uint32(sum[:])}))
}

// newestOf puts some stamps in order, and returns as many as a lineage names.
func newestOf(stamps []Stamp) []Stamp {
	slices.SortFunc(stamps, func(a, b Stamp) int { return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Hash, b.Hash)) })
	stamps = slices.Compact(stamps)
	return stamps[max(0, len(stamps)-maxLineage):]
}

// authors returns Authors, also for a catalog from before there were any.
func (c *Catalog) authors() map[Author]uint64 {
	if len(c.Authors) == 0 {
		return map[Author]uint64{0: c.Revision}
	}
	return c.Authors
}

// unauthored returns Unauthored, also for a catalog from before there were authors.
func (c *Catalog) unauthored() []Stamp {
	if len(c.Authors) == 0 {
		return c.Lineage
	}
	return c.Unauthored
}

// namedAbove returns a revision above which a lineage names every ancestor.
func namedAbove(lineage []Stamp) uint64 {
	if len(lineage) < maxLineage {
		return 0
	}
	return lineage[0].Revision
}

// lastOfBoth returns the revision of the newest catalog that two lineages name, or zero.
func lastOfBoth(ours, theirs []Stamp) uint64 {
	for _, stamp := range slices.Backward(ours) {
		if slices.Contains(theirs, stamp) {
			return stamp.Revision
		}
	}
	return 0
}

// Includes reports whether c is the other catalog, or was recorded in the knowledge of it.
func (c *Catalog) Includes(other *Catalog) bool {
	switch {
	case other == nil || other == c:
		return true
	case c == nil:
		return false
	case !other.stamped():
		return c.stamped() || c.mergeUnstamped(other) == c
	case slices.Contains(c.Lineage, other.Lineage[len(other.Lineage)-1]):
		return true
	case !c.stamped() || other.Revision > namedAbove(c.Lineage):
		return false
	case len(other.Authors) == 0 && other.Revision > namedAbove(c.unauthored()):
		return slices.Contains(c.unauthored(), other.Lineage[len(other.Lineage)-1])
	}
	ours := c.authors()
	for author, newest := range other.authors() {
		if ours[author] < newest {
			return false
		}
	}
	return true
}

// Forks reports whether each of two catalogs was recorded without the knowledge of the other.
func (c *Catalog) Forks(other *Catalog) bool {
	return c.stamped() && other.stamped() && !c.Includes(other) && !other.Includes(c)
}

// lastShared returns the revision of the newest catalog that c and one of some others both descend from, or zero.
func (c *Catalog) lastShared(others []*Catalog) (last uint64) {
	for _, other := range others {
		if c.stamped() && other.stamped() {
			last = max(last, c.lastSharedWith(other))
		}
	}
	return last
}

func (c *Catalog) lastSharedWith(other *Catalog) (last uint64) {
	if last = lastOfBoth(c.Lineage, other.Lineage); last != 0 {
		return last
	}
	last = lastOfBoth(c.unauthored(), other.unauthored())
	theirs := other.authors()
	for author, newest := range c.authors() {
		// Both lineages would name a later one. If they do not, the author's own catalogs have forked, as on a machine that was rolled back with its memory.
		unnamedUpTo := max(namedAbove(c.Lineage), namedAbove(other.Lineage))
		if author == 0 && len(c.unauthored()) > 0 && len(other.unauthored()) > 0 {
			unnamedUpTo = max(namedAbove(c.unauthored()), namedAbove(other.unauthored()))
		}
		if shared := min(newest, theirs[author]); shared <= unnamedUpTo {
			last = max(last, shared)
		}
	}
	return last
}

// reshapes reports whether c gives some table of another catalog a different shape.
func (c *Catalog) reshapes(other *Catalog) bool {
	for name, theirs := range other.Tables {
		if ours, recorded := c.Table(name); recorded && ours != theirs {
			return true
		}
	}
	return false
}

// absorb adds what a lost catalog knows to one that is about to be recorded under a revision.
// The two have the catalog of revision shared in common. The origin's bound and shapes stand.
func (c *Catalog) absorb(lost *Catalog, shared, revision uint64, poll Poll) {
	for _, name := range lost.Names() {
		ours, recorded := c.Tables[name]
		theirs := lost.Tables[name]
		// A group that did not lose its log may hold rows in the lost shape. They must not be hidden.
		onlyTheirsHeld := slices.Contains(poll.Held, theirs) && !slices.Contains(poll.Held, ours)
		if !recorded {
			_ = c.addTable(name, theirs) // the origin's tables stand
		} else if onlyTheirsHeld {
			c.Tables[name] = theirs
		}
	}
	c.absorbModels(lost)
	c.absorbReceipts(lost, shared, revision, poll)
	c.absorbReleases(lost, poll)
	if lost.AnyBound() > c.AnyBound() {
		c.LongestBound = lost.AnyBound()
	}
	if c.LongestBound != 0 {
		c.BoundSince = revision
	}
	for _, region := range slices.Sorted(maps.Keys(lost.Relays)) {
		theirs, _ := lost.Membership(region)
		ours, _ := c.Membership(region)
		c.setMembership(region, ours.Reconcile(theirs, shared, revision))
	}
}

func (c *Catalog) setMembership(region string, membership placement.Membership) {
	c.Relays[region] = membership.Relays
	delete(c.Changes, region)
	if membership.Since != 0 {
		c.Changes[region] = membership.Change
	}
}

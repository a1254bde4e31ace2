package ledger

// An override raises every version past those that it has lost, so afterwards no frontier shows whether the group
// has all of a release that was completed before. The group records instead how far its log went, and how far each salvage did.

import (
	"maps"
	"slices"

	"github.com/larkfeed/freshet/internal/model/catalog"
	"github.com/larkfeed/freshet/internal/model/row"
)

const (
	mostSkippedSpans = 64
	// mostTaken is how many versions may be taken between a completion's own and its record, if the log is to prove it.
	mostTaken = 256
)

// survived is a value, like the changes that it is part of. Its slice and its map are only ever replaced.
type survived struct {
	// Logged is a version up to which the log had every change at the last override.
	Logged row.Version `json:",omitempty"`
	// Skipped has the versions that the log passed over at its last restarts. If it was restored then, a lost log may have issued them.
	Skipped []versionSpan `json:",omitempty"`
	// Taken has the last versions that were issued for no row and no writer, as a completion's are.
	Taken []row.Version `json:",omitempty"`
	// NotTaken has those of the catalog's completions that were not among them when the group logged it. They
	// may be a lost log's, though this one has versions on both sides of them: its clocks may have been behind.
	NotTaken []row.Version `json:",omitempty"`
	// Salvaged has, for each table of which a salvage was imported, the version up to which that had every change.
	Salvaged map[row.Table]row.Version `json:",omitempty"`
	// SinceFork has, for those tables, the versions that each salvage had beyond its fork with the log. Older images lack it.
	SinceFork map[row.Table][]versionSpan `json:",omitempty"`
}

// loggedUpTo returns a version up to which a log that ends at last has every change. Those that salvages
// have taken do not count, since they may have been issued after a restore, and so lie above lost ones.
func (c changes) loggedUpTo(last row.Version) row.Version {
	switch {
	case c.ClosedAt != 0:
		return c.Survived.Logged
	case c.Use.BySalvage <= c.Use.ByOthers:
		return last
	case c.Use.ByOtherSalvages < c.Use.ByOthers:
		return c.Use.ByOthers
	}
	return c.Survived.Logged
}

// afterRestart takes in the last version before a restart of the group, and the first after it.
func (s survived) afterRestart(last, first row.Version) survived {
	s.Skipped = slices.Concat(s.Skipped[max(0, len(s.Skipped)+1-mostSkippedSpans):], []versionSpan{{last + 1, first - 1}})
	return s
}

func (s survived) afterTaking(version row.Version) survived {
	s.Taken = slices.Concat(s.Taken[max(0, len(s.Taken)+1-mostTaken):], []row.Version{version})
	return s
}

// took reports whether a completion's version is this log's own, given those of the catalog that the group has logged.
func (s survived) took(version row.Version, logged []row.Version) bool {
	return slices.Contains(s.Taken, version) || slices.Contains(logged, version) && !slices.Contains(s.NotTaken, version)
}

// afterCatalog takes in the completions of the group's last catalog, and of its next.
func (s survived) afterCatalog(last, next []row.Version) survived {
	s.NotTaken = slices.DeleteFunc(slices.Clone(next), func(version row.Version) bool { return s.took(version, last) })
	return s
}

// completionsIn lists the group's versions at which a catalog's releases were completed.
func (l *Ledger) completionsIn(logged *catalog.Catalog) (versions []row.Version) {
	for _, name := range logged.ReleaseNames() {
		release := logged.Releases[name]
		for _, byGroup := range [][]row.Version{release.Versions, release.Latest, release.Written} {
			if l.group < len(byGroup) {
				versions = append(versions, byGroup[l.group])
			}
		}
	}
	return versions
}

func anyContains(spans []versionSpan, version row.Version) bool {
	return slices.ContainsFunc(spans, func(span versionSpan) bool { return span.First <= version && version <= span.Last })
}

func (s survived) sinceFork(table row.Table) []versionSpan {
	if frontier, salvaged := s.Salvaged[table]; salvaged && s.SinceFork[table] == nil {
		return []versionSpan{{0, frontier}}
	}
	return s.SinceFork[table]
}

func (s survived) afterSalvage(table row.Table, fork, frontier row.Version) survived {
	sinceFork := map[row.Table][]versionSpan{}
	maps.Copy(sinceFork, s.SinceFork)
	sinceFork[table] = slices.Compact(slices.Concat(s.sinceFork(table), []versionSpan{{fork + 1, frontier}}))
	s.SinceFork = sinceFork
	salvaged := map[row.Table]row.Version{}
	maps.Copy(salvaged, s.Salvaged)
	salvaged[table] = max(salvaged[table], frontier)
	s.Salvaged = salvaged
	return s
}

// Survival says whether a table's changes up to some version have survived the override that has closed the group.
type Survival int

const (
	// Unsalvaged: the log lacks some, and no salvage of the table has been imported.
	Unsalvaged Survival = iota
	// PartlySalvaged: the salvages lack some too.
	PartlySalvaged
	// Whole: the log or a salvage had them all.
	Whole
)

// SurvivalOf may be called at any time.
func (l *Ledger) SurvivalOf(table row.Table, version row.Version) Survival {
	logged := l.completionsIn(l.Catalog()) // first, since applyCatalog changes it last
	c := l.currentChanges()
	frontier, salvaged := c.Survived.Salvaged[table]
	// Up to its fork a salvage has followed this log, and lacks whatever the log has passed over.
	isOwn := c.Survived.took(version, logged) && !anyContains(c.Survived.Skipped, version)
	switch {
	case isOwn && version <= max(c.Survived.Logged, frontier), anyContains(c.Survived.sinceFork(table), version), version > c.ClosedAt:
		return Whole
	case salvaged:
		return PartlySalvaged
	}
	return Unsalvaged
}

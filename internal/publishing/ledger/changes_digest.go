package ledger

// Members that loaded older images have guessed parts of their changes, each as of its own checkpoint. So sound members can differ in them.
// But every guess is a version from before the first comparison that compares them, and a later entry only copies such a version, or replaces it.
// The digest therefore takes all versions from before that comparison for the same.

import (
	"encoding/json"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
)

// afterComparisonBegins must be applied by every member, also by one that sits the comparison out.
func (c changes) afterComparisonBegins(last row.Version) changes {
	if c.ComparedFrom == 0 {
		c.ComparedFrom = last + 1
	}
	return c
}

// digest covers what clocksDigest leaves out, but for Confirmed and Forked, in which members differ whose images lacked tags or were older.
func (c changes) digest() uint64 {
	if len(c.Trainers) == 0 {
		c.Trainers = nil // as it is in a member that has loaded an image
	}
	neverGuessed, _ := json.Marshal([]any{c.Salvages.Imported, c.Trainers}) // they have only strings and numbers
	sum := history.Sum(xxh3.Hash(neverGuessed)).With(uint64(c.ComparedFrom), 0)
	add := func(version row.Version, beside uint64) {
		if version >= c.ComparedFrom {
			sum = sum.With(uint64(version), beside)
		}
	}
	for place, version := range []row.Version{
		c.Written, c.Deleted, c.WrittenBeforeOverride, c.DeletedBeforeOverride, c.ReopenedAt,
		c.Use.ByOthers, c.Use.ByOtherSalvages, c.Salvages.DeletedByOthers,
	} {
		add(version, uint64(place))
	}
	add(c.Use.BySalvage, c.Use.SalvageID)
	for _, span := range c.Salvages.Spans {
		add(span.Last, 0) // where it begins may depend on a span that only some members have
	}
	if c.Salvages.Provisional != 0 {
		add(c.Salvages.Provisional, 0)
	}
	if c.Salvages.Unnoted != 0 {
		add(c.Salvages.Unnoted, 1)
	}
	for _, table := range slices.Sorted(maps.Keys(c.Salvages.Compared)) {
		add(c.Salvages.Compared[table], uint64(table))
	}
	return uint64(sum)
}

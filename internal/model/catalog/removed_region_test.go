package catalog

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/placement"
)

func TestARemovedRegionDoesNotKeepALongerBoundInForce(t *testing.T) {
	for isRemoved, want := range map[bool]time.Duration{true: time.Second, false: time.Minute} {
		poll := filesOfTwoRegions()
		c := (*Catalog)(nil).Amend(poll)
		poll = filesOfTwoRegions()
		poll.Files[0].Bound = time.Second
		if isRemoved {
			delete(poll.Files[0].Relays, "asia")
		}
		c = c.Amend(poll)
		poll.Evidence.Groups = []placement.Logged{{Revision: c.Revision}}
		poll.Evidence.Reports = map[string]placement.Report{"e": {Revision: c.Revision}}
		if got := c.Amend(poll).AnyBound(); got != want {
			t.Errorf("asia is removed: %v; the longest bound is %v, want %v", isRemoved, got, want)
		}
	}
}

package history

import (
	"slices"
	"testing"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestWhoMayFeedWhom(t *testing.T) {
	backup := History{}.Begin(Term{ID: 1})
	lost := backup.Begin(Term{ID: 2, After: 101})
	restored := backup.Begin(Term{ID: 3, After: 101}).Begin(Term{ID: 4, After: 300})
	overridden := restored.Begin(Term{ID: 5, After: 400})
	overridden.Restamped = 1000
	for name, c := range map[string]struct {
		sender, receiver Position
		want             bool
	}{
		"an empty receiver":                    {restored.At(400), Position{}, true},
		"a receiver from before the backup":    {restored.At(400), lost.At(101), true},
		"a sender that is behind":              {restored.At(50), restored.At(400), true},
		"a receiver that knows no terms":       {restored.At(400), History{}.At(251), true},
		"a receiver older than all terms":      {restored.At(400).Since(400), lost.At(251), true},
		"a term that went on after the backup": {restored.At(400), backup.At(102), false},
		"the same version from another term":   {restored.At(251), lost.At(251), false},
		"a lost receiver that is ahead":        {restored.At(102), lost.At(251), false},
		"a lost sender":                        {lost.At(251), restored.At(400), false},
		"an override above the receiver":       {overridden.At(1000), lost.At(999), true},
		"an override that is not above it":     {overridden.At(2000), lost.At(1000), false},
		"an override that is yet to arrive":    {overridden.At(400), lost.At(251), false},
		"an override that was itself lost":     {lost.At(251), overridden.At(1000), false},
	} {
		if got := c.sender.MayFeed(c.receiver); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestAHistoryIsJoinedOnlyWhereItLeadsOnAndIsBounded(t *testing.T) {
	var whole, joined History
	for i := range row.Version(2 * MaxTerms) {
		whole = whole.Begin(Term{ID: uint64(i + 1), After: 10 * i})
		joined = joined.Join(whole.At(10*i + 1).Since(10 * i).History)
	}
	if len(whole.Terms) != MaxTerms || !slices.Equal(joined.Terms, whole.Terms) {
		t.Errorf("kept %d terms, and joined %d", len(whole.Terms), len(joined.Terms))
	}
	if other := joined.Join(History{}.Begin(Term{ID: 9999, After: 5000})); len(other.Terms) != 1 {
		t.Errorf("a term of another log was joined to %d", len(other.Terms)-1)
	}
}

func TestACopyThatIsOlderThanAFullHistoryIsNotFed(t *testing.T) {
	var whole History
	for i := range row.Version(MaxTerms + 1) {
		whole = whole.Begin(Term{ID: uint64(i + 1), After: 10 * i})
	}
	sender, old := whole.At(10*MaxTerms+1), History{}.Begin(Term{ID: 1}).At(5)
	if sender.MayFeed(old) || sender.Covers(old.ClaimOf(5)) {
		t.Error("a copy that cannot be judged has passed")
	}
	if !sender.MayFeed(Position{}) || !sender.MayFeed(whole.At(15)) || !sender.Covers(whole.ClaimOf(15)) {
		t.Error("a copy that is empty, or only behind, has not passed")
	}
}

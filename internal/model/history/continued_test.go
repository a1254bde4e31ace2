package history

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
)

func TestALeaderThatWentOnInTwoWaysSharesNothingOfThatTerm(t *testing.T) {
	term := Term{ID: 0xaaaa_bbbb_cccc_ddd1, After: 100}
	common := History{}.Begin(Term{ID: 5}).Begin(term)
	continued := common.Begin(Term{ID: term.Continuation(1 << 40), After: 150}).At(200)
	for name, c := range map[string]struct {
		other Position
		want  row.Version
	}{
		"behind":                {common.At(140), 140},
		"at the term's end":     {common.At(150), 150},
		"restored":              {common.Begin(Term{ID: 0x1111_2222_3333_4444, After: 140}).At(300), 140},
		"on in the term":        {common.At(160), 100},
		"continued its own way": {common.Begin(Term{ID: term.Continuation(2 << 40), After: 150}).At(200), 100},
	} {
		if got, back := LastShared(continued, c.other), LastShared(c.other, continued); got != c.want || back != c.want {
			t.Errorf("%s: got %d and %d, want %d", name, got, back, c.want)
		}
	}
}

func TestALoadInEveryMinuteLeavesTwoMonthsOfHistory(t *testing.T) {
	start, continued := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), 0
	var p Position
	for now := start; now.Before(start.AddDate(0, 2, 0)); now = now.Add(time.Minute) {
		if p.Highest = p.Highest.Next(now); p.HasRoomToContinue() {
			continued++
			p.History = p.Begin(Term{ID: uint64(continued), After: p.Highest})
		} else if idle := now.Sub(p.Terms[len(p.Terms)-1].After.Time()); continued < spareTerms || idle > time.Hour {
			t.Fatalf("there is no room after %d terms, and %v without one", continued, idle)
		}
	}
	if continued >= MaxTerms {
		t.Errorf("%d terms began", continued)
	}
}

package origin

import (
	"context"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestAPointHasATagThatEveryMemberConfirms(t *testing.T) {
	opened := make(chan *origin, 3)
	startWatchedOrigin(t, func(o *origin) { opened <- o })
	nodes := []*origin{<-opened, <-opened, <-opened}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	point, err := (&releaseService{origin: nodes[0]}).takePoint(ctx)
	if err != nil {
		t.Fatal(err)
	}
	for _, o := range nodes {
		for number, l := range o.ledgers {
			if point.MomentsOf(number)[0].Tag == 0 {
				t.Fatalf("group %d has given the point no tag", number)
			}
			for l.Prove(0, point) != ledger.ByLog {
				if !clock.Sleep(ctx, 10*time.Millisecond) {
					t.Fatalf("%s does not prove the point in group %d", o.self.Name, number)
				}
			}
		}
	}
}

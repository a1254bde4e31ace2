package origin

import (
	"context"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	freshetv1 "github.com/larkfeed/freshet/api/freshet/v1"
	"github.com/larkfeed/freshet/internal/machine/clock"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestAnOverrideIsRefusedBeforeTheErasRunOut(t *testing.T) {
	opened := make(chan *origin, 3)
	startWatchedOrigin(t, func(o *origin) { opened <- o })
	nodes := []*origin{<-opened, <-opened, <-opened}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	const lastToOverride = row.LastEra - 51
	for _, era := range []uint64{lastToOverride, lastToOverride + 1} {
		o := overrideUpTo(ctx, t, nodes, era)
		_, err := o.Override(ctx, &freshetv1.OverrideRequest{AcceptDataLoss: true, Groups: []uint32{0}})
		refused := status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "no room for another override")
		if refused != (era > lastToOverride) {
			t.Errorf("in era %d an override gives %v", era, err)
		}
	}
}

// overrideUpTo logs overrides until group 0 is in some era, and returns a node that has applied them.
func overrideUpTo(ctx context.Context, t *testing.T, nodes []*origin, era uint64) *origin {
	for turn, id := 0, era<<32; ; id += 4 {
		o := nodes[turn%len(nodes)]
		err := o.groups.Barrier(ctx, 0) // so that an earlier try whose answer was lost is counted
		if err == nil && o.ledgers[0].Refusals().Position().Highest.Era() >= era {
			return o
		}
		if err == nil {
			_, err = o.proposeAndWait(ctx, 0, ledger.OverrideEntry(time.Now(), ledger.TermID(id, true), era-1))
		}
		if err != nil {
			if turn++; !clock.Sleep(ctx, 10*time.Millisecond) {
				t.Fatal(err)
			}
		}
	}
}

package origin

import (
	"errors"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/publishing/group"
	"github.com/larkfeed/freshet/internal/publishing/ledger"
)

func TestAPartThatExpiresAfterItWasMergedIsRefusedAlone(t *testing.T) {
	nodes := make(chan *origin, 3)
	startWatchedOrigin(t, func(o *origin) { nodes <- o })
	takesAVersion, err := ledger.OpenEntry(time.Now(), ledger.Stamp{})
	if err != nil {
		t.Fatal(err)
	}
	var outcomes [3]chan ledger.Outcome
	for tries, err := 0, group.ErrNotLeader; err != nil; tries++ {
		if tries == 300 {
			t.Fatal(err)
		}
		time.Sleep(group.TickEvery)
		o := <-nodes
		nodes <- o
		o.groups.do(func(node *group.Node, now time.Duration) {
			var e mergedEntry
			for i, life := range []time.Duration{time.Hour, 0, time.Hour} {
				outcome := make(chan ledger.Outcome, 1)
				outcomes[i] = outcome
				e.proposals = append(e.proposals, proposal{
					entry: group.WithChecksum(takesAVersion), expires: readingAt(now + life), done: func(o ledger.Outcome) { outcome <- o },
				})
			}
			if e.entry, err = merge(e.proposals); err == nil {
				err = o.proposeInTime(node, now, &e, func() {})
			}
		})
	}
	first, expired, last := <-outcomes[0], <-outcomes[1], <-outcomes[2]
	if !errors.Is(expired.Err, errExpired) || first.Version == 0 || last.Version != first.Version+1 {
		t.Errorf("the outcomes are %v, %v and %v", first, expired, last)
	}
}

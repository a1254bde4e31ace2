package replica_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/replica"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

// backloggedPair returns a pair whose two partitions have many rows that have waited for so long.
func backloggedPair(t *testing.T, ages [2]time.Duration) *pair {
	wide := row.NewTable("wide", row.FP32, 64)
	writes := make([]exporter.Write, 9000)
	noise := rand.NewChaCha8([32]byte{})
	for i := range writes {
		writes[i] = exporter.Write{Table: wide, Key: wide.Key(uint64(i)), Value: make([]byte, wide.Width())}
		_, _ = noise.Read(writes[i].Value)
	}
	p := newPair(t, func(origin *replica.Options) { origin.FeedMemory = 1 << 30 })
	p.now = 2 * time.Hour
	for id, age := range ages {
		p.relay.Hold(0, partition.BaseModel.Copy(partition.ID(id)))
		c := p.origin.Hold(0, partition.BaseModel.Copy(partition.ID(id)))
		c.SetLeading(true)
		c.Commit(p.now-age, 1, nil)
		c.Confirm(1, p.now-age)
		c.Commit(p.now-age, 2, writes)
	}
	return p
}

func TestPartitionsShareAConnectionEvenlyUnlessOneIsLate(t *testing.T) {
	for _, each := range []struct {
		ages        [2]time.Duration
		least, most float64
		weight      int
		behind      int // partitions that are past the bound
	}{
		{[2]time.Duration{45 * time.Second, 0}, 0.7, 1.4, 2, 0},
		{[2]time.Duration{80 * time.Second, 0}, 6, 64, 5, 0},
		{[2]time.Duration{time.Hour, 100 * time.Second}, 0.7, 1.4, 16, 1},
	} {
		p := backloggedPair(t, each.ages)
		p.run(t, 6, untouched)
		copies := p.relay.Status(p.now).Copies
		if ratio := float64(copies[0].Rows) / float64(copies[1].Rows); !(ratio >= each.least && ratio <= each.most) {
			t.Errorf("with rows waiting for %v, %d and %d were sent", each.ages, copies[0].Rows, copies[1].Rows)
		}
		if got := int(p.toRelay.Claim().Weight); got != 2 {
			t.Errorf("with rows waiting for %v, the region claims %d of a budget that another needs too", each.ages, got)
		}
		if claim := p.toRelay.Claim(); claim.Behind != each.behind || claim.CatchingUp != float64(each.behind) {
			t.Errorf("with rows waiting for %v, the claim is %+v", each.ages, claim)
		}
		for c := range p.origin.Copies {
			c.RemoveRegion(c.Region("west"))
		}
		if p.run(t, 2, untouched); int(p.toRelay.Claim().Weight) < each.weight || int(p.toRelay.Claim().Weight) > 2*each.weight-2 {
			t.Errorf("with rows waiting for %v, the only region claims %d", each.ages, int(p.toRelay.Claim().Weight))
		}
	}
}

func TestAFeedThatIsPlacedFirstGoesAheadOfOneThatIsPastTheBound(t *testing.T) {
	p := backloggedPair(t, [2]time.Duration{0, time.Hour})
	for c := range p.origin.Copies {
		c.Region("east").Place = []replica.Place{replica.First, replica.Last}[c.ID.Partition]
	}
	p.run(t, 6, untouched)
	if copies := p.relay.Status(p.now).Copies; copies[0].Rows < 6*copies[1].Rows {
		t.Errorf("the first was sent %d rows, and the last %d", copies[0].Rows, copies[1].Rows)
	}
}

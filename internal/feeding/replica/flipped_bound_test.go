package replica_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/partition"
)

func TestAFlippedBitChangesNoBound(t *testing.T) {
	p := newPair(t)
	p.relay.Learn(withBound(nil, time.Minute))
	for _, word := range p.relay.WordsOfBound() {
		for bit := range 64 {
			if *word ^= 1 << bit; p.relay.Bound(partition.BaseModel) != time.Minute {
				t.Fatalf("after bit %d has flipped, the bound is %v", bit, p.relay.Bound(partition.BaseModel))
			}
			*word ^= 1 << bit
		}
	}
}

package mux

import (
	"math"
	"testing"

	"github.com/larkfeed/freshet/internal/model/partition"
)

// Each of a shard's 24 partitions changes by a third of the raw rows that the connection carries.
func TestOneSessionCatchesUpThoughAllChangeFasterThanTheirTurns(t *testing.T) {
	c, _ := open(0)
	var sessions []*laneSession
	for range 24 {
		s := attachModel(c, partition.BaseModel, RowLane, 100*maxTurnBytes)
		s.stream.SetStanding(Behind)
		sessions = append(sessions, s)
	}
	for frames := 0; sessions[0].left > 0; frames++ {
		if frames == 1000 {
			t.Fatalf("the first session is still %d bytes behind", sessions[0].left)
		}
		for _, s := range sessions {
			s.left += maxTurnBytes / 3
		}
		c.Next(0, nil, math.Inf(1))
	}
	for i, s := range sessions {
		if s.sent == 0 {
			t.Errorf("session %d had no turn meanwhile", i)
		}
	}
}

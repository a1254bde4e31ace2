package priority

import (
	"math"
	"testing"
	"time"
)

func TestSharesOfLookupsAreKnownAfterReportsAndAfterARecall(t *testing.T) {
	hot, warm, other := Ref{Table: 0, Slot: 0}, Ref{Table: 0, Slot: 1}, Ref{Table: 1, Slot: 0}
	counts := map[Ref]float32{hot: 6, warm: 2, other: 2}
	planner, now := NewPlanner(10*time.Minute, 0), time.Hour
	reported, recalled := planner.NewQueue(Priority), planner.NewQueue(Priority)
	if _, _, known := reported.(Listener).Shares(hot); known {
		t.Error("shares are known before any lookup")
	}
	for range 40 {
		now += 15 * time.Second
		for ref, count := range counts {
			reported.Read(now, ref, NoTicket, count)
		}
	}
	for ref, count := range counts {
		recalled.(Listener).Recall(now, ref, NoTicket, 40*count, 1)
	}
	for name, queue := range map[string]Queue{"reported": reported, "recalled": recalled} {
		ofRow, ofTable, _ := queue.(Listener).Shares(hot)
		if math.Abs(ofRow-0.6) > 0.1 || math.Abs(ofTable-0.8) > 0.01 {
			t.Errorf("%s: the row has %.2f and its table %.2f, want 0.6 and 0.8", name, ofRow, ofTable)
		}
	}
}

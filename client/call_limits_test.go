package client

import (
	"math"
	"testing"
	"time"
)

func TestLayersShareNoCallWithRowsThatMayFillIt(t *testing.T) {
	layer := &Rows{Table: Table{Name: "tower", Format: FP32}, IDs: []uint64{0}}
	rows := &Rows{Table: Table{Name: "wide", Format: FP32, Dimension: 512}, IDs: make([]uint64, 32_768)}
	for _, all := range []results{{layer, rows}, {rows, layer}} {
		if got, want := all.fitInOneCall(all.positions()), len(all[0].IDs); got != want {
			t.Errorf("the call for %s has %d ids, want %d", all[0].Table.Name, got, want)
		}
	}
}

func TestAHeavyLookupLeavesTimeForAnotherCopy(t *testing.T) {
	var delay hedgeDelay
	delay.least.Store(int64(10 * time.Millisecond))
	if wait := delay.waitWithin(denseHedge, 900*time.Millisecond); wait != 300*time.Millisecond {
		t.Errorf("of 900 ms, it waits %v for the first host", wait)
	}
	delay.least.Store(math.MaxInt64)
	if wait := delay.waitWithin(denseHedge, time.Second); wait != math.MaxInt64 {
		t.Errorf("a hedge that should never come does so after %v", wait)
	}
}

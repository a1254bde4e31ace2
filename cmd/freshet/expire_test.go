package main

import (
	"context"
	"testing"
)

// heldTable is an origin whose one table has missing mirrors and held rows.
type heldTable struct {
	missing []string
	held    uint64
}

func (h *heldTable) GiveUpMirrors(_ context.Context, _ string, dryRun bool) ([]string, error) {
	missing := h.missing
	if !dryRun {
		h.missing = nil
	}
	return missing, nil
}

func (h *heldTable) Expire(_ context.Context, _ string, dryRun bool) (uint64, error) {
	held := h.held
	if !dryRun {
		h.held = 0
	}
	return held, nil
}

func TestGivingUpAMirrorDeletesNoHeldRows(t *testing.T) {
	table, command := &heldTable{[]string{"rank-1"}, 2700}, expireCommand{Table: "items"}
	if err := command.expire(t.Context(), table); err == nil || table.missing == nil || table.held == 0 {
		t.Fatalf("without the flag: got %v, and %+v", err, table)
	}
	command.AcceptDataLoss = true
	for run, held := range []uint64{2700, 0} {
		if err := command.expire(t.Context(), table); err != nil || table.missing != nil || table.held != held {
			t.Errorf("run %d: got %v and %+v, want %d rows held", run+1, err, table, held)
		}
	}
}

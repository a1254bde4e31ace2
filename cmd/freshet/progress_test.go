package main

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/tool/snapshot"
)

func TestProgressPointsToTheLeadersOnlyWhileUnpacedWorkStandsStill(t *testing.T) {
	var last standstill
	for _, seen := range []struct {
		second    int64
		rows      int64
		pacedBy   string
		isStalled bool
	}{{0, 0, "", false}, {9, 0, "", false}, {12, 0, "", true}, {13, 5, "", false}, {14, 5, "asia", false}, {60, 5, "asia", false}} {
		remark := last.describe(time.Unix(seen.second, 0), snapshot.Stage{Name: "importing", Rows: seen.rows, PacedBy: seen.pacedBy})
		if strings.Contains(remark, "no leader") != seen.isStalled {
			t.Errorf("at %+v the remark is %q", seen, remark)
		}
	}
}

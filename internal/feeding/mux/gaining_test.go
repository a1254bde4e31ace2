package mux

import (
	"testing"
	"time"
)

func TestABacklogGainsOnlyWhileItReachesNewLows(t *testing.T) {
	for name, c := range map[string]struct {
		bytes func(second int64) int64
		want  bool
	}{
		"only layers wait": {func(int64) int64 { return 0 }, true},
		"it shrinks":       {func(second int64) int64 { return 1000 - second }, true},
		"it grows":         {func(second int64) int64 { return 1000 + second }, false},
		"it wavers":        {func(second int64) int64 { return 1000 + second%2 }, false},
	} {
		var trend backlogTrend
		for second := range int64(20) {
			if got := trend.gaining(time.Duration(second)*time.Second, c.bytes(second)); second > 10 && got != c.want {
				t.Errorf("%s: after %d s, gaining is %v", name, second, got)
			}
		}
	}
}

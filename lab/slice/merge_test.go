package slice

import (
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/machine"
	"github.com/larkfeed/freshet/lab/scenario"
)

func TestMergeNeedsEverySliceOfOneRun(t *testing.T) {
	start, setting := time.Now(), scenario.Setting{Seed: 1}
	slice := func(index int, seed uint64, start time.Time) outcome {
		return outcome{Index: index, Count: 2, Run: machine.Describe(scenario.Setting{Seed: seed}), Start: start}
	}
	first, second := slice(0, 1, start), slice(1, 1, start)
	life := &machine.Life{Run: first.Run, Start: start, Usage: []machine.Usage{{}}}
	if err := checkOneRun(setting, []outcome{second, first}, []*machine.Life{life}); err != nil {
		t.Error(err)
	}
	for want, err := range map[string]error{
		"give them all":  checkOneRun(setting, []outcome{first}, nil),
		"give each once": checkOneRun(setting, []outcome{first, first}, nil),
		"same scenario":  checkOneRun(setting, []outcome{first, slice(1, 2, start)}, nil),
		"and start":      checkOneRun(setting, []outcome{first, slice(1, 1, start.Add(time.Minute))}, nil),
		"another run":    checkOneRun(setting, []outcome{first, second}, []*machine.Life{{Run: first.Run}}),
		"there twice":    checkOneRun(setting, []outcome{first, second}, []*machine.Life{life, life}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

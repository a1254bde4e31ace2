package slice

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/larkfeed/freshet/lab/tally"
	"github.com/larkfeed/freshet/lab/workload"
)

func TestMergeNeedsEverySliceOfOneRun(t *testing.T) {
	start := time.Now()
	write := func(index int, seed uint64, start time.Time, broken bool) string {
		d := Drive{Out: filepath.Join(t.TempDir(), "result"), Slice: workload.Slice{Index: index, Count: 2}, Setting: Setting{Seed: seed}}
		result := tally.NewResult()
		result.Observe(tally.Observation{Region: "east"})
		if broken {
			result.Violate(tally.Fresh, 0, "too old")
		}
		if err := d.write(start, result); (err != nil) != broken {
			t.Fatal(err)
		}
		return d.Out
	}
	first, second := write(0, 1, start, false), write(1, 1, start, false)
	if _, err := readOutcomes([]string{second, first}); err != nil {
		t.Error(err)
	}
	for want, files := range map[string][]string{
		"give them all": {first},
		"repeats slice": {first, first},
		"same setting":  {first, write(1, 2, start, false)},
		"and start":     {first, write(1, 1, start.Add(time.Minute), false)},
		"too old":       {first, write(1, 1, start, true)},
	} {
		if err := (&Merge{Files: files}).Run(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

package replica

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// A copy repairs its terms on each tick. Here the process ends before the next.
func TestATermThatFlipsBetweenTwoTicksReachesNoFile(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	hold := func() *Copy {
		options := Options{Self: Identity{Name: "relay", Site: "east", Role: Relay}, Log: slog.New(slog.DiscardHandler)}
		options.Partitions, options.Groups, options.Target = 1, 1, time.Minute
		n := New(options, Hooks{NewPolicy: func(time.Duration, *Copy) Policy { return restoredOrNot{} }})
		t.Cleanup(n.Close)
		return n.Hold(0, partition.BaseModel.Copy(0))
	}
	for name, restart := range map[string]func(from, to *Copy){
		"its image": func(from, to *Copy) {
			var image bytes.Buffer
			_, err := from.Save(&image)
			must(err)
			must(to.Load(0, &image))
		},
		"its log": func(from, to *Copy) {
			batches, _ := from.TakeLog()
			for _, batch := range batches {
				must(to.Replay(slices.Concat(batch...)))
			}
		},
	} {
		c, want := hold(), []history.Term{{ID: 7}}
		c.StartLog()
		c.TakeHistory(history.History{Terms: slices.Clone(want)})
		for _, life := range []string{"first", "second"} {
			c.Partition.Rows.History.Terms[0].ID ^= 1 << 50
			next := hold()
			next.StartLog()
			restart(c, next)
			if c = next; !slices.Equal(c.Partition.Rows.History.Terms, want) {
				t.Fatalf("after its %s life %s has the terms %v, not %v", life, name, c.Partition.Rows.History.Terms, want)
			}
		}
	}
}

package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// Bug 1831. The mark of version 20 arrives at 100 s, by a way that makes it look 2 s old. Then lower ones come, and then none.
func TestALowerMarkShowsALossOnlyIfItIsFromAfterAHigherVersionArrived(t *testing.T) {
	const arrived = 100 * time.Second
	for name, story := range map[string]struct {
		lower []time.Duration
		lost  bool
		// paused says that the host had version 15 a minute before, and has only now read the rest.
		paused bool
	}{
		"an earlier mark that only looks later": {[]time.Duration{-time.Second}, false, false},
		"a pause that outlasted a restore":      {[]time.Duration{-time.Second}, true, true},
		"a restored origin's":                   {[]time.Duration{time.Second}, true, false},
		"one and then the other":                {[]time.Duration{-time.Second, time.Second}, true, false},
	} {
		options := Options{Self: Identity{Name: "host", Site: "east", Role: Host}, Log: slog.New(slog.DiscardHandler)}
		options.Partitions, options.Groups, options.Target = 1, 1, time.Minute
		n := New(options, Hooks{NewPolicy: func(time.Duration, *Copy) Policy { return nil }})
		c := n.Hold(0, partition.BaseModel.Copy(0))
		hear := func(now time.Duration, mark frontier.Mark) {
			before := c.Partition.Timeline.Newest()
			c.Partition.Timeline.Add(mark)
			c.noteArrival(now)
			c.noteFallenMarks(before)
		}
		if story.paused {
			c.Partition.Rows.RaiseCeiling(15)
			c.noteArrival(arrived - time.Minute)
		}
		c.Partition.Rows.RaiseCeiling(20)
		c.Partition.Rows.Advance(20)
		hear(arrived, frontier.Mark{Version: 20, AsOf: arrived - 2*time.Second})
		for _, after := range story.lower {
			hear(arrived+2*time.Second, frontier.Mark{Version: 10, AsOf: arrived + after})
		}
		c.CheckCeiling(arrived + time.Minute)
		if said := n.Incidents(arrived + time.Minute); (said != nil) != story.lost || !c.hasSign() {
			t.Errorf("after %s the host says %v, and that it keeps its rows is %v", name, said, c.hasSign())
		}
	}
}

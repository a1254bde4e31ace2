package replica

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
)

type restoredOrNot struct {
	Policy
	restored bool
}

func (p restoredOrNot) Restored() bool { return p.restored }

// Partition 0 has rows up to version 150, and is no longer the relay's. Partition 2 is of the same group, and partition 1 of another.
func TestACopyIsLetGoOnlyOnceItsRowsAreSafe(t *testing.T) {
	own := history.History{}.Begin(history.Term{ID: 1})
	elected, restored := own.Begin(history.Term{ID: 2, After: 150}), own.Begin(history.Term{ID: 3, After: 100})
	overridden := history.History{Terms: restored.Terms, Restamped: 200}
	for name, c := range map[string]struct {
		marked partition.ID
		log    history.History
		mark   row.Version
		keeps  []partition.ID
		want   string
	}{
		"in touch with the origin":        {0, own, 140, nil, "released"},
		"the group's log has its rows":    {2, elected, 200, []partition.ID{2}, "released"},
		"the group is on a backup":        {2, own, 100, []partition.ID{2}, "set aside"},
		"the backup has taken publishes":  {2, restored, 200, []partition.ID{2}, "set aside"},
		"the group has been overridden":   {2, overridden, 200, []partition.ID{2}, "set aside"},
		"only another group has spoken":   {1, own, 200, []partition.ID{1, 2}, "held"},
		"nothing of the group is to stay": {1, own, 200, []partition.ID{1}, "set aside"},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Self: Identity{Name: "relay", Site: "east", Role: Relay}, Log: slog.New(slog.DiscardHandler)}
			options.Partitions, options.Groups, options.Target = 4, 2, time.Minute
			n := New(options, Hooks{NewPolicy: func(time.Duration, *Copy) Policy { return restoredOrNot{restored: c.marked == 0} }})
			defer n.Close()
			old := n.Hold(0, 0)
			old.TakeHistory(own)
			old.Partition.Rows.RaiseCeiling(150)
			for _, p := range c.keeps {
				n.Hold(0, p)
			}
			got, aside := "held", false
			for now := time.Minute; now < 2*time.Minute && got == "held"; now += time.Second {
				n.Copy(c.marked).TakeHistory(c.log)
				n.Copy(c.marked).Partition.Timeline.Add(frontier.Mark{Version: c.mark, AsOf: now})
				if slices.Contains(n.Spare(now, c.keeps), 0) {
					got = map[bool]string{false: "released", true: "set aside"}[aside]
				}
				_ = old.SetAsideIfWanted(func(string, string) error { aside = true; return nil })
			}
			if got != c.want || aside != (c.want == "set aside") {
				t.Errorf("it was %s, and should be %s; that it was written is %v", got, c.want, aside)
			}
		})
	}
}

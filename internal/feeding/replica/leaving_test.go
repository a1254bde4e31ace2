package replica

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/frontier"
	"github.com/larkfeed/freshet/internal/feeding/wire"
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
		"in touch with the origin":        {0, own, 140, nil, "closed"},
		"the group's log has its rows":    {2, elected, 200, []partition.ID{2}, "closed"},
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
			old := n.Hold(0, partition.BaseModel.Copy(0))
			old.TakeHistory(own)
			old.Partition.Rows.RaiseCeiling(150)
			for _, p := range c.keeps {
				n.Hold(0, partition.BaseModel.Copy(p))
			}
			got, quarantined := "held", false
			for now := time.Minute; now < 2*time.Minute && got == "held"; now += time.Second {
				n.Copy(partition.BaseModel.Copy(c.marked)).TakeHistory(c.log)
				n.Copy(partition.BaseModel.Copy(c.marked)).Partition.Timeline.Add(frontier.Mark{Version: c.mark, AsOf: now})
				if slices.Contains(n.Spare(now, partition.BaseModel.Copies(c.keeps)), partition.BaseModel.Copy(0)) {
					got = map[bool]string{false: "closed", true: "set aside"}[quarantined]
				}
				_ = old.QuarantineIfWanted(func(string, string) error { quarantined = true; return nil })
			}
			if got != c.want || quarantined != (c.want == "set aside") {
				t.Errorf("it was %s, and should be %s; that it was written is %v", got, c.want, quarantined)
			}
		})
	}
}

// leaveWholeGroup reports whether a relay quarantines rows up to version 150 of term 1, when nothing of their group is to stay.
// It has a seal of that group on its disk, and hears another.
func leaveWholeGroup(t *testing.T, from Role, heard history.Claim) (quarantined bool) {
	options := Options{Self: Identity{Name: "relay", Site: "east", Role: Relay}, Log: slog.New(slog.DiscardHandler)}
	options.Partitions, options.Groups, options.Target = 4, 2, time.Minute
	n := New(options, Hooks{NewPolicy: func(time.Duration, *Copy) Policy { return restoredOrNot{} }})
	defer n.Close()
	old := n.Hold(0, partition.BaseModel.Copy(0))
	old.TakeHistory(history.History{}.Begin(history.Term{ID: 1}))
	old.Partition.Rows.RaiseCeiling(150)
	n.RecallSeals(map[int]history.Seals{0: {Direct: history.Seal{Claim: history.Claim{Term: 1, Version: 150}}}})
	peer := &Peer{node: n, Remote: Identity{Name: "other", Role: from}}
	for now := time.Second; len(n.Spare(now, nil)) == 0; now += time.Second {
		if now > time.Minute {
			t.Fatal("the partition is never given up")
		}
		n.KeepSeals(now, peer, &wire.Claims{Seals: []*wire.Claim{EncodeSeal(0, history.Seal{Claim: heard})}})
		_ = old.QuarantineIfWanted(func(string, string) error { quarantined = true; return nil })
	}
	return quarantined
}

func TestARelayThatLeavesAWholeGroupTakesItsLeadersWordThatNothingIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		from        Role
		heard       history.Claim
		quarantined bool
	}{
		"the group has gone on":          {Origin, history.Claim{Term: 1, Version: 200}, false},
		"the group is idle":              {Origin, history.Claim{Term: 1, Version: 150}, false},
		"the group is on a backup":       {Origin, history.Claim{Term: 1, Version: 100}, true},
		"the backup has taken publishes": {Origin, history.Claim{Term: 3, Version: 200}, true},
		"only a relay says so":           {Relay, history.Claim{Term: 1, Version: 200}, true},
	} {
		if got := leaveWholeGroup(t, c.from, c.heard); got != c.quarantined {
			t.Errorf("%s: that the rows were set aside is %v", name, got)
		}
	}
}

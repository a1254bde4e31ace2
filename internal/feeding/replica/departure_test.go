package replica_test

import (
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/partition"
)

// The relay was down with rows up to version 150 of term 1. It comes back to hold nothing of their group, which has since begun another term.
func TestARelayThatLeavesAWholeGroupAfterAnElectionQuarantinesNothing(t *testing.T) {
	own := history.History{}.Begin(history.Term{ID: 1})
	restored := own.Begin(history.Term{ID: 2, After: 149})
	for name, c := range map[string]struct {
		log                    history.History
		confirmed, quarantined bool
	}{
		"the group has elected a leader": {own.Begin(history.Term{ID: 2, After: 150}), true, false},
		"the member is out of touch":     {own.Begin(history.Term{ID: 2, After: 150}), false, true},
		"a backup has taken publishes":   {restored, true, true},
		"the group has been overridden":  {history.History{Terms: restored.Terms, Restamped: 200}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			origin, old := p.origin.Copy(partition.BaseModel.Copy(0)), p.relay.Copy(partition.BaseModel.Copy(0))
			origin.SetLeading(false) // so that nobody feeds the old copy
			origin.TakeHistory(c.log)
			p.publish(200)
			old.TakeHistory(own)
			old.Partition.Rows.RaiseCeiling(150)
			quarantined := false
			for len(p.relay.Spare(p.now, nil)) == 0 {
				if p.now > time.Minute {
					t.Fatal("the partition is never given up")
				}
				p.run(t, 1, untouched)
				if c.confirmed {
					origin.Confirm(200, p.now)
				}
				_ = old.QuarantineIfWanted(func(string, string) error { quarantined = true; return nil })
			}
			if quarantined != c.quarantined {
				t.Errorf("that the rows were set aside is %v", quarantined)
			}
		})
	}
}

package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/batch"
	"github.com/larkfeed/freshet/knownbug"
)

// The origin's running machines are rolled back while the region is away, so no term begins. If their clocks go back
// too, another publish gets the very version of the relay's last mark. In the control the clocks are right.
func TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain(t *testing.T) {
	if knownbug.StillFails(t, `(?s)serves a row that the origin has lost.*--- PASS: \w+/the_clocks_are_right`) {
		return
	}
	for name, clocksGoBack := range map[string]bool{"the clocks are right": false, "the clocks go back": true} {
		t.Run(name, func(t *testing.T) {
			s := newLeaderAndRelay(t)
			s.connect()
			s.elect()
			s.publish(1, 1)
			s.run(5 * time.Second)
			snapshot, wall := slices.Clone(s.log), noon.Add(s.now)
			lost := row.Version(s.publish(1, 2))
			s.run(5 * time.Second)
			if got, answered := s.lookUp(1); !answered || got.Version != lost {
				t.Fatalf("the relay was not fed: %v", got)
			}

			s.startOn(snapshot)
			if !clocksGoBack {
				wall = noon.Add(s.now)
			}
			entry, err := PublishEntry(wall, Stamp{}, batch.Batch{Table: table, IDs: []uint64{2}, Values: []byte{3, 0, 0, 0}}, siteShape, 0)
			if err != nil {
				t.Fatal(err)
			}
			s.commit(entry)
			s.connect()
			s.run(4 * siteBound)
			if got, answered := s.lookUp(1); answered && got.Version == lost {
				t.Error("four bounds later the relay is fed, and serves a row that the origin has lost")
			}
			if got, answered := s.lookUp(2); answered && got.Deleted() {
				t.Error("four bounds later the relay says that a published row is absent")
			}
			s.origin.Copy(0).Audit()
			s.run(time.Minute)
			if got, answered := s.lookUp(1); answered && got.Version < lost {
				t.Errorf("after an audit, the relay went back from version %d to %d", lost, got.Version)
			}
		})
	}
}

package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/model/partition"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/internal/publishing/entry"
	"github.com/larkfeed/freshet/internal/publishing/lineage"
)

func registerEntry(transitions ...lineage.Transition) []byte {
	text, _ := json.Marshal(transitions)
	return append([]byte{entry.KindRegister}, text...)
}

// waitAfterColdStart returns whom a group would wait for, if all these relays were listed and had answered.
func (f fixture) waitAfterColdStart(connected map[string]exporter.Testifier) lineage.Wait {
	relays := lineage.Relays{Regions: map[string]string{}, Connected: connected}
	for name, relay := range connected {
		relay.AskedAt = time.Second
		relays.Regions[name], connected[name] = "east", relay
	}
	f.Confirm(1)
	f.Refusals().SetWitnessed(false)
	f.Refusals().Advance(time.Second, relays)
	_, wait := f.Refusals().ColdStart()
	return wait
}

// Both relays have connected while their suspensions were on their way through the log.
func TestASuspensionEndsAFeedBeforeTheNextVersion(t *testing.T) {
	s := newSealedRegion(t, 1e9)
	s.commit(registerEntry(lineage.Transition{Relay: "relay", To: lineage.Suspended}, lineage.Transition{Relay: "sibling", To: lineage.Suspended}))
	version := row.Version(s.publish(1, 2))
	s.pass(20 * time.Second)
	for _, relay := range s.relays {
		if relay.Copy(partition.BaseModel.Copy(0)).Partition.Rows.Ceiling() >= version {
			t.Errorf("%s was fed", relay.Options().Self.Name)
		}
	}
}

func TestAnImageKeepsTheRegisterEvenIfItIsEmpty(t *testing.T) {
	for name, test := range map[string]struct {
		log  [][]byte
		want []string
	}{
		"a log from before there was one": {nil, []string{"blank"}},
		"no relay has connected yet":      {[][]byte{registerEntry()}, []string{"blank"}},
		"three have": {[][]byte{registerEntry(
			lineage.Transition{Relay: "blank", To: lineage.Active},
			lineage.Transition{Relay: "unlisted", To: lineage.Active},
			lineage.Transition{Relay: "dead", To: lineage.Suspended},
		)}, []string{"blank", "dead", "unlisted"}},
	} {
		f := newSealingLeader(t)
		f.applyAll(test.log...)
		var image bytes.Buffer
		if err := f.Freeze().Save(&image); err != nil {
			t.Fatal(err)
		}
		wait := f.restored(image.Bytes()).waitAfterColdStart(map[string]exporter.Testifier{"blank": {}})
		if !slices.Equal(wait.Relays(), test.want) {
			t.Errorf("%s: it waits for %v, want %v", name, wait.Relays(), test.want)
		}
	}
}

func TestFoldersFromBeforeThereWereSealsWitnessByTheirRows(t *testing.T) {
	f, _ := newLeader(t)
	wait := f.waitAfterColdStart(map[string]exporter.Testifier{"kept": {HasVersions: true}, "blank": {}})
	if !slices.Equal(wait.Relays(), []string{"blank"}) {
		t.Errorf("it waits for %v", wait.Relays())
	}
}

func TestOnlyANewOverrideEndsAColdStartAndOnlyOnceItIsApplied(t *testing.T) {
	f, _ := newLeader(t)
	f.Refusals().SetWitnessed(false)
	f.Refusals().EndColdStartWith(4)
	f.applyAll(OverrideEntry(noon, 2, 0))
	if !errors.Is(f.Held(), lineage.ErrColdStart) {
		t.Error("an override that was replayed has ended it")
	}
	f.applyAll(OverrideEntry(noon, 4, 0))
	if err := f.Refusals().Unwitnessed(); err != nil {
		t.Error(err)
	}
}

func TestAGroupWithNoRelaysIsWitnessedOnceItsLeaderIsConfirmed(t *testing.T) {
	f, _ := newLeader(t)
	f.waitAfterColdStart(nil)
	if f.Held() == nil {
		t.Error("it may not have applied its whole log yet")
	}
	f.Confirm(2 * time.Second)
	f.Refusals().Advance(2*time.Second, lineage.Relays{})
	if err := f.Held(); err != nil {
		t.Error(err)
	}
}

func TestALeaderWhoseOtherMembersRestartEndsItsFeeds(t *testing.T) {
	s := newSealedRegion(t, 1e9)
	s.ledger.Refusals().SetWitnessed(false)
	began := s.now
	s.pass(20 * time.Second)
	for _, relay := range s.relays {
		if asOf := relay.Copy(partition.BaseModel.Copy(0)).AsOf(); asOf > began {
			t.Errorf("%s is vouched for until %v after the cold start", relay.Options().Self.Name, asOf-began)
		}
	}
}

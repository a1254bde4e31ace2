package lineage

import (
	"slices"
	"testing"
	"time"

	"github.com/larkfeed/freshet/internal/feeding/exporter"
	"github.com/larkfeed/freshet/internal/feeding/wire"
	"github.com/larkfeed/freshet/internal/model/history"
	"github.com/larkfeed/freshet/internal/model/row"
	"github.com/larkfeed/freshet/knownbug"
)

// Neither one relay's unsealed word nor a host's halts a running group. But each keeps a cold start from ending.
func TestAColdStartLastsWhileAnyoneIsAheadEvenWithoutASeal(t *testing.T) {
	const term, logged = 3, 50
	for name, c := range map[string]struct {
		kind    wire.Claim_Kind
		version row.Version
		ahead   []string
	}{
		"nobody":         {wire.Claim_KIND_KNOWN, logged, nil},
		"a relay's mark": {wire.Claim_KIND_KNOWN, logged + 1, []string{"relay"}},
		"a relay's rows": {wire.Claim_KIND_HELD, logged + 1, []string{"relay"}},
		"a host":         {wire.Claim_KIND_HOSTS, logged + 1, []string{HostOf + "relay"}},
	} {
		t.Run(name, func(t *testing.T) {
			var l Refusals
			l.Load(history.Position{}, Saved{})
			l.Issue(history.History{}.Begin(history.Term{ID: term}), logged, 0)
			l.AddKey(Key{1})
			l.EndTerm()
			l.SetWitnessed(false)
			l.SetLeading(true)
			relays := Relays{
				Regions:   map[string]string{"relay": "europe"},
				Connected: map[string]exporter.Testifier{"relay": {HasSeal: true, AskedAt: time.Second, AnsweredAt: 2 * time.Second}},
			}
			l.Advance(time.Second, relays)
			l.Confirm(logged, 3*time.Second)
			l.Review(3*time.Second, []exporter.Testimony{{
				Relay: "relay", Region: "europe", Kind: c.kind, Claim: history.Claim{Term: term, Version: c.version}, Hearsay: true, Heard: 2 * time.Second,
			}})
			l.Advance(time.Hour, relays)

			state, wait := l.ColdStart()
			if (state == Witnessed) != (c.ahead == nil) || !slices.Equal(wait.Ahead, c.ahead) {
				t.Errorf("the state is %v, and %v are ahead", state, wait.Ahead)
			}
			if _, err := l.MayResume(); (err == nil) != (c.ahead == nil) {
				t.Errorf("a resume gives %v", err)
			}
		})
	}
}

// The log is a backup from the cluster's first seconds, before the relay had saved a seal. The relay has lost its folder since.
func TestAnEmptiedRelayIsNoWitnessToALogFromBeforeItsFirstSeal(t *testing.T) {
	var l Refusals
	l.Load(history.Position{}, Saved{Keys: []Key{{1}}, Register: map[string]Registration{"relay": {State: Active}}})
	l.SetWitnessed(false)
	l.SetLeading(true)
	relays := Relays{
		Regions:   map[string]string{"relay": "europe"},
		Connected: map[string]exporter.Testifier{"relay": {AskedAt: time.Second, AnsweredAt: 2 * time.Second}},
	}
	l.Advance(time.Second, relays)
	l.Confirm(0, 3*time.Second)
	l.Review(3*time.Second, nil)
	if l.Advance(time.Hour, relays); l.Unwitnessed() == nil {
		t.Error("the cold start has ended")
	}
}

// The lab's chaos has stopped publishes in this state. The dead relay may be the only one that had the last version,
// so the wait could end safely only if a relay that is alone in reach were not fed; see journal/a-seal-on-two-disks.md.
func TestAColdStartOutlastsTheDeathOfOneRelayInFour(t *testing.T) {
	if knownbug.StillFails(t, "It has not heard from dead") {
		return
	}
	var l Refusals
	l.Load(history.Position{}, Saved{})
	l.Issue(history.History{}.Begin(history.Term{ID: 3}), 50, 0)
	l.AddKey(Key{1})
	l.EndTerm()
	l.SetWitnessed(false)
	l.SetLeading(true)
	witness := exporter.Testifier{HasSeal: true, AskedAt: time.Second, AnsweredAt: 2 * time.Second}
	relays := Relays{
		Regions:   map[string]string{"dead": "europe", "sibling": "europe", "asia-1": "asia", "asia-2": "asia"},
		Connected: map[string]exporter.Testifier{"sibling": witness, "asia-1": witness, "asia-2": witness},
	}
	l.Advance(time.Second, relays)
	l.Confirm(50, 3*time.Second)
	l.Review(3*time.Second, nil)
	l.Advance(time.Minute, relays)
	if err := l.Unwitnessed(); err != nil {
		t.Errorf("after a minute: %v", err)
	}
}

// The log may be a backup from before the relay came back, and was the only one to be fed.
func TestAColdStartWaitsForARelayThatTheLogHasAsSuspended(t *testing.T) {
	l := coldLeaderAt(50)
	if _, wait := l.ColdStart(); !slices.Equal(wait.Absent, []string{"away"}) {
		t.Errorf("it waits for %+v", wait)
	}
}

func TestResumesLeaveTheLastErasToOverrides(t *testing.T) {
	for era, mayResume := range map[uint64]bool{row.LastEra - 101: true, row.LastEra - 100: false} {
		if _, err := coldLeaderAt(row.Version(50).InEra(era)).MayResume(); (err == nil) != mayResume {
			t.Errorf("in era %d a resume gives %v", era, err)
		}
	}
}

// coldLeaderAt has heard every relay but one, which its log has as suspended.
func coldLeaderAt(version row.Version) *Refusals {
	var l Refusals
	l.Load(history.Position{}, Saved{Keys: []Key{{1}}, Register: map[string]Registration{"relay": {State: Active}, "away": {State: Suspended}}})
	l.Issue(history.History{}.Begin(history.Term{ID: 3}), version, 0)
	l.SetWitnessed(false)
	l.SetLeading(true)
	relays := Relays{
		Regions:   map[string]string{"relay": "europe", "away": "europe"},
		Connected: map[string]exporter.Testifier{"relay": {HasSeal: true, AskedAt: time.Second, AnsweredAt: 2 * time.Second}},
	}
	l.Advance(time.Second, relays)
	l.Confirm(version, 3*time.Second)
	l.Review(3*time.Second, nil)
	l.Advance(time.Hour, relays)
	return &l
}

package health

import (
	"testing"
	"time"
)

func TestAFullSocketMakesNoRelayStuckUnlessItsRowsPileUp(t *testing.T) {
	const late = 4 * time.Second
	for name, c := range map[string]struct{ echoes, pilingUp, stuck bool }{
		"catching up":   {echoes: true},
		"piling up":     {echoes: true, pilingUp: true, stuck: true},
		"no echo comes": {stuck: true},
	} {
		meter, view := NewMeter(0), NewNeighbourhood(time.Minute)
		for now := late; now < time.Minute; now += 200 * time.Millisecond {
			meter.Heard(now)
			if c.echoes {
				meter.Echoed(now - late)
			}
			view.Observe(now, []string{"a"}, []Peer{{Name: "a", Report: &Report{}, Reading: meter.Read(now), PilingUp: c.pilingUp}})
		}
		if stuck := len(view.Stuck()) > 0; stuck != c.stuck {
			t.Errorf("%s: stuck is %v", name, stuck)
		}
	}
}

func TestAFullWayBackExcusesLateEchoesThatKeepComingThoughBytesAreSentAgain(t *testing.T) {
	const now = time.Minute
	meter := NewMeter(0)
	meter.Heard(now)
	meter.Echoed(now - 10*time.Second)
	meter.SetRemoteFrameWait(300 * time.Millisecond)
	meter.Drained(now)
	meter.Held(0, 1400)
	if peer := (Peer{Reading: meter.Read(now)}); !peer.Reading.Stalled || peer.failing() {
		t.Errorf("one resend counted against the relay: %+v", peer.Reading)
	}
}
